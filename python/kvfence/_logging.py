"""Passes the native client's log events to the logger `kvfence`, on a daemon thread."""

import contextlib
import logging
import threading
from collections.abc import Iterable

_LOGGER = logging.getLogger("kvfence")
_LEVELS = {"ERROR": logging.ERROR, "WARN": logging.WARNING, "INFO": logging.INFO, "DEBUG": logging.DEBUG}


def start_forwarding(events: Iterable[tuple[str, str]]) -> None:
    """Start a thread that logs `events`, each a level's name and a text."""
    threading.Thread(target=_forward_events, args=[events], name="kvfence-log", daemon=True).start()


def _forward_events(events: Iterable[tuple[str, str]]) -> None:
    for level_name, text in events:
        # A filter or handler that raises must not end the forwarding.
        with contextlib.suppress(Exception):
            _LOGGER.log(_LEVELS[level_name], "%s", text)
