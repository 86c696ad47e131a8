"""Measure one node with a disk file: its rate, its memory hits beside the drive, a burst, or its memory.

The node runs on the first four of this process's cores, and the clients on at least four others.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from local_cluster import (
    BENCH,
    Json,
    build_replay_command,
    fetch_metrics,
    format_reasons,
    pin_command,
    read_cpu_seconds,
    read_peak_resident_bytes,
    run_replay,
    start_cluster,
    start_process,
)

MIB = 1 << 20
BLOCK_BYTES, BLOCK_TOKENS = 2 * MIB, 256
MEMORY_BYTES, DISK_BYTES = 1024 * MIB, 5632 * MIB
# The prompts are 4 times the memory. They are stored at a rate that a drive and extstore keep up with.
PROMPT_COUNT, PROMPT_BLOCKS, STORE_BYTES_PER_SECOND = 64, 32, 400e6
STORE_INTERVAL_MS = PROMPT_BLOCKS * BLOCK_BYTES / STORE_BYTES_PER_SECOND * 1000
CYCLE_COUNT = 6

CORES = [str(core) for core in sorted(os.sched_getaffinity(0))]
NODE_CORES, CLIENT_CORES = ",".join(CORES[:4]), ",".join(CORES[4:])


def create_request(time_ms: float, prompt: int, block_count: int = PROMPT_BLOCKS, **fields: object) -> Json:
    identity = {"tenant": "acme", "model_version": "v1", "layout": "plain"}
    segments = [[prompt, block_count * BLOCK_TOKENS]]
    return {
        "time_ms": time_ms,
        "client": 0,
        **identity,
        "segments": segments,
        "deadline_ms": 60_000,
        **fields,
    }


def write_trace(path: Path, requests: Iterable[Json]) -> list[str]:
    """Return the flags with which `replay` runs and counts all `requests`."""
    lines = [json.dumps(request) for request in sorted(requests, key=lambda request: request["time_ms"])]
    path.write_text("\n".join(lines))
    return [f"--trace={path}", "--warmup=0"]


def create_stores() -> list[Json]:
    return [create_request(prompt * STORE_INTERVAL_MS, prompt) for prompt in range(PROMPT_COUNT)]


def create_cycles(start_ms: float, cycle_count: int) -> list[Json]:
    """Return requests that all arrive at once. `--buffer-memory` then limits how many of them run."""
    return [create_request(start_ms, index % PROMPT_COUNT) for index in range(cycle_count * PROMPT_COUNT)]


@contextmanager
def start_node(directory: Path, memory_bytes: int = MEMORY_BYTES) -> Iterator[list[Json]]:
    flags = ["--nodes=1", f"--memory={memory_bytes}", f"--disk={directory}:{DISK_BYTES}"]
    with start_cluster([*flags, "--disk-write-limit=10GB/s", "--restart-timeout=0s"], NODE_CORES) as nodes:
        yield nodes


@contextmanager
def start_filled_node(directory: Path) -> Iterator[list[Json]]:
    with start_node(directory) as nodes:
        run_replay(nodes, write_trace(directory / "stores", create_stores()), CLIENT_CORES)
        time.sleep(1)
        yield nodes


def read_metric(node: Json, name: str) -> float:
    return sum(float(line.split()[-1]) for line in fetch_metrics(node) if line.startswith(f"kvfence_{name}"))


def measure_fio(directory: Path) -> float:
    """Return the bytes a second of 16 threads that read 2 MiB into huge pages."""
    command = [
        *("fio", "--name=read", f"--filename={next(directory.glob('*.disk'))}", "--readonly", "--direct=1"),
        *("--thread", "--group_reporting", "--rw=randread", "--bs=2m", "--iomem_align=2097152"),
        *("--numjobs=16", "--offset=1m", "--size=256m", "--offset_increment=256m", "--output-format=json"),
    ]
    environment = os.environ | {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
    output = subprocess.check_output(pin_command(NODE_CORES, command), env=environment)
    return float(json.loads(output)["jobs"][0]["read"]["bw_bytes"])


def measure_extstore(directory: Path, replay_flags: Sequence[str]) -> Json:
    stores = create_stores()
    start_ms = stores[-1]["time_ms"] + 3000
    command = [
        *(BENCH, "capacity", "--json", "--system=memcached", "--servers=1", f"--directory={directory}"),
        *(f"--memory={MEMORY_BYTES}", f"--disk={DISK_BYTES}", "--", "--verify=sampled", *replay_flags),
        write_trace(directory / "both", stores + create_cycles(start_ms, CYCLE_COUNT))[0],
        "--warmup=0.9",
    ]
    report: Json = json.loads(subprocess.check_output(command))["report"]
    return report


def measure_rate(directory: Path) -> None:
    def compute_rate(report: Json) -> float:
        hit_bytes = report["prefix_hit_rate"] * CYCLE_COUNT * PROMPT_COUNT * PROMPT_BLOCKS * BLOCK_BYTES
        return float(hit_bytes / report["restore_ms"]["max"] * 1000)

    replay_flags = ["--buffer-memory=512MiB"]
    with start_filled_node(directory) as nodes:
        fio_rate, start_cpu_seconds = measure_fio(directory), read_cpu_seconds(nodes[0]["pid"])
        flags = [*write_trace(directory / "cycles", create_cycles(0, CYCLE_COUNT)), *replay_flags]
        report = run_replay(nodes, flags, CLIENT_CORES)
        cpu_seconds = read_cpu_seconds(nodes[0]["pid"]) - start_cpu_seconds
        read_bytes = read_metric(nodes[0], "disk_read_bytes_total")
        fio_rate = (fio_rate + measure_fio(directory)) / 2
    rate, disk_rate = compute_rate(report), read_bytes / report["restore_ms"]["max"] * 1000
    print(
        f"kvfence {rate / 1e9:.2f} GB/s at hit rate {report['prefix_hit_rate']:.3f},"
        f" {disk_rate / 1e9:.2f} from disk, {cpu_seconds / read_bytes * 1e9:.2f} CPU-s/GB;"
        f" fio {fio_rate / 1e9:.2f}; ratio {disk_rate / fio_rate:.2f}"
    )
    next(directory.glob("*.disk")).unlink()
    report = measure_extstore(directory, replay_flags)
    print(
        f"extstore {compute_rate(report) / 1e9:.2f} GB/s at hit rate {report['prefix_hit_rate']:.3f};"
        f" ratio {rate / compute_rate(report):.2f}"
    )


def inject_fault(node: Json, fault: str) -> AbstractContextManager[object]:
    """Apply strace's `fault` to the reads and writes of the tier's threads. No other thread is traced."""
    tasks = Path(f"/proc/{node['pid']}/task").iterdir()
    flags = [f"-p{task.name}" for task in tasks if (task / "comm").read_text().startswith("disk-")]
    return start_process(["strace", "-qq", "-o/dev/null", f"-einject=preadv,pwrite64:{fault}", *flags])


def run_memory_hits(nodes: list[Json], directory: Path, load: list[Json], fault: str | None) -> str:
    """Restore 16 MiB from memory 150 times a second, beside another client's `load`."""
    generator = random.Random()
    hits = [
        create_request(generator.uniform(0, 8000), 1000, 8, tenant="other", deadline_ms=1000)
        for _ in range(1200)
    ]
    hit_flags = [write_trace(directory / "hits", hits)[0], "--warmup=0.25"]
    load_flags = [*write_trace(directory / "load", load), "--buffer-memory=512MiB"]
    # Each client has cores of its own, so that only the node is shared.
    hit_cores, load_cores = ",".join(CORES[4:6]), ",".join(CORES[6:])
    with (
        start_process(pin_command(hit_cores, build_replay_command(nodes, hit_flags))) as hit_process,
        ExitStack() as stack,
    ):
        time.sleep(1)
        if fault:
            stack.enter_context(inject_fault(nodes[0], fault))
        if load:
            stack.enter_context(
                start_process(pin_command(load_cores, build_replay_command(nodes, load_flags)))
            )
        report = json.loads(hit_process.communicate()[0])
    return (
        f"p50 {report['restore_ms']['p50']:.2f} ms, p99 {report['restore_ms']['p99']:.2f} ms,"
        f" hit rate {report['prefix_hit_rate']:.3f}, {report['deadline_violations']} late calls"
    )


def measure_memory_hits(directory: Path) -> None:
    disk_load = create_cycles(0, 20)
    # These requests miss while the drive is out of use, and their client then stores the blocks again.
    paced_load = [request | {"time_ms": index * STORE_INTERVAL_MS} for index, request in enumerate(disk_load)]
    conditions: list[tuple[str, list[Json], str | None]] = [
        ("idle", [], None),
        ("saturated from memory", [create_request(0, index % 8) for index in range(2000)], None),
        ("saturated from disk", disk_load, None),
        ("saturated from a drive of 0.4 GB/s", disk_load, "delay_enter=80ms"),
        ("idle", [], None),
        ("0.4 GB/s from disk", paced_load, None),
        ("stalled", paced_load, "delay_enter=30s"),
        ("failing", paced_load, "error=EIO"),
    ]
    with start_filled_node(directory) as nodes:
        for name, load, fault in conditions:
            print(f"{name}: {run_memory_hits(nodes, directory, load, fault)}", flush=True)


def measure_burst(directory: Path) -> None:
    """Four clients request the same three prompts within 50 ms and one cancels, beside short requests."""
    generator, prompt_blocks = random.Random(), MEMORY_BYTES * 3 // 8 // 3 // BLOCK_BYTES
    long_prompts, short_prompts = range(2000, 2003), range(3000, 3008)
    stores = [create_request(index * 400, prompt, prompt_blocks) for index, prompt in enumerate(long_prompts)]
    stores += [create_request(1200, prompt, 2) for prompt in short_prompts]
    # Prompts that are used several times displace them.
    stores += [create_request(1500 + index * 60, index // 3) for index in range(3 * 48)]
    burst = [
        create_request(generator.uniform(0, 50), prompt, prompt_blocks, client=client)
        | ({"cancel_after_ms": generator.uniform(5, 50)} if client == 0 else {})
        for prompt in long_prompts
        for client in range(4)
    ]
    burst += [
        create_request(generator.uniform(10, 100), prompt, 2, deadline_ms=100) for prompt in short_prompts
    ]
    with start_node(directory) as nodes:
        run_replay(nodes, write_trace(directory / "stores", stores), CLIENT_CORES)
        start_bytes = read_metric(nodes[0], "disk_read_bytes_total")
        report = run_replay(nodes, write_trace(directory / "burst", burst), CLIENT_CORES)
        read_count = (read_metric(nodes[0], "disk_read_bytes_total") - start_bytes) / BLOCK_BYTES
    print(
        f"{read_count:.0f} reads for {3 * prompt_blocks + 16} blocks;"
        f" hit rate {report['prefix_hit_rate']:.3f}; slowest {report['restore_ms']['max']:.0f} ms;"
        f" {format_reasons(report)}"
    )


def measure_resident_memory(directory: Path) -> None:
    for block_bytes, prompt_blocks, seconds in [(4096, 512, 40), (BLOCK_BYTES, 8, 10), (64 * MIB, 1, 10)]:
        # Each prompt is requested again after half of the run.
        prompt_count = 3 * MEMORY_BYTES // (prompt_blocks * block_bytes)
        interval_ms = seconds * 500 / prompt_count
        requests = [
            create_request(index * interval_ms, index % prompt_count, prompt_blocks)
            for index in range(2 * prompt_count)
        ]
        with start_node(directory) as nodes:
            flags = [*write_trace(directory / "trace", requests), f"--block-bytes={block_bytes}"]
            run_replay(nodes, flags, CLIENT_CORES)
            limit_bytes = MEMORY_BYTES + read_metric(nodes[0], "disk_index_capacity_bytes")
            ratio = read_peak_resident_bytes(nodes[0]["pid"]) / limit_bytes
            print(f"blocks of {block_bytes} bytes: {ratio:.3f}")


def main() -> None:
    measurements = {
        "rate": measure_rate,
        "memory-hits": measure_memory_hits,
        "burst": measure_burst,
        "resident-memory": measure_resident_memory,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--directory", default="/var/tmp", help="on the drive to measure; needs 6 GiB")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        measurements[options.measurement](Path(directory))


if __name__ == "__main__":
    main()
