"""Describes what selects PyTorch's kernels. Other kernels round differently and may pack state otherwise."""

import ctypes
import functools
import os
import platform
import re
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


def get_mkl_thread_counts() -> list[str]:
    """Return MKL's own thread count, which threadpoolctl can lower, or an empty list without MKL."""
    return re.findall(r"mkl_get_max_threads\(\) : (\d+)", torch.__config__.parallel_info())


@functools.cache
def _load_openmp_runtime() -> ctypes.CDLL:
    # A symbol lookup also searches the dependencies of this library.
    return ctypes.CDLL(torch._C.__file__)
