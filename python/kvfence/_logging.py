"""Passes the native client's log events to the logger `kvfence`, on a daemon thread."""

import contextlib
import logging
import threading
from collections.abc import Iterable

_LOGGER = logging.getLogger("kvfence")
_LEVELS = {"ERROR": logging.ERROR, "WARN": logging.WARNING, "INFO": logging.INFO, "DEBUG": logging.DEBUG}


def _forward_events(events: Iterable[tuple[str, str]]) -> None:
    """Log `events`, each a level's name and a text. A native thread calls this."""
    thread = threading.current_thread()
    thread.name = "kvfence-log"
    # A foreign thread's `join` raises, but programs join all of `threading.enumerate()`. This one never ends.
    vars(thread)["join"] = threading.Event().wait
    for level_name, text in events:
        # A filter or handler that raises must not end the forwarding.
        with contextlib.suppress(Exception):
            _LOGGER.log(_LEVELS[level_name], "%s", text)
