"""Removes the files of vLLM's host buffer, which vLLM leaves in shared memory if the engine is killed.

The processes of a starting engine find the buffer by its path, and hold a shared lock on a file beside it.
Once all have mapped it, the files are unlinked. If the engine dies before that, its lock is free, and the
next engine on the host removes its files.
"""

import contextlib
import fcntl
import glob
import os
from pathlib import Path

_LOCK_PREFIX = "kvfence-starting-"


class BufferFiles:
    """The files of the engine `engine_id`. Create it in each process before vLLM opens them."""

    def __init__(self, directory: Path, engine_id: str) -> None:
        _remove_abandoned_files(directory)
        self._lock_path = directory / f"{_LOCK_PREFIX}{engine_id}"
        while True:
            self._lock_file = open(self._lock_path, "a")  # noqa: SIM115
            fcntl.flock(self._lock_file, fcntl.LOCK_SH)
            # Another engine may have removed the file before it was locked.
            if os.fstat(self._lock_file.fileno()).st_nlink:
                break
            self._lock_file.close()

    def unlink(self) -> None:
        """Call it after all processes have mapped the buffer. The memory is freed when the last one ends."""
        _unlink_files(self._lock_path)

    def close(self) -> None:
        """Release the lock, and remove the files if no other process of the engine holds it."""
        self._lock_file.close()
        _remove_abandoned_files(self._lock_path.parent)


def _remove_abandoned_files(directory: Path) -> None:
    for path in directory.glob(f"{_LOCK_PREFIX}*"):
        # The engine is still starting, or belongs to another user, or has just unlinked its files.
        with contextlib.suppress(BlockingIOError, PermissionError, FileNotFoundError), open(path) as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if os.fstat(file.fileno()).st_nlink:
                _unlink_files(path)


def _unlink_files(lock_path: Path) -> None:
    engine_id = lock_path.name.removeprefix(_LOCK_PREFIX)
    # A large buffer has further segments, with a number as suffix.
    for path in [*lock_path.parent.glob(f"vllm_offload_{glob.escape(engine_id)}.mmap*"), lock_path]:
        path.unlink(missing_ok=True)
