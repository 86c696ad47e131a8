"""Writes the plan of one run: addresses, credentials, workloads, and the absolute time of each fault."""

import argparse
import dataclasses
import json
import subprocess
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from faults import create_faults

Record = dict[str, Any]

WARMUP_SECONDS = 45
MAX_AGE_SECONDS = 30
OUTAGE_LIMIT_SECONDS = 60
NODE_MEMORY_MIB = 96
INDEX_MEMORY_MIB = 32
HOST_CACHE_BYTES = 128 << 20
CLIENTS_PER_PROCESS = 5

# Tenant, model version, layout and block size. All identities use the same tokens.
IDENTITIES = {
    "main": ("tenant-main", "v1", "fp8", 8192),
    "main-v2": ("tenant-main", "v2", "fp8", 8192),
    "main-layout": ("tenant-main", "v1", "bf16", 8192),
    "second": ("tenant-second", "v1", "fp8", 8192),
    "purged": ("tenant-purged", "v1", "fp8", 8192),
    "versioned": ("tenant-versioned", "v1", "fp8", 8192),
    "versioned-v2": ("tenant-versioned", "v2", "fp8", 8192),
    "aging": ("tenant-aging", "v1", "fp8", 8192),
    "hot-purged": ("tenant-purged", "v1", "fp8", 65536),
    "hot-aging": ("tenant-aging", "v1", "fp8", 65536),
    "large": ("tenant-large", "v1", "fp8", 2 << 20),
    "aborted": ("tenant-aborted", "v1", "fp8", 32768),
    "crashed": ("tenant-large", "crashed", "fp8", 2 << 20),
}
# The tenant, the model version and the seconds between two purges.
PURGES = [("tenant-purged", None, 8), ("tenant-versioned", "v1", 30)]


def get_node_address(plan: Record, node: int) -> str:
    return f"{plan['node_hosts'][node % len(plan['node_hosts'])]}:{plan['base_port'] + 100 + node}"


def get_fault_interval(plan: Record, name: str) -> tuple[float, float]:
    return next(((fault["start"], fault["end"]) for fault in plan["faults"] if fault["name"] == name), (0, 0))


def create_workloads(plan: Record, process: int, variant: str) -> tuple[list[Any], list[Record]]:
    """Returns the clients and the workloads of one process. Rates are those of 80 processes at the peak."""
    clients: list[Any] = [("engine", None)] * (CLIENTS_PER_PROCESS if variant == "engine" else 1)
    workloads: list[Record] = []
    defaults = {"clients": list(range(len(clients))), "start": plan["start"] + 15, "end": plan["end"]}
    # Only reads with a timeout of over 1 s wait for a stalled node.
    defaults |= {"tail_blocks": 0, "timeout": 8.0 if process % 4 >= 2 else 1.0}

    def add_workload(
        name: str, pattern: str, identity: str, interval: float, prompts: range, blocks: range, **rest: Any
    ) -> None:
        workload = {"name": name, "pattern": pattern, "identity": list(IDENTITIES).index(identity)}
        for key, values in [("prompts", prompts), ("prompt_blocks", blocks)]:
            workload[key] = {"start": values.start, "end": values.stop}
        workloads.append(defaults | workload | {"interval": interval} | rest)

    def add_client(token: str, stall_timeout: float | None = None) -> list[int]:
        clients.append((token, stall_timeout))
        return [len(clients) - 1]

    if variant == "crashing":
        add_workload("crash", "crash", "crashed", 2, range(1), range(8, 9))
        return clients, workloads
    if variant == "stray":
        add_workload("stray", "serve", "purged", 0.1, range(20), range(8, 33))
        return clients, workloads

    prompts, blocks, process_count = range(plan["prompt_count"]), range(32, 129), plan["process_count"]
    share = range(len(prompts) * process // process_count, len(prompts) * (process + 1) // process_count)
    add_workload(
        "prefill", "prefill", "main", 0.4, share, blocks, start=plan["start"], end=plan["start"] + 40
    )
    upgrade_start, upgrade_end = get_fault_interval(plan, "model-upgrade")
    periods = [("main", defaults["start"], plan["end"])]
    if process % 4 == 0 and upgrade_start:
        periods = [("main", defaults["start"], upgrade_start), ("main-v2", upgrade_start, upgrade_end - 10)]
        periods.append(("main", upgrade_end - 10, plan["end"]))
    for identity, start, end in periods:
        add_workload(
            "main", "serve", identity, 80 / 340, prompts, blocks, tail_blocks=14, start=start, end=end
        )
    versioned = "versioned-v2" if process % 4 == 0 else "versioned"
    for identity, interval in [
        ("main-layout", 16),
        ("second", 16),
        ("purged", 3),
        (versioned, 4),
        ("aging", 4),
    ]:
        add_workload(identity, "serve", identity, interval, range(100), range(8, 41))
    if process % 2 == 0:
        add_workload("hot", "hot", "hot-purged", 1.9, range(3), range(12, 13))
    else:
        add_workload("hot", "hot", "hot-aging", 2.3, range(3), range(12, 13))
    add_workload("large", "serve", "large", 40, range(20), range(2, 7), timeout=2.0)
    add_workload("abort", "abort", "aborted", 8, range(1), range(8, 25))
    start, end = get_fault_interval(plan, "writer-crashes")
    add_workload("burst", "burst", "second", 2, range(1), range(80, 81), start=start, end=end - 8)
    if process % 20 == 1:
        add_workload("crashed", "read_crashed", "crashed", 2, range(1), range(8, 9), start=start, end=end)
    if process % 4 == 3:
        # These requests stay queued at a paused node until it resumes.
        queued = add_client("engine", 100)
        for identity in ["purged", "second"]:
            add_workload("queued", "serve", identity, 1, range(100), range(8, 41), clients=queued, timeout=30)
        if process == 3:
            start, _ = get_fault_interval(plan, "node-pause")
            options = {"clients": queued, "timeout": 30, "start": start + 2, "end": start + 4}
            add_workload("queued", "serve", "main", 0.02, range(100), blocks, **options)
    for index, token in enumerate(["reader", "expiring", "revoked"]):
        if process % 8 == index:
            client = add_client(token)
            for identity in ["second", "purged"]:
                add_workload("token", "serve", identity, 2, range(100), range(8, 41), clients=client)
    return clients, workloads


def create_credentials(program: Path, directory: Path, expiry: float) -> Record:
    def run_command(*arguments: Any, text: str | None = None) -> str:
        return subprocess.run(
            [program, *arguments], input=text, text=True, capture_output=True, check=True
        ).stdout

    (directory / "secret").write_text(run_command("secret"))
    tokens = {}
    for name, flags in {
        "engine": ["--all-tenants"],
        "admin": ["--all-tenants", "--admin"],
        "reader": ["--tenant", "tenant-second", "--read-only"],
        "expiring": ["--all-tenants", "--expires-in", f"{int(expiry - time.time())}s"],
        "revoked": ["--tenant", "tenant-second", "tenant-purged"],
    }.items():
        token = run_command("token", "--secret-file", directory / "secret", *flags).strip()
        lines = run_command("token", "--inspect", "/dev/stdin", text=token).splitlines()
        tokens[name] = {"token": token} | {line.split(":")[0]: line.split()[-1] for line in lines}
    return {"tokens": tokens, "expiry": datetime.fromisoformat(tokens["expiring"]["expires"]).timestamp()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has kvfence and independent-recorder; gets plan.json")
    parser.add_argument("--start-in", type=int, default=60, help="seconds until the load starts")
    parser.add_argument("--etcd-hosts", nargs=3, required=True)
    parser.add_argument("--observer-host", required=True)
    parser.add_argument("--node-hosts", nargs="+", required=True)
    parser.add_argument("--client-hosts", nargs="+", required=True)
    parser.add_argument("--listen-address", default="0.0.0.0")
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--node-count", type=int, default=48)
    parser.add_argument("--process-count", type=int, default=80, help="client processes, with 5 clients each")
    parser.add_argument("--prompt-count", type=int, default=2000)
    parser.add_argument("--disk-size", default="512MiB")
    parser.add_argument("--faults", nargs="+", help="names from faults.py; by default all")
    plan = vars(parser.parse_args())
    directory = plan.pop("directory").resolve()
    plan["start"] = int(time.time()) + plan.pop("start_in")
    faults = {fault.name: fault for fault in create_faults(plan["node_count"], len(plan["node_hosts"]))}
    names, plan["faults"], plan["end"] = plan["faults"] or list(faults), [], plan["start"] + WARMUP_SECONDS
    for fault in map(faults.__getitem__, names):
        start, plan["end"] = plan["end"], plan["end"] + fault.duration
        steps = [(start + offset, *rest) for offset, *rest in fault.steps]
        plan["faults"].append(
            dataclasses.asdict(fault) | {"start": start, "end": plan["end"], "steps": steps}
        )
        for step in steps:
            if step[1].startswith("external:"):
                print(json.dumps(step))
    expiry = (get_fault_interval(plan, "tokens")[0] or plan["end"]) + 10
    plan |= create_credentials(directory / "kvfence", directory, expiry)
    (directory / "plan.json").write_text(json.dumps(plan))
    print(f"The load runs from {plan['start']} to {plan['end']} (Unix time)")


if __name__ == "__main__":
    main()
