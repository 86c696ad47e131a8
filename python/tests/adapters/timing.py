"""What the measurements of transfers share."""

import argparse
import statistics
import subprocess
from collections.abc import Callable

from kvfence.testing import LocalCluster, find_executable


def add_size_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--blocks", type=int, nargs="+", default=[4, 128])
    parser.add_argument("--block-mebibytes", type=int, nargs="+", choices=[2, 32], default=[2, 32])
    parser.add_argument("--node-memory", default="5GiB")


def hold_gil_until(is_done: Callable[[], bool]) -> None:
    """Never release the GIL voluntarily, which is the worst case for another Python thread."""
    while not is_done():
        sum(range(1000))


def purge_before_large_store(cluster: LocalCluster, tenant: str, byte_count: int) -> None:
    """Eviction would otherwise take blocks of the largest transfer before it is restored."""
    if byte_count > 1 << 30:
        command = [find_executable(), "purge", "--seeds", cluster.seeds[0], "--tenant", tenant]
        subprocess.run(command, check=True, capture_output=True)


def format_milliseconds(seconds: list[float]) -> str:
    median, low, high = (f"{select(seconds) * 1e3:.3g}" for select in (statistics.median, min, max))
    return f"{median} ms ({low}-{high})"
