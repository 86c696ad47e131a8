"""Three etcd members on loopback, for the measurement scripts."""

import subprocess
import tempfile
from contextlib import ExitStack

MEMBER_COUNT = 3


class EtcdCluster:
    """The members use ten ports from `base_port`. `stack` ends every process of `start_process`."""

    def __init__(self, stack: ExitStack, base_port: int, parent_directory: str | None = None) -> None:
        self.stack, self.base_port = stack, base_port
        self.directory = stack.enter_context(tempfile.TemporaryDirectory(dir=parent_directory))
        self.members = [self.start_member(index) for index in range(MEMBER_COUNT)]
        self.url = "etcd://" + ",".join(map(self.format_address, range(MEMBER_COUNT)))

    def format_address(self, offset: int) -> str:
        return f"127.0.0.1:{self.base_port + offset}"

    def start_process(self, command: list[str], stdout: int = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, stdout=stdout, stderr=subprocess.DEVNULL)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start_member(self, index: int) -> subprocess.Popen[bytes]:
        peers = ",".join(f"{peer}=http://{self.format_address(5 + peer)}" for peer in range(MEMBER_COUNT))
        client_url, peer_url = (f"http://{self.format_address(offset + index)}" for offset in (0, 5))
        command = ["etcd", f"--name={index}", f"--data-dir={self.directory}/{index}"]
        command += [f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"]
        command += [f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
        return self.start_process([*command, f"--initial-cluster={peers}"])
