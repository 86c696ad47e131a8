"""Tells all ranks of an engine that one has changed its weights, on which their state depends too."""

import logging
from typing import Any

_logger = logging.getLogger(__name__)

_KEY = "kvfence/weights_changed"


class UpdateFlag:
    """A flag in the key-value store of `group`, a `GroupCoordinator` of vLLM or SGLang. It is never cleared.

    A rank sets it before its first forward pass with other weights. No rank completes that pass earlier,
    so one that reads the flag after computing state, and before storing it, stores none from such a pass.
    Neither call is a collective, so the ranks need not make them in the same step.
    """

    def __init__(self, group: Any) -> None:
        self._store = group.cpu_group.get_group_store()
        self._is_set = False

    def set(self) -> None:
        """Return once every rank would read the flag. After an exception, the caller must run no pass."""
        if not self._is_set:
            # `Store.set` does not wait for the server's reply.
            self._store.add(_KEY, 1)
            self._is_set = True

    def read(self) -> bool:
        """Return whether any rank has set the flag, or may have. It costs one round trip."""
        try:
            return self._is_set or bool(self._store.check([_KEY]))
        except RuntimeError:
            _logger.exception("kvfence cannot read whether another rank has changed its weights")
            return True
