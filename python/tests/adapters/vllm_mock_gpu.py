"""Lets vLLM construct its NVIDIA models without a GPU. Import it before vLLM, in a process of its own.

The constructors, the configuration and the cache specifications are vLLM's. No kernel can run.
"""

import contextlib
import importlib.abc
import importlib.machinery
import os
import sys
from unittest import mock

import torch

# It inspects the package `cuda` if that can be imported.
import tvm_ffi  # noqa: F401

_EXTENSIONS = ("_C", "_C_stable_libtorch", "_moe_C", "_moe_C_stable_libtorch", "_flashkda_C", "_flashmla_C")
_EXTENSIONS += ("_flashmla_extension_C", "vllm_flash_attn._vllm_fa2_C", "vllm_flash_attn._vllm_fa3_C")
_MEMORY_BYTES = 141 << 30


class _KernelPackages(importlib.abc.MetaPathFinder, importlib.abc.Loader):
    def find_spec(self, name, path, target=None):
        if name.partition(".")[0] in ("cutlass", "cuda", "quack", "deep_gemm"):
            return importlib.machinery.ModuleSpec(name, self, is_package=True)
        return None

    def create_module(self, spec):
        return mock.MagicMock(__spec__=spec, __path__=[], __name__=spec.name)

    def exec_module(self, module):
        """A mock has no code."""


class _Operators(type(torch.ops._C)):
    def __getattr__(self, name):
        if name.startswith("__"):
            raise AttributeError(name)
        with contextlib.suppress(AttributeError):
            return super().__getattr__(name)
        return mock.MagicMock(return_value=True)


class HostTensors(torch.overrides.TorchFunctionMode):
    """Allocates each CUDA tensor in host memory."""

    def __torch_function__(self, function, types, arguments=(), keywords=None):
        keywords = {name: value for name, value in (keywords or {}).items() if name != "pin_memory"}
        if "cuda" in str(keywords.get("device")) or type(keywords.get("device")) is int:
            keywords["device"] = "cpu"
        return function(*arguments, **keywords)


def _mock_kernels():
    # With no visible device, vLLM uses Triton although it has no driver.
    os.environ["CUDA_VISIBLE_DEVICES"] = ""
    sys.modules.update({f"vllm.{name}": mock.MagicMock() for name in _EXTENSIONS})
    sys.modules["vllm.model_executor.kernels.linear.cute_dsl.gemm_rs_ar"] = mock.MagicMock()
    sys.meta_path.append(_KernelPackages())
    for name in ("_C", "_moe_C", "_flashkda_C"):
        setattr(torch.ops, name, _Operators(name))
    torch.library.register_fake = lambda *_, **__: lambda function: function
    torch.cuda.Stream = torch.cuda.Event = mock.MagicMock
    torch.accelerator.current_device_index = torch.cuda.current_device = lambda: 0
    torch.accelerator.empty_cache = lambda: None
    properties = mock.Mock(multi_processor_count=132, major=9, minor=0, total_memory=_MEMORY_BYTES)
    torch.cuda.get_device_properties = lambda *_: properties


def _select_platform():
    import vllm.platforms
    from vllm.platforms.cuda import NonNvmlCudaPlatform
    from vllm.platforms.interface import DeviceCapability, PlatformEnum

    class HopperPlatform(NonNvmlCudaPlatform):
        get_device_capability = classmethod(lambda *_, **__: DeviceCapability(9, 0))
        get_device_name = classmethod(lambda *_, **__: "H200")
        get_device_total_memory = classmethod(lambda *_, **__: _MEMORY_BYTES)
        use_custom_op_collectives = classmethod(lambda _: False)

    vllm.platforms._current_platform = HopperPlatform()

    from vllm.model_executor.models import registry
    from vllm.v1.kv_offload.cpu.platforms.factory import DeviceRuntimeFactory

    # A subprocess would lack the mocks, and other processes must not read what this one finds.
    registry._run_in_subprocess = lambda function: function()
    registry._LazyRegisteredModel._save_modelinfo_to_cache = lambda *_: None
    del DeviceRuntimeFactory._registry[PlatformEnum.CUDA]
    DeviceRuntimeFactory.register(PlatformEnum.CUDA, "vllm_cpu_runtime", "MemmoveRuntime")


_mock_kernels()
_select_platform()
