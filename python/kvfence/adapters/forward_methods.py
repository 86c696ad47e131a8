"""Tells whether the forward pass of a `torch.nn.Module` runs only the code of its class."""

import contextlib
import functools
import inspect
from collections.abc import Iterator
from types import CodeType, MethodType, ModuleType
from typing import Any

import torch

from kvfence.adapters import hub_kernels
from kvfence.adapters.common import compute_digest

# The fields of a code object that determine its result. File names and line numbers differ between hosts.
_CODE_FIELDS = (
    *("co_code", "co_consts", "co_names", "co_varnames", "co_freevars", "co_cellvars", "co_exceptiontable"),
    *("co_argcount", "co_posonlyargcount", "co_kwonlyargcount", "co_flags"),
)
_NAMED_CALLABLE_TYPES = (type, torch.nn.Module, torch._ops.OpOverload)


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
        original = getattr(forward, "_torchdynamo_orig_callable", None)
        return (
            "compiled"
            if _calls_compiled_child(module, original) or _describe_callable(module, original)
            else None
        )
    if (
        isinstance(forward, functools.partial)
        and hub_kernels.find_forward_package(forward.func) == "accelerate"
        and forward.args == (module,)
        and _is_device_hook(vars(module).get("_hf_hook"))
    ):
        return _describe_callable(module, module._old_forward)
    return None


def is_compiled_wrapper(module: Any) -> bool:
    """Return whether `module` is a result of `torch.compile(child)`."""
    return f"{type(module).__module__}.{type(module).__name__}" == "torch._dynamo.eval_frame.OptimizedModule"


def _calls_compiled_child(module: Any, function: Any) -> bool:
    if not is_compiled_wrapper(module):
        return False
    # PyTorch wraps a child of one of its own classes in a function.
    is_inlined = hub_kernels.find_forward_package(function) == "torch"
    child = module._orig_mod
    return bool(
        function == child.__call__ or (is_inlined and getattr(function, "__wrapped__", None) is child)
    )


def is_stateless_function(value: Any, module: Any) -> bool:
    """Return whether `value` is callable, and is bound to nothing but scalars and `module`."""
    if isinstance(value, functools.partial):
        arguments = (*value.args, *value.keywords.values())
        return is_stateless_function(value.func, module) and all(
            isinstance(each, int | float | str | torch.dtype | None) for each in arguments
        )
    if isinstance(value, torch.nn.Module) and [*value.parameters(), *value.buffers()]:
        return False
    wrapped = getattr(value, "__wrapped__", None)
    # The identity has the settings of a partial or a module only if no decorator hides it.
    if wrapped is not None and (
        isinstance(wrapped, functools.partial | torch.nn.Module) or not is_stateless_function(wrapped, module)
    ):
        return False
    # Another callable object, such as a TorchScript function, has no code that `describe_code` can read.
    is_function = inspect.isroutine(value) or isinstance(value, _NAMED_CALLABLE_TYPES) or wrapped is not None
    owner = getattr(value, "__self__", None)
    return is_function and (owner is module or isinstance(owner, ModuleType | None))


def iterate_function_names(function: Any) -> Iterator[str]:
    """Yield the dotted name of `function` and of each function that it wraps, apart from those of `kernels`.

    A decorator of PyTorch or transformers says nothing about the code in it.
    """
    if isinstance(function, functools.partial):
        yield from iterate_function_names(function.func)
        return
    if hasattr(function, "__globals__"):
        # `functools.wraps` replaces `__module__` and `__qualname__`, but neither of these.
        name = f"{function.__globals__.get('__name__', 'unknown')}.{function.__code__.co_qualname}"
    else:
        name = f"{getattr(function, '__module__', 'unknown')}.{getattr(function, '__name__', '')}"
    wrapped = getattr(function, "__wrapped__", None)
    if wrapped is None or name.partition(".")[0] != hub_kernels.PACKAGE_NAME:
        yield name
    if wrapped is not None:
        yield from iterate_function_names(wrapped)


def describe_code(function: Any) -> list[object]:
    """Describe the bytecode, defaults and bound settings of `function` and of each function that it wraps.

    An assignment to `__code__` or `__defaults__`, as by IPython's autoreload, keeps the function's name.
    """
    if isinstance(function, functools.partial):
        return describe_code(function.func)
    wrapped = getattr(function, "__wrapped__", None)
    package = getattr(function, "__globals__", {}).get("__name__", "").partition(".")[0]
    if wrapped is not None and package == hub_kernels.PACKAGE_NAME:
        return describe_code(wrapped)
    description: list[object] = []
    if isinstance(code := getattr(function, "__code__", None), CodeType):
        defaults = [getattr(function, name, None) for name in ("__defaults__", "__kwdefaults__")]
        description = [hash_code(code), _describe_constant(defaults), _describe_closure(function)]
    return description if wrapped is None else description + describe_code(wrapped)


def _describe_closure(function: Any) -> list[str]:
    """Return the settings that a decorator such as `torch.autocast` has bound to its wrapper `function`."""
    settings = []
    for value in iterate_closure(function):
        if isinstance(value, torch.autocast):
            settings.append(f"{value.device} {value.fast_dtype} {value._enabled}")
        elif isinstance(value, int | float | torch.dtype):
            settings.append(repr(value))
    return settings


def iterate_closure(function: Any) -> Iterator[Any]:
    for cell in getattr(function, "__closure__", None) or ():
        # An empty cell raises.
        with contextlib.suppress(ValueError):
            yield cell.cell_contents


@functools.lru_cache(maxsize=1024)
def hash_code(code: CodeType) -> str:
    return compute_digest([_describe_constant(getattr(code, name)) for name in _CODE_FIELDS])


def _describe_constant(value: object) -> str:
    """Return a description that is equal in all processes: it has no address and no hash order."""
    if isinstance(value, CodeType):
        return hash_code(value)
    if isinstance(value, tuple | list):
        return f"({','.join(map(_describe_constant, value))})"
    if isinstance(value, frozenset | dict):
        items = value.items() if isinstance(value, dict) else value
        return f"{{{','.join(sorted(map(_describe_constant, items)))}}}"
    is_scalar = isinstance(value, int | float | complex | str | bytes | torch.dtype)
    return repr(value) if is_scalar else type(value).__qualname__


def _is_device_hook(hook: Any) -> bool:
    """Return whether accelerate's `hook` only moves tensors between devices."""
    if type(hook).__module__ != "accelerate.hooks" or vars(hook).keys() & {"pre_forward", "post_forward"}:
        return False
    if type(hook).__name__ == "SequentialHook":
        return all(map(_is_device_hook, hook.hooks))
    return type(hook).__name__ == "AlignDevicesHook"
