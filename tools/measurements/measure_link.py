"""Time single calls over a link with a set round trip, and compare them with raw TCP streams.

Needs root, iproute2 and iperf3. Client and node each run in a new network namespace. The link is a pair of
TUN devices with a relay process for each direction, so it needs no `netem`.
"""

import argparse
import collections
import fcntl
import json
import multiprocessing
import os
import secrets
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from local_cluster import BENCH, KVFENCE, read_json_line, start_process

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
MTU = 65000
LINK_NETWORK, CLIENT_ADDRESS, NODE_ADDRESS = "192.0.2.0/30", "192.0.2.1", "192.0.2.2"


def open_tunnel(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    return descriptor


def relay_packets(source: int, target: int, delay_seconds: float, bytes_per_second: float) -> None:
    """Forward each packet after its serialization time and `delay_seconds`. Polling keeps delays exact."""
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    link_free_at = 0.0
    while True:
        now = time.monotonic()
        try:
            packet = os.read(source, MTU)
            link_free_at = max(link_free_at, now) + len(packet) / bytes_per_second
            packets.append((link_free_at + delay_seconds, packet))
        except BlockingIOError:
            pass
        if packets and packets[0][0] <= now:
            os.write(target, packets.popleft()[1])


def measure_raw_stream(flags: list[str]) -> float:
    command = ["iperf3", "--json", "--time=1", "--omit=1", f"--client={NODE_ADDRESS}", *flags]
    bits_per_second: float = json.loads(subprocess.check_output(command))["end"]["sum_received"][
        "bits_per_second"
    ]
    return bits_per_second / 8e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("round_trip_ms", type=float)
    parser.add_argument("--gbit", type=float, default=25, help="rate of the link in each direction")
    parser.add_argument("--congestion", default="cubic", help="congestion control on both sides")
    parser.add_argument("--block-count", default="1,80", help="passed to `kvfence-bench micro`")
    parser.add_argument("--rounds", type=int, default=3, help="alternations of raw TCP and kvfence")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.in_namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])

    with ExitStack() as stack:
        holder = stack.enter_context(
            start_process(["unshare", "--net", "sh", "-c", "echo {}; exec sleep 600"])
        )
        read_json_line(holder)
        on_node = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        tunnels = [open_tunnel("client0"), open_tunnel("node0")]
        subprocess.run(["ip", "link", "set", "node0", "netns", str(holder.pid)], check=True)
        for prefix, device, address in [([], "client0", CLIENT_ADDRESS), (on_node, "node0", NODE_ADDRESS)]:
            commands = f"link set lo up\naddress add {address}/30 dev {device}\n"
            commands += f"link set {device} mtu {MTU} txqueuelen 10000 up\n"
            commands += f"route replace {LINK_NETWORK} dev {device} congctl {arguments.congestion}\n"
            subprocess.run([*prefix, "ip", "-batch", "-"], input=commands.encode(), check=True)
        for source, target in (tunnels, tunnels[::-1]):
            relay_arguments = (source, target, arguments.round_trip_ms / 2000, arguments.gbit * 1e9 / 8)
            multiprocessing.get_context("fork").Process(
                target=relay_packets, args=relay_arguments, daemon=True
            ).start()

        secret_path = Path(stack.enter_context(tempfile.TemporaryDirectory()), "secret")
        secret_path.write_text(secrets.token_hex(32))
        os.environ |= {"KVFENCE_SECRET_FILE": str(secret_path), "KVFENCE_LOG": "error"}
        os.environ["KVFENCE_TOKEN"] = subprocess.check_output(
            [KVFENCE, "token", "--all-tenants"], text=True
        ).strip()

        def start_on_node(*command: str) -> "subprocess.Popen[bytes]":
            return stack.enter_context(start_process([*on_node, *command]))

        start_on_node("iperf3", "--server", "--logfile=/dev/null")
        coordinator = read_json_line(start_on_node(KVFENCE, "coordinator", "--listen=127.0.0.1:0"))
        flags = ["--name=node", "--memory=3GiB", f"--membership=embedded://{coordinator['address']}"]
        node = read_json_line(start_on_node(KVFENCE, "node", f"--listen={NODE_ADDRESS}:0", *flags))
        flags = [
            f"--seeds={node['address']}",
            "--sweep=block-count",
            f"--block-count={arguments.block_count}",
        ]
        for _ in range(arguments.rounds):
            raw_rate = measure_raw_stream(["--reverse", "--parallel=8"])
            print(f"raw TCP from the node, 8 streams: {raw_rate:.2f} GB/s", flush=True)
            subprocess.run([BENCH, "micro", *flags, "--case-duration=1s"], check=True)


if __name__ == "__main__":
    main()
