"""Holds a duplicate of an engine's descriptor, and proves that nothing has written to its file since.

A descriptor leads to the same file whatever happens to the path. Only a write in place can change its bytes.
"""

import ctypes
import os
import socket
import stat
import struct
from pathlib import Path

from kvfence.adapters.weights import CHUNK_BYTES

_libc = ctypes.CDLL(None)

# `IN_MODIFY | IN_CLOSE_WRITE`. The second also reports the end of a writable mapping.
_WRITE_EVENTS = 0x2 | 0x8
# `struct inotify_event`. The event of a watched file has no name.
_EVENT_FORMAT = "iIII"
_QUEUE_OVERFLOW_WATCH = -1
_STATFS_BYTES = 256
# By `f_type`: the file systems to which only this kernel writes, so that inotify reports each write.
_LOCAL_FILE_SYSTEMS = {
    0xEF53: "ext4",
    0x58465342: "xfs",
    0x9123683E: "btrfs",
    0x2FC12FC1: "zfs",
    0xF2F52010: "f2fs",
    0x01021994: "tmpfs",
    0x794C7630: "overlay",
}


class UnverifiedWeightsError(Exception):
    """kvfence cannot prove which bytes the engine loaded. The engine must serve without the cache."""

    def describe_outcome(self) -> str:
        """Return the error to log."""
        return (
            f"kvfence is disabled, and the engine serves without it: it cannot tell which weights were "
            f"loaded, because {self} (remedy: remove that cause, and restart the engine)"
        )


def get_descriptor_path(descriptor: int) -> str:
    """Return a path that leads to the file of `descriptor` while it is open, regardless of mounts."""
    return f"/proc/self/fd/{descriptor}"


class WriteMonitor:
    """An inotify instance. At the user's limit of instances, it watches nothing."""

    def __init__(self) -> None:
        self._descriptor: int = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        self._written_watches: set[int] = set()

    def add_watch(self, descriptor: int) -> int | None:
        """Return a number that is equal only for descriptors of one file, or `None` on failure."""
        path = os.fsencode(get_descriptor_path(descriptor))
        watch: int = _libc.inotify_add_watch(self._descriptor, path, _WRITE_EVENTS)
        return watch if watch >= 0 else None

    def has_write(self, watch: int) -> bool:
        """Return whether a process on this host may have written to the file since `add_watch`."""
        try:
            while events := os.read(self._descriptor, 1 << 16):
                for event_watch, mask, _, _ in struct.iter_unpack(_EVENT_FORMAT, events):
                    if mask & _WRITE_EVENTS or event_watch == _QUEUE_OVERFLOW_WATCH:
                        self._written_watches.add(event_watch)
        except BlockingIOError:
            pass
        return not self._written_watches.isdisjoint({watch, _QUEUE_OVERFLOW_WATCH})

    def close(self) -> None:
        """Remove all watches."""
        descriptor, self._descriptor = self._descriptor, -1
        if descriptor >= 0:
            os.close(descriptor)


class HeldFile:
    """Create it before the engine reads from `descriptor`, which it opened at `path`."""

    def __init__(self, path: str, descriptor: int, monitor: WriteMonitor) -> None:
        self.path = path
        self._monitor = monitor
        self._watch = monitor.add_watch(descriptor)
        self._status = os.fstat(descriptor)
        if not stat.S_ISREG(self._status.st_mode):
            raise UnverifiedWeightsError(f"{path} is not a regular file")
        # Unlike a bare descriptor, this object closes itself when it is collected.
        self._stream = os.fdopen(os.dup(descriptor), "rb", buffering=0)

    def is_same_file(self, other: "HeldFile") -> bool:
        """`other` must have the same `WriteMonitor`."""
        return self._watch == other._watch and os.path.samestat(self._status, other._status)

    def get_global_id(self) -> tuple[object, ...]:
        """Return the file's id among its holders: its numbers cannot be reused while it is open."""
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
        return socket.gethostname(), boot_id, self._status.st_dev, self._status.st_ino, self._status.st_size

    def list_chunks(self) -> list[tuple["HeldFile", int]]:
        """Return the arguments of `read_chunk` that cover the file."""
        return [(self, offset) for offset in range(0, self._status.st_size, CHUNK_BYTES)]

    def read_chunk(self, offset: int) -> bytes:
        """Return `CHUNK_BYTES` bytes at `offset`, or the rest of the file."""
        data = os.pread(self._stream.fileno(), CHUNK_BYTES, offset)
        if len(data) != min(CHUNK_BYTES, self._status.st_size - offset):
            raise UnverifiedWeightsError(f"{self.path} changed its size while the engine started")
        return data

    def require_unwritten(self) -> None:
        """Raise `UnverifiedWeightsError` unless each read since this object's creation got the same bytes."""
        old, new = self._status, os.fstat(self._stream.fileno())
        has_event = self._watch is not None and self._monitor.has_write(self._watch)
        if has_event or (old.st_size, old.st_mtime_ns) != (new.st_size, new.st_mtime_ns):
            raise UnverifiedWeightsError(f"{self.path} was written while the engine started")
        # A writer can restore the mtime, but not the ctime, which chmod, chown, link and rename set too.
        if old.st_ctime_ns != new.st_ctime_ns and not (self._watch is not None and self._is_local()):
            raise UnverifiedWeightsError(
                f"the status of {self.path} changed while the engine started, and without inotify on a local "
                "file system that cannot be told from a write"
            )

    def close(self) -> None:
        """Release the file, so that its volume can be unmounted."""
        self._stream.close()

    def _is_local(self) -> bool:
        status = ctypes.create_string_buffer(_STATFS_BYTES)
        has_status = _libc.fstatfs(self._stream.fileno(), status) == 0
        return has_status and ctypes.c_ulong.from_buffer(status).value in _LOCAL_FILE_SYSTEMS
