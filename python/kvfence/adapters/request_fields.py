"""The rule by which an adapter accepts a request: each field is known to be safe, or has its default.

A field that a later release adds is therefore harmless until a request uses it, and then that request
bypasses the cache.
"""

from collections.abc import Callable, Container, Mapping
from typing import Any

_NO_DEFAULT = object()


def read_fields(value: Any) -> Mapping[str, Any]:
    """Return the fields of a `msgspec.Struct`, a dataclass or a plain object."""
    names = getattr(value, "__struct_fields__", None) or getattr(value, "__dataclass_fields__", None)
    return {name: getattr(value, name) for name in names} if names else vars(value)


def find_unsafe_field(
    fields: Mapping[str, Any], safe_names: Container[str], defaults: Mapping[str, Any]
) -> str | None:
    """Return the name of the first field that is not in `safe_names` and differs from its default."""
    for name, value in fields.items():
        if name not in safe_names:
            default = defaults.get(name, _NO_DEFAULT)
            # The types are compared first, because a tensor has no truth value.
            if type(value) is not type(default) or value != default:
                return name
    return None


def are_options_safe(options: object, rules: Mapping[str, Callable[[Any], bool]]) -> bool:
    """Return whether `options`, a caller's free-form object, has only entries that `rules` accept."""
    return options is None or (
        type(options) is dict and all(name in rules and rules[name](value) for name, value in options.items())
    )
