"""Passes the native client's log events to the logger `kvfence`, on a daemon thread."""

import contextlib
import logging
import os
import socket
import threading

from kvfence._native import _set_log_socket

_LOGGER = logging.getLogger("kvfence")
_LEVELS = {"ERROR": logging.ERROR, "WARN": logging.WARNING, "INFO": logging.INFO, "DEBUG": logging.DEBUG}
# A longer event is truncated.
_MAX_EVENT_BYTES = 16 << 10

# The receiving socket of each process that forwards events, by process id.
_receivers: dict[int, socket.socket] = {}


def start_forwarding() -> None:
    """Start this process's thread, unless it runs."""
    if os.getpid() in _receivers:
        return
    receiver, sender = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    # Of two threads that get here at once, one wins.
    if _receivers.setdefault(os.getpid(), receiver) is not receiver:
        receiver.close()
        sender.close()
        return
    # `socket.setdefaulttimeout` would otherwise apply.
    receiver.setblocking(True)
    _set_log_socket(sender.detach())
    threading.Thread(target=_forward_events, args=[receiver], name="kvfence-log", daemon=True).start()


def _forward_events(receiver: socket.socket) -> None:
    while packet := receiver.recv(_MAX_EVENT_BYTES):
        level_name, _, text = packet.decode(errors="replace").partition(" ")
        # A filter or handler that raises must not end the forwarding.
        with contextlib.suppress(Exception):
            _LOGGER.log(_LEVELS[level_name], "%s", text)


def _restart_in_child() -> None:
    """A forked child has no thread, and its events must not reach the parent's."""
    _set_log_socket(-1)
    if _receivers:
        _receivers.popitem()[1].close()
        start_forwarding()


os.register_at_fork(after_in_child=_restart_in_child)
