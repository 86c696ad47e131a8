"""Finds code of other packages that runs in place of PyTorch's operators, without a name that leads to it."""

import functools
import re
from pathlib import Path

import torch
from torch.utils._python_dispatch import _get_current_dispatch_mode_stack

from kvfence.adapters.bound_values import is_foreign

_OVERRIDE_PATTERN = re.compile(r"aten/(.+)/((?:Autograd|Autocast)?(?:CPU|CUDA)|Autograd|Composite\w+)")


def list_interceptors() -> list[str]:
    """Return this thread's foreign modes, and the operators that a foreign `torch.library` has replaced."""
    modes = (*torch.overrides._get_current_function_mode_stack(), *_get_current_dispatch_mode_stack())
    names = [type(mode).__qualname__ for mode in modes if is_foreign(type(mode).__module__)]
    return names + _list_replaced_operators(frozenset(torch.library._impls))


@functools.lru_cache(maxsize=1)
def _list_replaced_operators(registrations: frozenset[str]) -> list[str]:
    """Each registration has the form `namespace/operator/dispatch key`."""
    # A kernel that was registered through a helper of `torch.library` has that file as its origin.
    own_pattern = rf"registered at {re.escape(str(Path(torch.__file__).parent))}/(?!library\.py)"
    return sorted(
        f"aten::{match[1]}"
        for match in filter(None, map(_OVERRIDE_PATTERN.fullmatch, registrations))
        for line in torch._C._dispatch_dump(f"aten::{match[1]}").splitlines()
        if re.match(rf"{match[2]}(\[alias\])?: ", line) and not re.search(own_pattern, line)
    )
