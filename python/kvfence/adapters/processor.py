"""Describes what selects PyTorch's kernels. Other kernels round differently and may pack state otherwise."""

import platform
from typing import Any

import torch

# oneDNN selects bfloat16 and float16 kernels by these, which `get_cpu_capability` does not distinguish.
_KERNEL_CPU_FLAGS = frozenset({"amx_bf16", "amx_fp16", "avx512_bf16", "avx512_fp16", "bf16", "i8mm"})


def describe_processor(device: Any) -> str:
    """Return an identity field for `device`: the accelerator model, or the instruction set of the CPU."""
    device = torch.device(device)
    if device.type != "cpu":
        return f"{device.type} {torch.get_device_module(device).get_device_name(device)}"
    with open("/proc/cpuinfo") as lines:
        flags = next((line.split() for line in lines if line.startswith(("flags", "Features"))), [])
    features = [torch.backends.cpu.get_cpu_capability(), *sorted(_KERNEL_CPU_FLAGS.intersection(flags))]
    return f"cpu {platform.machine()} {' '.join(features)}"
