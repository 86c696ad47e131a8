"""A private copy of a model's modules and configuration, which shares the model's tensors.

Hooks, modes, attributes and configuration fields have no write counter, so checks before and after a forward
pass miss a change that another thread reverts in between. Such a change does not reach the copy.
"""

import copy
import functools
import weakref
from collections import OrderedDict
from types import MethodType
from typing import Any

import torch
import transformers

from kvfence.adapters.forward_methods import describe_forward, is_compiled_wrapper


def copy_modules(model: Any) -> Any:
    """Return the copy, or `model` itself if its code may be bound to the original modules.

    Compiled code always is. Custom code can be, through a closure, a weak reference or a dictionary key.
    """
    is_custom = type(model).__module__.partition(".")[0] != "transformers"
    return model if is_custom or any(map(_is_compiled, model.modules())) else _copy_value(model, {})


def _is_compiled(module: torch.nn.Module) -> bool:
    return (
        is_compiled_wrapper(module)
        or describe_forward(module) == "compiled"
        or hasattr(type(module).forward, "_torchdynamo_orig_callable")
    )


def _copy_value(value: Any, memo: dict[int, Any]) -> Any:
    """Unlike `copy.deepcopy`, share each object of an unknown type: it may be large or not copyable."""
    if id(value) in memo:
        return memo[id(value)]
    # As in `copy.deepcopy`, the reference prevents the reuse of an id in `memo`.
    memo.setdefault(id(memo), []).append(value)
    value_type = type(value)
    result: Any
    if issubclass(value_type, transformers.PreTrainedConfig):
        return copy.deepcopy(value, memo)
    if issubclass(value_type, torch.nn.Module) and not issubclass(value_type, torch.jit.ScriptModule):
        result = memo[id(value)] = object.__new__(value_type)
        vars(result).update(_copy_value(vars(value), memo))
        _bypass_global_hooks(result)
    elif value_type in (dict, OrderedDict):
        result = memo[id(value)] = value_type()
        result.update((key, _copy_value(each, memo)) for key, each in value.copy().items())
    elif value_type is list:
        result = memo[id(value)] = []
        result.extend(_copy_value(each, memo) for each in value.copy())
    elif value_type in (tuple, set):
        result = value_type(_copy_value(each, memo) for each in tuple(value))
    elif value_type is MethodType:
        # Hub kernels and accelerate bind `forward` to the module.
        result = MethodType(value.__func__, _copy_value(value.__self__, memo))
    elif value_type is functools.partial:
        function, arguments, keywords = _copy_value((value.func, value.args, value.keywords), memo)
        result = functools.partial(function, *arguments, **keywords)
        vars(result).update(_copy_value(vars(value), memo))
    else:
        result = value
    return result


def _bypass_global_hooks(module: Any) -> None:
    """Replace `Module._call_impl`, which runs the global hooks, unless `_call_module` lacks a feature."""
    if (
        getattr(module._call_impl, "__func__", None) is torch.nn.Module._call_impl
        and describe_forward(module)
        and not module._forward_hooks_with_kwargs
    ):
        # A reference cycle would keep the weights allocated until the next garbage collection.
        vars(module)["_call_impl"] = functools.partial(_call_module, weakref.ref(module))


def _call_module(module_reference: Any, /, *arguments: Any, **keywords: Any) -> Any:
    module = module_reference()
    output = module.forward(*arguments, **keywords)
    # transformers collects the outputs that the configuration requests, such as router logits, with hooks.
    for hook in module._forward_hooks.values():
        if (hook_output := hook(module, arguments, output)) is not None:
            output = hook_output
    return output
