"""Tells whether the forward pass of a `torch.nn.Module` runs only the code of its class."""

import functools
from types import MethodType
from typing import Any

import torch

from kvfence.adapters import hub_kernels


def has_global_hooks() -> bool:
    """Return whether a hook runs in the forward pass of every module."""
    hooks = torch.nn.modules.module
    return bool(hooks._global_forward_hooks or hooks._global_forward_pre_hooks)


def describe_forward(module: Any) -> str | None:
    """Return how `module` computes its output, or `None` if it runs code that could change the state."""
    fields = vars(module)
    if fields["_forward_pre_hooks"] or any(
        getattr(hook, "__module__", None) != "transformers.utils.output_capturing"
        for hook in fields["_forward_hooks"].values()
    ):
        return None
    if hub_kernels.has_kernel(module):
        return "kernel"
    description = _describe_callable(module, fields["forward"]) if "forward" in fields else "eager"
    return "compiled" if description and fields.get("_compiled_call_impl") else description


def _describe_callable(module: Any, forward: Any) -> str | None:
    """accelerate and `torch.compile` wrap `forward`. A wrapper is only as safe as the callable in it."""
    if forward == MethodType(type(module).forward, module):
        return "eager"
    if hub_kernels.find_forward_package(forward) == "torch":
        return _describe_callable(module, getattr(forward, "_torchdynamo_orig_callable", None)) and "compiled"
    if (
        isinstance(forward, functools.partial)
        and hub_kernels.find_forward_package(forward.func) == "accelerate"
        and forward.args == (module,)
        and _is_device_hook(vars(module).get("_hf_hook"))
    ):
        return _describe_callable(module, module._old_forward)
    return None


def _is_device_hook(hook: Any) -> bool:
    """Return whether accelerate's `hook` only moves tensors between devices."""
    if type(hook).__module__ != "accelerate.hooks" or vars(hook).keys() & {"pre_forward", "post_forward"}:
        return False
    if type(hook).__name__ == "SequentialHook":
        return all(map(_is_device_hook, hook.hooks))
    return type(hook).__name__ == "AlignDevicesHook"
