"""Helpers that several adapters need."""

import functools
import hashlib
import inspect
import json
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import kvfence

REQUEST_RULES_VERSION = "7"
"""In every engine's identity. Incremented when earlier releases of an adapter could store wrong state."""

STORED_STATUSES = frozenset({"committed", "already_present", "in_progress"})
"""The store statuses after which an engine need not offer the block again."""

NON_FINITE_STATUS = "non_finite_state"
"""The status, or the bypass reason, of a store that was dropped because it holds NaN or infinity."""


def observe_method(owner: object, name: str, observer: Callable[..., None]) -> None:
    """Call `observer` with the arguments of each call of the method `name` of `owner`, before it runs.

    This is for events of which an engine notifies no plugin.
    """
    method = getattr(owner, name)

    @functools.wraps(method)
    def call_method(*arguments: Any, **keywords: Any) -> Any:
        observer(*arguments, **keywords)
        return method(*arguments, **keywords)

    setattr(owner, name, call_method)


def compute_digest(*values: object) -> str:
    """Return a digest of JSON-like `values`, for an identity field. Other objects count as their `str`."""
    return hashlib.sha256(json.dumps(values, default=str).encode()).hexdigest()


def describe_extras(
    client: kvfence.Client, extras: Mapping[str, str], settings: Mapping[str, Mapping[str, str]]
) -> None:
    """Let `kvfence diagnose` name the setting in which engines differ. `settings` has those of each extra."""
    for name, values in settings.items():
        client.describe_extra(name, extras[name], dict(values))


def hash_settings(settings: Mapping[str, object], prefix: str = "") -> dict[str, str]:
    """Return the digest of each value, for `describe_extras`."""
    return {prefix + name: compute_digest(value) for name, value in settings.items()}


def get_flag(settings: Mapping[str, Any], name: str) -> bool:
    """Return the Boolean setting `name`, which is false by default."""
    value = settings.get(name, False)
    if not isinstance(value, bool):
        raise ValueError(f"the kvfence setting {name!r} must be true or false, got {value!r}")
    return value


def find_caller_variable(name: str, class_name: str) -> Any:
    """Return the nearest caller's local variable `name` that is a `class_name`, or else `None`.

    Engines do not pass a plugin all objects that determine the state, but create it where they have them.
    """
    return next(iterate_caller_variables(name, class_name), None)


def iterate_caller_variables(name: str, class_name: str) -> Iterator[Any]:
    """Yield each caller's local variable `name` that is a `class_name`, from the nearest caller outwards."""
    frame = inspect.currentframe()
    # A generator's frame has a caller only while it runs.
    frame = frame.f_back if frame else None
    while frame is not None:
        value = frame.f_locals.get(name)
        if any(each.__name__ == class_name for each in type(value).__mro__):
            yield value
        frame = frame.f_back


def view_bytes(tensor: Any) -> Any:
    """Return a NumPy view of the bytes of a contiguous CPU tensor, which has no buffer interface itself."""
    import torch

    return tensor.view(torch.uint8).numpy()
