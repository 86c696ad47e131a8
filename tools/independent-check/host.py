"""What every host of a run does: it runs processes and the plan's steps, and records events and samples."""

import json
import multiprocessing
import os
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from plan import Record


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.time()))


class Host:
    """A subclass has one method for each action of `faults.py` that it carries out."""

    def __init__(
        self, name: str, index: int, directory: Path, record_directory: Path, data_directory: Path
    ) -> None:
        self.name, self.index, self.directory = name, index, directory
        self.record_directory, self.data_directory = record_directory, data_directory
        self.plan = json.loads((directory / "plan.json").read_text())
        self.output = (record_directory / f"host-{name}.jsonl").open("ab", buffering=0)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self) -> None:
        raise NotImplementedError

    def owns_target(self, target: int) -> bool:
        return target == self.index

    def append_record(self, kind: str, **fields: Any) -> None:
        record = {"kind": kind, "host": self.name, "time": time.time()} | fields
        self.output.write(json.dumps(record).encode() + b"\n")

    def start_process(self, name: str, *command: Any) -> None:
        with (self.record_directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
        self.append_record("started", process=name)

    def send_signal(self, name: str, number: int) -> None:
        before = time.time()
        self.processes[name].send_signal(number)
        self.append_record("signal", process=name, signal=int(number), before=before)

    def end_process(self, name: str, number: int) -> None:
        process = self.processes.pop(name)
        process.send_signal(number)
        self.append_record("signal", process=name, signal=int(number))
        self.append_record("ended", process=name, signal=int(number), exit_code=process.wait(120))

    def start_thread(self, function: Callable[..., None], *arguments: Any) -> None:
        def run_function() -> None:
            try:
                function(*arguments)
            except Exception:
                self.append_record("harness_error", error=traceback.format_exc())

        threading.Thread(target=run_function, daemon=True).start()

    def start_periodic(self, interval: float, function: Callable[..., None], *arguments: Any) -> None:
        def repeat_function() -> None:
            while time.time() < self.plan["end"]:
                function(*arguments)
                time.sleep(interval)

        self.start_thread(repeat_function)

    def sample_processes(self) -> None:
        for name, process in list(self.processes.items()):
            if process.poll() is not None:
                if not name.startswith("crashing") and self.processes.get(name) is process:
                    self.append_record("unexpected_exit", process=name, exit_code=process.returncode)
                    del self.processes[name]
                continue
            try:
                pages = Path(f"/proc/{process.pid}/statm").read_text().split()
                descriptor_count = len(os.listdir(f"/proc/{process.pid}/fd"))
            except OSError:
                continue
            resident_mib = int(pages[1]) * os.sysconf("SC_PAGE_SIZE") >> 20
            sample = {"pid": process.pid, "resident_mib": resident_mib, "descriptor_count": descriptor_count}
            self.append_record("sample", process=name, **sample)
        self.append_record("cpu", ticks=list(map(int, Path("/proc/stat").read_text().split()[1:9])))

    def record_stalls(self, core: int) -> None:
        """Records when the hypervisor or the kernel kept a real-time process on `core` from running."""
        os.sched_setaffinity(0, [core])
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        while (start := time.time()) < self.plan["end"] + 5:
            time.sleep(0.005)
            if time.time() - start > 0.015:
                self.append_record("stall", core=core, start=start + 0.005)

    def run_step(self, step: list[Any]) -> None:
        sleep_until(step[0])
        getattr(self, step[1])(*step[2:])
        self.append_record("step", step=step)

    def run(self, records_stalls: bool) -> None:
        for core in os.sched_getaffinity(0) if records_stalls else []:
            multiprocessing.get_context("fork").Process(
                target=self.record_stalls, args=[core], daemon=True
            ).start()
        try:
            self.start()
            self.start_periodic(1, self.sample_processes)
            for fault in self.plan["faults"]:
                for step in fault["steps"]:
                    if hasattr(self, step[1]) and self.owns_target(step[2]):
                        self.start_thread(self.run_step, step)
            sleep_until(self.plan["end"] + 3)
        finally:
            for process in list(self.processes.values()):
                process.kill()


def get_etcd_addresses(plan: Record, port_offset: int = 0) -> list[str]:
    return [
        f"{host}:{plan['base_port'] + port_offset + index}" for index, host in enumerate(plan["etcd_hosts"])
    ]
