"""Runs one host's part of a plan, from now until the plan's end."""

import argparse
import base64
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

import plan as planning
from host import Host, get_etcd_addresses, sleep_until
from plan import Record, get_node_address


def request_etcd(address: str, path: str, **body: Any) -> Record:
    with urllib.request.urlopen(f"http://{address}/v3/{path}", json.dumps(body).encode(), timeout=1) as reply:
        return json.load(reply)


def flip_bits(path: Path, count: int) -> None:
    with path.open("r+b", buffering=0) as file:
        for offset in random.choices(range(path.stat().st_size), k=count):
            byte = os.pread(file.fileno(), 1, offset)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1 << random.randrange(8)]), offset)
        os.fsync(file.fileno())


def find_plaintext(data: bytes) -> bool:
    return b"PLAINTX" in data or b"tenant-" in data


class StoreHost(Host):
    def start_member(self, index: int, client_address: str, peers: dict[int, str], source: str) -> None:
        data, listen = self.data_directory / "etcd", f"http://{self.plan['listen_address']}:"
        flags = [
            f"--name={index}",
            f"--data-dir={data}",
            f"--initial-advertise-peer-urls=http://{peers[index]}",
        ]
        flags.append("--initial-cluster=" + ",".join(f"{name}=http://{peer}" for name, peer in peers.items()))
        if source != "existing":
            shutil.rmtree(data, ignore_errors=True)
        if source == "snapshot":
            url = f"http://{self.plan['observer_host']}:{self.plan['base_port'] + 30}/snapshot"
            snapshot, _ = urllib.request.urlretrieve(url, self.data_directory / "snapshot")
            subprocess.run(["etcdctl", "snapshot", "restore", snapshot, *flags], check=True)
        flags += [f"--advertise-client-urls=http://{client_address}"]
        flags += [f"--listen-client-urls={listen}{client_address.split(':')[1]}"]
        self.start_process(
            f"etcd-{index}", "etcd", *flags, f"--listen-peer-urls={listen}{peers[index].split(':')[1]}"
        )


class EtcdHost(StoreHost):
    def start(self) -> None:
        self.start_etcd(self.index)

    def start_etcd(self, member: int, source: str = "existing") -> None:
        if source != "existing":
            self.append_record("etcd_reset")
        if f"etcd-{member}" not in self.processes:
            peers = dict(enumerate(get_etcd_addresses(self.plan, 10)))
            self.start_member(member, get_etcd_addresses(self.plan)[member], peers, source)

    def restore_etcd(self, member: int) -> None:
        self.start_etcd(member, "snapshot")

    def wipe_etcd(self, member: int) -> None:
        self.start_etcd(member, "empty")

    def kill_etcd(self, member: int) -> None:
        self.end_process(f"etcd-{member}", signal.SIGKILL)

    def is_leader(self) -> bool:
        status = request_etcd(get_etcd_addresses(self.plan)[self.index], "maintenance/status")
        return status.get("leader") == status["header"]["member_id"]

    def kill_leader(self, member: int) -> None:
        if self.is_leader():
            self.kill_etcd(member)

    def pause_leader(self, member: int) -> None:
        if self.is_leader():
            self.pause_etcd(member)

    def pause_etcd(self, member: int) -> None:
        self.send_signal(f"etcd-{member}", signal.SIGSTOP)

    def resume_etcd(self, member: int) -> None:
        self.send_signal(f"etcd-{member}", signal.SIGCONT)


class ObserverHost(StoreHost):
    """Reads the ring from etcd itself, runs the purges, and has the second ring's store."""

    def start(self) -> None:
        self.ring: Record = {}
        self.addresses = get_etcd_addresses(self.plan)
        server = ["-m", "http.server", self.plan["base_port"] + 30, "--bind", self.plan["listen_address"]]
        self.start_process(
            "snapshot-server", sys.executable, *server, "--directory", self.data_directory / "public"
        )
        self.start_periodic(0.05, self.poll_ring)
        self.start_thread(self.start_purges)

    def read_keys(self, prefix: str, **options: Any) -> Record:
        key, range_end = (base64.b64encode(text.encode()).decode() for text in (prefix, prefix[:-1] + "0"))
        return request_etcd(self.addresses[0], "kv/range", key=key, range_end=range_end, **options)

    def poll_ring(self) -> None:
        ring: Record = {"generation": None, "members": {}, "lost": []}
        try:
            reply = self.read_keys("/kvfence/default/v3/rings/")
            for item in reply.get("kvs", []):
                ring["generation"] = base64.b64decode(item["value"])[1:17].hex()
                prefix = f"/kvfence/default/v3/{ring['generation']}/ring/"
                keys = self.read_keys(prefix, keys_only=True, revision=reply["header"]["revision"])
                for entry in keys.get("kvs", []):
                    group, _, name = (
                        base64.b64decode(entry["key"]).decode().removeprefix(prefix).partition("/")
                    )
                    if group == "members":
                        ring["members"][name] = int(entry["create_revision"])
                    elif group == "lost":
                        ring["lost"].append(name)
        except OSError:
            self.addresses.append(self.addresses.pop(0))
            return
        if ring != self.ring:
            self.ring = ring
            self.append_record("ring", **ring)

    def start_purges(self) -> None:
        sleep_until(self.plan["start"] + 15)
        self.end_purge_wait(0)
        for tenant, version, interval in planning.PURGES:
            self.start_periodic(interval, self.run_purge, tenant, version)

    def end_purge_wait(self, _: int) -> None:
        """Ends the wait of 5 minutes after the first start or a restore, while no node is cut off."""
        self.run_purge("tenant-purged", None, "--old-nodes-stopped")

    def run_purge(self, tenant: str, version: str | None, *flags: str) -> None:
        seeds = ",".join(get_node_address(self.plan, node) for node in range(4))
        command = [self.directory / "kvfence", "purge", "--seeds", seeds, "--tenant", tenant, *flags]
        command += ["--model-version", version] if version else []
        environment, start = {"KVFENCE_TOKEN": self.plan["tokens"]["admin"]["token"]}, time.time()
        try:
            timeout = self.plan["end"] - start
            result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return
        outcome = {"exit_code": result.returncode, "output": (result.stdout + result.stderr)[-600:]}
        self.append_record("purge", tenant=tenant, version=version, start=start, **outcome)

    def save_snapshot(self, _: int) -> None:
        (self.data_directory / "public").mkdir(exist_ok=True)
        command = ["etcdctl", "--endpoints", self.addresses[0], "snapshot", "save"]
        subprocess.run([*command, self.data_directory / "public/snapshot"], check=True, timeout=10)

    def save_missing_snapshot(self, _: int) -> None:
        if not (self.data_directory / "public/snapshot").exists():
            self.save_snapshot(0)

    def start_second_store(self, _: int, source: str) -> None:
        host, port = self.plan["observer_host"], self.plan["base_port"]
        self.start_member(3, f"{host}:{port + 3}", {3: f"{host}:{port + 13}"}, source)

    def kill_second_store(self, _: int) -> None:
        self.end_process("etcd-3", signal.SIGKILL)


class NodeHost(Host):
    def owns_target(self, target: int) -> bool:
        return target % len(self.plan["node_hosts"]) == self.index

    def start(self) -> None:
        self.write_configuration([])
        for node in range(self.index, self.plan["node_count"], len(self.plan["node_hosts"])):
            self.start_node(node)
        self.start_periodic(10, self.record_metrics)
        self.start_periodic(100, self.scan_disks)

    def write_configuration(self, revoked_ids: list[str]) -> None:
        text = f"format = 2\nrevoked_tokens = {json.dumps(revoked_ids)}\n"
        text += f'[tenant_max_age]\ntenant-aging = "{planning.MAX_AGE_SECONDS}s"\n[end]\n'
        (self.data_directory / "node.toml").write_text(text)

    def revoke_token(self, _: int) -> None:
        self.write_configuration([self.plan["tokens"]["revoked"]["id"]])
        self.append_record("revocation")

    def start_node(self, node: int, uses_second_store: bool = False) -> None:
        plan = self.plan
        stores = [f"{plan['observer_host']}:{plan['base_port'] + 3}"] if uses_second_store else None
        flags = {
            "name": f"cache-{node}",
            "config": self.data_directory / "node.toml",
            "secret-file": self.directory / "secret",
            "membership": "etcd://" + ",".join(stores or get_etcd_addresses(plan)),
            "listen": f"{plan['listen_address']}:{plan['base_port'] + 100 + node}",
            "advertise": get_node_address(plan, node),
            "admin-listen": f"127.0.0.1:{plan['base_port'] + 200 + node}",
            "memory": f"{planning.NODE_MEMORY_MIB}MiB",
            "disk": f"{self.data_directory}/disk-{node}:{plan['disk_size']}",
            "disk-write-limit": "100MB/s",
            "disk-index-memory": f"{planning.INDEX_MEMORY_MIB}MiB",
            "outage-limit": f"{planning.OUTAGE_LIMIT_SECONDS}s",
        }
        arguments = [f"--{name}={value}" for name, value in flags.items()]
        self.start_process(f"cache-{node}", self.directory / "kvfence", "node", *arguments)

    def pause_node(self, node: int) -> None:
        self.send_signal(f"cache-{node}", signal.SIGSTOP)

    def resume_node(self, node: int) -> None:
        self.send_signal(f"cache-{node}", signal.SIGCONT)

    def kill_node(self, node: int) -> None:
        self.end_process(f"cache-{node}", signal.SIGKILL)

    def stop_node(self, node: int) -> None:
        self.end_process(f"cache-{node}", signal.SIGTERM)

    def restart_node(self, node: int, option: str = "") -> None:
        self.stop_node(node)
        if option.endswith("_disk"):
            getattr(self, option)(node)
        self.start_node(node, option == "use_second_store")

    def save_disk(self, node: int) -> None:
        for path in self.data_directory.glob(f"disk-{node}*"):
            if path.stem == f"disk-{node}":
                shutil.copy(path, path.with_name(f"saved-{path.name}"))

    def revert_disk(self, node: int) -> None:
        for saved in self.data_directory.glob(f"saved-disk-{node}*"):
            path = saved.with_name(saved.name.removeprefix("saved-"))
            path.touch(0o600)
            with saved.open("rb") as source, path.open("r+b") as destination:
                shutil.copyfileobj(source, destination)
                destination.truncate()
            saved.unlink()

    def flip_disk_bits(self, node: int) -> None:
        flip_bits(self.data_directory / f"disk-{node}", 3000)

    def fill_file_system(self, _: int) -> None:
        free_bytes = shutil.disk_usage(self.data_directory).free
        if free_bytes > 10 << 30 or self.data_directory.stat().st_dev == self.record_directory.stat().st_dev:
            raise ValueError("data_directory must be on a file system of its own with at most 10 GiB free")
        with (self.data_directory / "filler").open("wb") as file:
            size, increment = 0, 1 << 30
            while increment >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), size, increment)
                    size += increment
                except OSError:
                    increment //= 2

    def free_file_system(self, _: int) -> None:
        (self.data_directory / "filler").unlink()

    def record_metrics(self) -> None:
        pattern = r"^kvfence_((?:replicated|get|moved)_blocks_total\S*|disk_\S+_total\S*) ([1-9]\S*)$"
        for name, process in list(self.processes.items()):
            url = f"http://127.0.0.1:{self.plan['base_port'] + 200 + int(name.split('-')[1])}/metrics"
            try:
                text = urllib.request.urlopen(url, timeout=1).read().decode()
            except OSError:
                continue
            self.append_record(
                "metrics", process=name, pid=process.pid, values=re.findall(pattern, text, re.M)
            )

    def scan_disks(self) -> None:
        for path in self.data_directory.glob("disk-*"):
            has_plaintext, written_mib = False, 0
            try:
                with path.open("rb") as file:
                    while data := file.read(1 << 20):
                        has_plaintext |= find_plaintext(data)
                        written_mib += any(data[:4096])
                        time.sleep(0.02)
            except FileNotFoundError:
                continue
            self.append_record(
                "disk_scan", file=path.name, has_plaintext=has_plaintext, written_mib=written_mib
            )


class ClientHost(Host):
    """Every second host has a host cache. Host 0 also runs the crashing and the stray client."""

    def owns_target(self, target: int) -> bool:
        return target * len(self.plan["client_hosts"]) // self.plan["process_count"] == self.index

    def start(self) -> None:
        self.launch_count = 0
        # The recorder's freed buffers then leave its resident memory, so that the samples show the client's.
        os.environ["MALLOC_MMAP_THRESHOLD_"] = str(256 << 10)
        self.cache_directory = Path(f"/dev/shm/independent-check-{self.plan['start']}-{self.index}")
        sleep_until(self.plan["start"] - 5)
        for process in range(self.plan["process_count"]):
            if self.owns_target(process):
                self.start_client(process)
        self.start_periodic(15, self.scan_host_cache)

    def run(self, records_stalls: bool) -> None:
        try:
            super().run(records_stalls)
        finally:
            shutil.rmtree(self.cache_directory, ignore_errors=True)

    def start_client(self, process: int, variant: str = "engine", seeds: list[int] | None = None) -> None:
        self.launch_count += 1
        name, writer = f"{variant}-{process}", self.index * 1000 + self.launch_count
        clients, workloads = planning.create_workloads(self.plan, process, variant)
        seeds = seeds or random.sample(range(self.plan["node_count"]), 4)
        configuration = {
            "seeds": [get_node_address(self.plan, node) for node in seeds],
            "output": str(self.record_directory / f"calls.{self.name}.{name}.{writer}.jsonl"),
            "first_attempt": writer * 10**8,
            "host_cache_bytes": 0 if self.index % 2 else planning.HOST_CACHE_BYTES,
            "host_cache_directory": str(self.cache_directory),
            "identities": list(planning.IDENTITIES.values()),
            "clients": [(token, self.plan["tokens"][token]["token"], timeout) for token, timeout in clients],
            "workloads": workloads,
        }
        path = self.data_directory / f"{writer}.json"
        path.write_text(json.dumps(configuration))
        self.start_process(name, self.directory / "independent-recorder", path)

    def start_crashing_client(self, process: int) -> None:
        previous = self.processes.get(f"crashing-{process}")
        if previous is None or previous.poll() is not None:
            self.start_client(process, "crashing")

    def kill_crashing_client(self, process: int) -> None:
        self.end_process(f"crashing-{process}", signal.SIGKILL)

    def start_stray_client(self, process: int, seeds: list[int]) -> None:
        self.start_client(process, "stray", seeds)

    def kill_stray_client(self, process: int) -> None:
        self.end_process(f"stray-{process}", signal.SIGKILL)

    def pause_client(self, process: int) -> None:
        self.send_signal(f"engine-{process}", signal.SIGSTOP)

    def resume_client(self, process: int) -> None:
        self.send_signal(f"engine-{process}", signal.SIGCONT)

    def kill_client(self, process: int) -> None:
        self.end_process(f"engine-{process}", signal.SIGKILL)

    def list_cache_files(self) -> list[Path]:
        return [path for path in self.cache_directory.rglob("*") if path.is_file() and path.stat().st_blocks]

    def damage_host_cache(self, _: int) -> None:
        for path in self.list_cache_files():
            flip_bits(path, 1000)

    def scan_host_cache(self) -> None:
        """Records the oldest attempt of each identity whose header occurs in the files."""
        start, oldest, byte_count, has_plaintext = time.time(), {}, 0, False
        try:
            for path in self.list_cache_files():
                byte_count += path.stat().st_blocks * 512
                with path.open("rb") as file:
                    while data := file.read(4 << 20):
                        has_plaintext = has_plaintext or find_plaintext(data)
                        for header in re.findall(rb"BLOCKHD(.{17})", data, re.S):
                            identity, attempt, start_ms = struct.unpack("<BQQ", header)
                            oldest[identity] = min(
                                oldest.get(identity, (start_ms, attempt)), (start_ms, attempt)
                            )
                        time.sleep(0.01)
        except FileNotFoundError:
            return
        attempts = [(identity, *item) for identity, item in oldest.items()]
        self.append_record(
            "cache_scan", start=start, attempts=attempts, bytes=byte_count, has_plaintext=has_plaintext
        )


def main() -> None:
    roles = {"etcd": EtcdHost, "observer": ObserverHost, "node": NodeHost, "client": ClientHost}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has the programs and plan.json")
    parser.add_argument("role", choices=roles)
    parser.add_argument("index", type=int, help="this host's index among those of its role")
    parser.add_argument("--record-directory", type=Path, required=True)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--record-stalls", action="store_true", help="needs CAP_SYS_NICE")
    arguments = parser.parse_args()
    name = f"{arguments.role}-{arguments.index}"
    directories = [arguments.directory.resolve(), arguments.record_directory, arguments.data_directory / name]
    for directory in directories:
        directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    roles[arguments.role](name, arguments.index, *directories).run(arguments.record_stalls)


if __name__ == "__main__":
    main()
