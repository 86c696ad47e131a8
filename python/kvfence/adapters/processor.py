"""Describes what selects PyTorch's kernels. Other kernels round differently and may pack state otherwise."""

import ctypes
import functools
import importlib.metadata
import operator
import os
import platform
import re
import sys
from typing import Any

import torch

# oneDNN selects bfloat16 and float16 kernels by these, which `get_cpu_capability` does not distinguish.
_KERNEL_CPU_FLAGS = frozenset({"amx_bf16", "amx_fp16", "avx512_bf16", "avx512_fp16", "bf16", "i8mm"})
# These make MKL, oneDNN or OpenBLAS select the kernels of another instruction set or precision.
_KERNEL_VARIABLES = (
    *("MKL_CBWR", "MKL_ENABLE_INSTRUCTIONS", "OPENBLAS_CORETYPE", "ONEDNN_MAX_CPU_ISA", "DNNL_MAX_CPU_ISA"),
    *("ONEDNN_DEFAULT_FPMATH_MODE", "DNNL_DEFAULT_FPMATH_MODE"),
    # These change how MKL partitions a sum.
    *("MKL_DOMAIN_NUM_THREADS", "MKL_NUM_STRIPES", "KMP_LIBRARY"),
)
# Variables of the kernel libraries and compilers, and those that vLLM's models read without a common prefix.
_LIBRARY_VARIABLE_PATTERN = re.compile(
    r"(CUBLAS|CUBLASLT|CUDNN|HIPBLASLT|ROCBLAS|MIOPEN|AITER|DG|FA|FLASH_ATTENTION|FLASHINFER|TRTLLM|TRITON"
    r"|TORCHINDUCTOR|PYTORCH_TUNABLEOP|TORCH_BLAS|FMHA|GDN|INKLING|LAMPORT|MINIMAX|MONO|MSA|ZAYA)_.*"
    r"|.*_TF32_.*|TORCH_COMPILE_DISABLE|TORCHDYNAMO_DISABLE|HIP_ONLINE_TUNING|FORCE_NUM_KV_SPLITS|USE_FLAGOS"
    # These select the order of a sum over ranks. NCCL's other variables name networks and hosts.
    r"|NCCL_(ALGO|PROTO|NVLS_ENABLE|COLLNET_ENABLE|M(IN|AX)_(NCHANNELS|CTAS))"
)
# Locations, diagnostics and compile jobs. For a Service named "triton", Kubernetes sets the first two.
_NEUTRAL_VARIABLE_PATTERN = re.compile(
    r"_(HOST|PORT|DIR|PATH|HOME|BASE|FILENAME|LIBRARY|CACHE|LOG|LOGLEVEL|LOGINFO|LOGGING|VERBOSE|PRINT|DUMP"
    r"|VERSION|COMPILE_THREADS)(_|$)"
)
# By path in `torch.backends`: the flags, or their getters, that select a kernel or its accumulator.
_BACKEND_FLAGS = (
    *(f"cuda.{name}_sdp_enabled" for name in ("flash", "mem_efficient", "math", "cudnn")),
    *(f"cuda.matmul.allow_{name}_reduced_precision_reduction" for name in ("fp16", "bf16")),
    *("cuda.matmul.allow_fp16_accumulation", "cuda.fp16_bf16_reduction_math_sdp_allowed"),
    *("mkldnn.enabled", "cudnn.enabled"),
)
# The packages that supply kernels or model code.
_KERNEL_PACKAGES = (
    *("torch", "transformers", "triton", "sglang-kernel", "sgl-kernel", "flashinfer-python", "aiter"),
    *("amd-aiter", "flash-attn", "flash-attn-3", "flash-attn-4", "deep-gemm", "sgl-deep-gemm"),
    *("triton-cpu", "nvidia-cutlass-dsl", "zentorch"),
)


def describe_processor(device: Any) -> str:
    """Return an identity field for `device`: the accelerator model, or the instruction set of the CPU."""
    device = torch.device(device)
    if device.type != "cpu":
        return f"{device.type} {torch.get_device_module(device).get_device_name(device)}"
    with open("/proc/cpuinfo") as lines:
        flags = next((line.split() for line in lines if line.startswith(("flags", "Features"))), [])
    features = [torch.backends.cpu.get_cpu_capability(), *sorted(_KERNEL_CPU_FLAGS.intersection(flags))]
    features += [f"{name}={os.environ[name]}" for name in _KERNEL_VARIABLES if os.environ.get(name)]
    return f"cpu {platform.machine()} {' '.join(features)}"


def describe_precision(device: Any) -> str:
    """Return the settings outside the model that select the kernels and number formats of a forward pass."""
    device = torch.device(device)
    autocast_dtype = torch.is_autocast_enabled(device.type) and torch.get_autocast_dtype(device.type)
    matmul = torch.backends.mkldnn.matmul if device.type == "cpu" else torch.backends.cuda.matmul
    flags = [
        *operator.attrgetter(*_BACKEND_FLAGS)(torch.backends),
        torch.are_deterministic_algorithms_enabled,
    ]
    flag_bits = "".join(str(int(flag() if callable(flag) else flag)) for flag in flags)
    order = torch._C._get_sdp_priority_order()
    library: object
    # A CPU kernel partitions its sums by the thread count, which changes the rounding.
    # OpenMP can run fewer threads than PyTorch requests.
    if device.type == "cpu":
        # The quotient is zero after `torch.set_flush_denormal`.
        library = (
            torch.get_num_threads(),
            find_team_size(),
            _get_mkl_thread_counts(),
            sys.float_info.min / 2,
        )
    else:
        library = torch.backends.cuda.preferred_blas_library()
    return (
        f"autocast {autocast_dtype}, float32 {matmul.fp32_precision}, flags {flag_bits}, sdpa {order}, "
        f"default {torch.get_default_dtype()}, library {library}"
    )


def read_library_variables() -> dict[str, str]:
    """Return the variables that are set and can select a library's kernels."""
    return {
        name: value
        for name, value in sorted(os.environ.items())
        if _LIBRARY_VARIABLE_PATTERN.fullmatch(name) and not _NEUTRAL_VARIABLE_PATTERN.search(name)
    }


def list_kernel_packages() -> dict[str, list[str]]:
    """Return the version of each package that can supply kernels, or an empty list if it is absent."""
    return {
        name: [each.version for each in importlib.metadata.distributions(name=name)][:1]
        for name in _KERNEL_PACKAGES
    }


def find_team_size() -> int | None:
    """Return the size of this thread's OpenMP teams, or `None` if it varies with the machine's load.

    The runtime is queried, because it reads its environment variables only once.
    """
    thread_count: int = torch.get_num_threads()
    if not torch.backends.openmp.is_available():
        return thread_count
    runtime = _load_openmp_runtime()
    team_size: int = min(thread_count, runtime.omp_get_thread_limit())
    if team_size == 1 or runtime.omp_get_max_active_levels() == 0:
        return 1
    return None if runtime.omp_get_dynamic() else team_size


def _get_mkl_thread_counts() -> list[str]:
    """Return MKL's own thread count, which threadpoolctl can lower, or an empty list without MKL."""
    return re.findall(r"mkl_get_max_threads\(\) : (\d+)", torch.__config__.parallel_info())


@functools.cache
def _load_openmp_runtime() -> ctypes.CDLL:
    # A symbol lookup also searches the dependencies of this library. Calls through `PyDLL` keep the GIL.
    return ctypes.PyDLL(torch._C.__file__)
