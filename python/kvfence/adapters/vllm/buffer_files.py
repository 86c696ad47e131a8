"""Names, verifies and removes the files of vLLM's host buffer. `region` is a `SharedOffloadRegion`.

vLLM opens or creates the files by name, and leaves them in shared memory if the engine is killed.
The processes of a starting engine find the buffer by its path, and hold a shared lock on a file beside it.
Once all have mapped it, the files are unlinked. If the engine dies before that, its lock is free, and the
next engine on the host removes its files.

No name proves who has mapped a file. So a scheduler locks the file that it has mapped, and starts only if
each of its workers has mapped the same files. A worker writes only what its scheduler has planned.
"""

import contextlib
import fcntl
import glob
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from kvfence.adapters.common import compute_digest

_LOCK_PREFIX = "kvfence-starting-"


def derive_buffer_id(config: Any) -> str:
    """Return the `engine_id` that names the buffer. Replicas can have one id, but not one `instance_id`."""
    return f"kvfence-{compute_digest(config.kv_transfer_config.engine_id, config.instance_id)[:32]}"


def list_mapped_files(region: Any) -> list[str]:
    """Return the id of each file that `region` maps. No other file has that id while it is mapped."""
    start = region._base.data_ptr()
    boot_id, file_ids = Path("/proc/sys/kernel/random/boot_id").read_text().strip(), []
    for line in Path("/proc/self/maps").read_text(errors="replace").split("\n")[:-1]:
        addresses, _, _, device, inode, *_ = line.split(maxsplit=5)
        first, end = (int(each, 16) for each in addresses.split("-"))
        if first < start + region.total_size_bytes and end > start:
            file_ids.append(f"{boot_id} {device} {inode}")
    return list(dict.fromkeys(file_ids))


def claim_buffer(region: Any, worker_files: Iterable[list[str]]) -> None:
    """Make the scheduler's `region` exclusive. `worker_files` has each worker's `list_mapped_files`."""
    files = list_mapped_files(region)
    if any(each != files for each in worker_files):
        raise ValueError(
            f"the scheduler and a worker have mapped different files as the host buffer {region.mmap_path}: "
            "run them with one /dev/shm, and let no program remove its files while the engine starts"
        )
    try:
        fcntl.flock(region.fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise ValueError(
            f"another engine uses the host buffer {region.mmap_path}: start this one again"
        ) from None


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
