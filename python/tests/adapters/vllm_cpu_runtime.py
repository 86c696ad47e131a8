"""Lets vLLM 0.36 run its host buffer without an accelerator and without triton-cpu, which PyPI lacks."""

import ctypes
from unittest import mock

import numpy as np
from vllm.platforms.interface import PlatformEnum
from vllm.v1.kv_offload.cpu.engines.base import CopyBatch, CopyEngine, CopyStream
from vllm.v1.kv_offload.cpu.platforms.base import DeviceRuntime, RuntimeCapabilities
from vllm.v1.kv_offload.cpu.platforms.factory import DeviceRuntimeFactory


class MemmoveStream(CopyStream):
    def submit(self, batch, num_ops):
        for index in range(num_ops):
            ctypes.memmove(int(batch.dst_ptrs[index]), int(batch.src_ptrs[index]), int(batch.sizes[index]))

    def done(self):
        return True

    def do_nothing(self, *_):
        """Each copy has ended when `submit` returns."""

    wait_for_compute = make_compute_wait = wait_for = abort = synchronize = elapsed_seconds = do_nothing


class MemmoveEngine(CopyEngine):
    def __init__(self, device_to_cpu):
        self.device_to_cpu = device_to_cpu

    def new_stream(self):
        return MemmoveStream()

    def new_batch(self, num_ops):
        return CopyBatch(
            np.empty(num_ops, np.uint64), np.empty(num_ops, np.uint64), np.empty(num_ops, np.int64)
        )


class MemmoveRuntime(DeviceRuntime):
    capabilities = RuntimeCapabilities(cpu_offload=True, shared_region=True)

    def create_copy_engine(self, *, device_to_cpu, **_):
        return MemmoveEngine(device_to_cpu)


def install_runtime():
    """Register the runtime, and select the model runner that vLLM uses on other CPUs."""
    import vllm.triton_utils
    from vllm.platforms.cpu import CpuPlatform

    if PlatformEnum.CPU in DeviceRuntimeFactory._registry:
        return
    DeviceRuntimeFactory.register(PlatformEnum.CPU, __name__, "MemmoveRuntime")
    CpuPlatform.uses_standalone_cpu_model_runner = classmethod(lambda _: True)
    check_config = CpuPlatform.check_and_update_config

    def check_config_without_triton(_, config):
        with mock.patch.object(vllm.triton_utils, "HAS_TRITON", True):
            check_config(config)

    CpuPlatform.check_and_update_config = classmethod(check_config_without_triton)
