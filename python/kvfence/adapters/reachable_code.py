"""Finds the code that a forward pass can reach by name, so that a patch of any part of it is detected.

The search reads bytecode and runs nothing. Each name in a function is looked up in the function's globals, in
the Python modules found that way, and in every class found so far, because a receiver's type is unknown.
"""

import dis
import functools
import importlib.util
import inspect
import sys
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import SourceFileLoader
from types import CodeType, FunctionType, ModuleType
from typing import Any

import torch

from kvfence.adapters import hub_kernels
from kvfence.adapters.bound_values import describe_part, is_foreign, iterate_parts, list_function_values
from kvfence.adapters.forward_methods import describe_code, hash_code, iterate_closure, iterate_function_names

# The search records a function of these packages, but not what it calls. They patch themselves on first use.
_OPAQUE_PACKAGES = frozenset(
    {*sys.stdlib_module_names, "torch", "numpy", "kvfence", hub_kernels.PACKAGE_NAME}
)
_TRANSPARENT_MODULES = ("torch.nn.functional", "torch.nn.modules.")
_CONSTANT_TYPES = (int, float, str, torch.dtype)
_IMPLICIT_METHODS = (
    *("__call__", "__getattr__", "__getitem__", "__setitem__", "__neg__", "__matmul__"),
    *(f"__{side}{name}__" for side in ("", "r", "i") for name in ("add", "sub", "mul", "truediv", "pow")),
)


class ReachableCode:
    """Records each binding of a name that `functions` and the methods of `classes` can reach.

    It also records the data of foreign code, apart from that of `model_package`, which the operator verifies.
    """

    def __init__(self, classes: Iterable[type], functions: Iterable[Any], model_package: str) -> None:
        self._model_package = model_package
        # By the name of its owner: a function that returns the current data.
        self._data_readers: list[tuple[str, Callable[[], object]]] = []
        # By module or class name, and name in it.
        self._bindings: dict[tuple[str, str], tuple[Any, Any]] = {}
        self._names = set(_IMPLICIT_METHODS)
        self._classes = {torch.Tensor, *classes}
        self._functions: set[FunctionType] = set()
        self._pending = list(functions)
        bound_functions = list(filter(self._is_bound_to_data, self._pending))
        self._record_data("", lambda: bound_functions)
        while self._pending:
            while self._pending:
                self._visit(self._pending.pop())
            self._classes = {base for each in self._classes for base in each.__mro__}
            for owner in self._classes:
                for name in self._names & vars(owner).keys():
                    self._record(f"{owner.__module__}.{owner.__qualname__}", vars(owner), name)
        self._state = self._read_state()
        self._data = self._describe_data()

    def describe(self) -> list[object]:
        """Return a description that is equal in all processes that would run the same code."""
        bindings = [(key, _describe_value(value)) for key, (_, value) in sorted(self._bindings.items())]
        return [bindings, sorted(repr(_describe_value(each)) for each in self._functions), self._data]

    def list_patches(self) -> list[str]:
        """Return each name in a framework that is bound to code of a package which it does not import."""
        return [
            f"{owner_name}.{name}"
            for (owner_name, name), (namespace, value) in sorted(self._bindings.items())
            if not is_foreign(owner_name) and not isinstance(value, ModuleType)
            if any(
                self._is_patch_module(module_name) and not _has_import(namespace, module_name)
                for module_name in _iterate_code_modules(_unwrap_static_method(value))
            )
        ]

    def has_changed(self) -> bool:
        state = self._read_state()
        if len(state) != len(self._state) or any(map(_is_different, state, self._state)):
            return True
        return self._describe_data() != self._data

    def _describe_data(self) -> list[tuple[str, list[str]]]:
        return sorted(
            (name, list(map(describe_part, iterate_parts(read_data()))))
            for name, read_data in self._data_readers
        )

    def _is_patch_module(self, module_name: str) -> bool:
        return is_foreign(module_name) and module_name.partition(".")[0] != self._model_package

    def _record_data(self, name: str, read_data: Callable[[], object]) -> None:
        self._data_readers.append((name, read_data))
        self._pending += filter(callable, iterate_parts(read_data()))

    def _read_state(self) -> list[object]:
        state = [namespace.get(name) for (_, name), (namespace, _) in self._bindings.items()]
        for function in self._functions:
            state += (function.__code__, function.__defaults__, *(function.__kwdefaults__ or {}).values())
        # A new attribute of a class overrides the one that it inherited.
        return state + [len(self._names.intersection(vars(each))) for each in self._classes]

    def _record(self, owner_name: str, namespace: Any, name: str) -> None:
        value = namespace[name]
        is_constant = isinstance(value, _CONSTANT_TYPES) and not name.startswith("_")
        is_code = callable(value) or isinstance(value, property | staticmethod | classmethod | ModuleType)
        has_data = (self._is_patch_module(owner_name) and not name.startswith("__")) or (
            is_code and self._is_bound_to_data(_unwrap_static_method(value))
        )
        if (is_constant or is_code or has_data) and (owner_name, name) not in self._bindings:
            self._bindings[owner_name, name] = (namespace, value)
            self._pending.append(value)
            if has_data:
                self._record_data(f"{owner_name}.{name}", lambda: _unwrap_static_method(value))

    def _is_bound_to_data(self, function: Any) -> bool:
        owner = function.__self__ if inspect.ismethod(function) else function
        is_generic = isinstance(owner, functools.partial | torch.nn.Module)
        return is_generic or (not isinstance(owner, type) and self._is_patch_module(type(owner).__module__))

    def _visit(self, value: Any) -> None:
        if isinstance(value, type):
            if _is_transparent(value.__module__):
                self._classes.add(value)
            return
        for function in _iterate_functions(value):
            if function not in self._functions:
                self._functions.add(function)
                module_name = function.__globals__.get("__name__", "")
                # The frameworks import optional packages in branches that may not run.
                imported_modules = []
                if self._is_patch_module(module_name):
                    name = f"{module_name}.{function.__code__.co_qualname}"
                    self._record_data(name, functools.partial(list_function_values, function))
                    imported_modules = list(_iterate_imports(function))
                if _is_transparent(module_name):
                    names = {name for code in _iterate_code(function.__code__) for name in code.co_names}
                    self._names |= names
                    for namespace in (function.__globals__, *map(vars, imported_modules)):
                        self._search_module(namespace, names, set())
                    # A decorator keeps its helper functions there.
                    self._pending += filter(callable, iterate_closure(function))

    def _search_module(self, namespace: dict[str, Any], names: set[str], visited: set[str]) -> None:
        module_name = namespace.get("__name__", "")
        if module_name in visited or module_name.partition(".")[0] in sys.stdlib_module_names - {"math"}:
            return
        visited.add(module_name)
        for name in names & namespace.keys():
            self._record(module_name, namespace, name)
            if isinstance(namespace[name], ModuleType):
                self._search_module(vars(namespace[name]), names, visited)


def _is_transparent(module_name: str) -> bool:
    return (
        module_name.startswith(_TRANSPARENT_MODULES) or module_name.partition(".")[0] not in _OPAQUE_PACKAGES
    )


def _is_different(value: object, recorded: object) -> bool:
    if value is recorded:
        return False
    if isinstance(value, CodeType) and isinstance(recorded, CodeType):
        return hash_code(value) != hash_code(recorded)
    return not isinstance(value, _CONSTANT_TYPES) or value != recorded


def _unwrap_static_method(value: Any) -> Any:
    return value.__func__ if isinstance(value, staticmethod) else value


def _unwrap_descriptor(value: Any) -> Any:
    if isinstance(value, property):
        return value.fget
    return (
        value.__func__ if isinstance(value, staticmethod | classmethod) or inspect.ismethod(value) else value
    )


def _iterate_functions(value: Any) -> Iterator[FunctionType]:
    """Yield `value` if it is a Python function, and each function that it wraps."""
    value = _unwrap_descriptor(value)
    if isinstance(value, FunctionType):
        yield value
    if isinstance(value, functools.partial):
        yield from _iterate_functions(value.func)
    elif callable(value) and (wrapped := getattr(value, "__dict__", {}).get("__wrapped__")) is not None:
        yield from _iterate_functions(wrapped)


def _iterate_code_modules(value: Any) -> Iterator[str]:
    """Yield the name of the module of each function and callable object that `value` is or holds."""
    for part in filter(callable, iterate_parts(value)):
        if functions := list(_iterate_functions(part)):
            yield from (each.__globals__.get("__name__", "") for each in functions)
        else:
            yield (part if isinstance(part, type) else type(part)).__module__


def _has_import(namespace: Any, module_name: str) -> bool:
    """Return whether the module or class with `namespace` imports the package of `module_name`."""
    spec = importlib.util.find_spec(namespace.get("__module__") or namespace["__name__"])
    if (
        not spec
        or not isinstance(spec.loader, SourceFileLoader)
        or not (code := spec.loader.get_code(spec.name))
    ):
        return False
    instructions = (each for part in _iterate_code(code) for each in dis.get_instructions(part))
    packages = (each.argval.partition(".")[0] for each in instructions if each.opname == "IMPORT_NAME")
    return module_name.partition(".")[0] in packages


def _iterate_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _iterate_code(constant)


def _iterate_imports(function: FunctionType) -> Iterator[ModuleType]:
    """Yield each loaded module that a statement within `function` imports."""
    package_name = function.__globals__.get("__package__")
    for code in _iterate_code(function.__code__):
        instructions = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
        # The operands are the number of leading dots and the imported names.
        for level, _, statement in zip(instructions, instructions[1:], instructions[2:], strict=False):
            if statement.opname == "IMPORT_NAME" and (package_name or not level.argval):
                name = importlib.util.resolve_name("." * level.argval + statement.argval, package_name)
                if module := sys.modules.get(name):
                    yield module


def _describe_value(value: Any) -> object:
    if isinstance(value, _CONSTANT_TYPES):
        return repr(value)
    if isinstance(value, ModuleType):
        return value.__name__
    value = _unwrap_descriptor(value)
    return list(iterate_function_names(value)), describe_code(value)
