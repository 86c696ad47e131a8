"""Records when each mount point of this process's mount namespace last changed.

A mount and an unmount leave no trace in the files. The kernel signals only that the mount table has changed,
so a thread reads the table after each signal.
"""

import contextlib
import os
import re
import select
import threading
import time
from pathlib import Path

_TABLE_PATH = Path("/proc/self/mountinfo")
_ESCAPE_PATTERN = re.compile(rb"\\([0-7]{3})")
_MAX_MOUNT_POINT_COUNT = 1 << 12


class _ChangeSignal:
    """The kernel signals each open file of the table once for any number of changes."""

    def __init__(self) -> None:
        self._descriptor = os.open(_TABLE_PATH, os.O_RDONLY)
        self._poll = select.poll()
        self._poll.register(self._descriptor, select.POLLPRI)

    def take_change(self, *, is_blocking: bool = False) -> bool:
        return any(events & select.POLLPRI for _, events in self._poll.poll(None if is_blocking else 0))


class MountWatcher:
    """Covers the changes since its creation. A change at an unknown mount point counts for every path."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # The thread has its own signal, because it waits without the lock.
        self._signal, self._thread_signal = _ChangeSignal(), _ChangeSignal()
        self._rows = _read_rows()
        # Unix times, in increasing order.
        self._change_times_ns: dict[Path, int] = {}
        self._unknown_change_time_ns = 0

    def start_thread(self) -> None:
        """Without the thread, only `get_change_time_ns` reads the table."""
        with contextlib.suppress(RuntimeError):
            threading.Thread(target=self._watch_table, name="kvfence-mounts", daemon=True).start()

    def resume_after_fork(self) -> None:
        """A child has no thread, and would consume its parent's signals."""
        self._lock = threading.Lock()
        self._signal, self._thread_signal = _ChangeSignal(), _ChangeSignal()
        self._compare_rows()
        self.start_thread()

    def get_change_time_ns(self, path: Path) -> int:
        """Return the Unix time of the last mount or unmount at the canonical `path`, or 0."""
        with self._lock:
            self._record_changes()
            return max(self._change_times_ns.get(path, 0), self._unknown_change_time_ns)

    def _watch_table(self) -> None:
        while self._thread_signal.take_change(is_blocking=True):
            with self._lock:
                self._record_changes()

    def _record_changes(self) -> None:
        differences = []
        # A read can include a change whose signal is still pending.
        while self._signal.take_change():
            differences.append(self._compare_rows())
        if differences and not any(differences):
            self._unknown_change_time_ns = time.time_ns()

    def _compare_rows(self) -> bool:
        """Record the mounts and unmounts since the previous read, and return whether the table differs."""
        try:
            rows = _read_rows()
        except OSError:
            return False
        previous_rows, self._rows = self._rows, rows
        for _, path in rows.keys() ^ previous_rows.keys():
            self._change_times_ns.pop(path, None)
            self._change_times_ns[path] = time.time_ns()
        while len(self._change_times_ns) > _MAX_MOUNT_POINT_COUNT:
            oldest_time_ns = self._change_times_ns.pop(next(iter(self._change_times_ns)))
            self._unknown_change_time_ns = max(self._unknown_change_time_ns, oldest_time_ns)
        return rows != previous_rows


def _read_rows() -> dict[tuple[bytes, Path], bytes]:
    """Map each mount's ids, device, root and mount point to its options, which a remount changes."""
    rows = {}
    for line in _TABLE_PATH.read_bytes().rstrip(b"\n").split(b"\n"):
        *fields, escaped_path, options = line.split(b" ", 5)
        path = _ESCAPE_PATTERN.sub(lambda match: bytes([int(match[1], 8)]), escaped_path)
        rows[b" ".join(fields), Path(os.fsdecode(path))] = options
    return rows


_watcher: MountWatcher | None = None


def start_mount_watcher() -> None:
    """Start this process's watcher, unless it runs. Access the paths first, because that can mount them."""
    global _watcher
    if _watcher is None:
        _watcher = MountWatcher()
        _watcher.start_thread()
        os.register_at_fork(after_in_child=_watcher.resume_after_fork)


def get_mount_change_time_ns(path: Path) -> int:
    """Return the result of this process's `MountWatcher.get_change_time_ns`, or 0 if it has none."""
    return _watcher.get_change_time_ns(path) if _watcher else 0
