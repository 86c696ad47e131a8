"""Reads the settings of a patch: the data to which its functions and callable objects are bound."""

import enum
import functools
import inspect
import os
import sys
from collections.abc import Iterator
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import torch

from kvfence.adapters import hub_kernels
from kvfence.adapters.forward_methods import iterate_closure
from kvfence.adapters.vllm.content import hash_content

# PyTorch, transformers and their dependencies. Their data consists of caches, registries and loggers.
_FRAMEWORK_PACKAGES = frozenset(
    {
        *(*sys.stdlib_module_names, "kvfence", hub_kernels.PACKAGE_NAME, "torch", "triton", "numpy"),
        *("transformers", "accelerate", "huggingface_hub", "packaging", "tqdm", "typing_extensions"),
    }
)
_SCALAR_TYPES = (int, float, complex, str, bytes, type(None), enum.Enum, torch.dtype, np.generic)


def is_foreign(module_name: str) -> bool:
    """Return whether the module `module_name` belongs to the program or to one of its other libraries."""
    return module_name.partition(".")[0] not in _FRAMEWORK_PACKAGES


def list_function_values(function: FunctionType) -> list[object]:
    """Return the defaults, closure and attributes of `function`, and the environment variables it names."""
    code = function.__code__
    reads_environment = not {"environ", "getenv"}.isdisjoint(code.co_names)
    variables = [os.environ.get(each) for each in code.co_consts if reads_environment and type(each) is str]
    return [
        function.__defaults__,
        function.__kwdefaults__,
        vars(function),
        variables,
        *iterate_closure(function),
    ]


def iterate_parts(value: Any) -> Iterator[Any]:
    """Yield `value` and all that it holds, in an order that is equal in all processes.

    The search enters containers, partial functions, bound methods and the instances of foreign classes.
    """
    # The references prevent the reuse of an id.
    visited: dict[int, Any] = {}
    pending = [value]
    while pending:
        yield (value := pending.pop())
        if id(value) not in visited and (children := _list_children(value)):
            visited[id(value)] = value
            pending += children


def describe_part(value: Any) -> str:
    """Return the content of a scalar or an array, or else a name."""
    if isinstance(value, _SCALAR_TYPES):
        return repr(value)
    if isinstance(value, torch.Tensor):
        return hash_content(value).hex()
    if isinstance(value, np.ndarray) and not value.dtype.hasobject:
        return hash_content([value.dtype.str, value.shape, value.tobytes()]).hex()
    if isinstance(value, torch.nn.Module):
        return repr(value)
    if isinstance(value, ModuleType | type) or inspect.isroutine(value):
        return f"{getattr(value, '__module__', '')}.{getattr(value, '__name__', '')}"
    length = len(value) if isinstance(value, list | tuple | set | frozenset | dict) else ""
    return f"{type(value).__qualname__} {length}"


def _list_children(value: Any) -> list[Any]:
    if isinstance(value, (*_SCALAR_TYPES, type, ModuleType, torch.Tensor, torch.nn.Module)):
        return []
    if isinstance(value, functools.partial):
        return [value.func, value.args, value.keywords]
    if inspect.ismethod(value):
        return [value.__func__, value.__self__]
    if isinstance(value, dict):
        return sorted(value.items(), key=lambda item: describe_part(item[0]))
    if isinstance(value, set | frozenset):
        return sorted(value, key=describe_part)
    if isinstance(value, list | tuple):
        return list(value)
    if isinstance(value, SimpleNamespace):
        return [vars(value)]
    # The default state has the instance's dictionary and its slots.
    return [type(value), _get_state(value)] if is_foreign(type(value).__module__) else []


def _get_state(value: Any) -> object:
    try:
        return object.__getstate__(value)
    except TypeError:
        # A native class.
        return None
