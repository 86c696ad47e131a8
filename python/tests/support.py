"""Prompts, child processes and a proxy that holds a transfer at a chosen byte."""

import contextlib
import functools
import json
import math
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import kvfence
from kvfence import standin
from kvfence.testing import find_executable

BLOCK_BYTES = 64 << 10
# For calls that are expected to succeed or to be cancelled first.
LONG_TIMEOUT = 30.0
DEADLINE_ALLOWANCE = 0.05
# The request id, message length and payload length of a frame.
FRAME_HEADER = struct.Struct("<8xQII8x")


def create_prompt(
    identity: kvfence.Identity, block_count: int, segment_id: int = 1
) -> tuple[kvfence.KeyChain, bytes]:
    """Return the keys and the stand-in state of a prompt."""
    tokens = standin.generate_tokens(segment_id, block_count * identity.block_tokens)
    return identity.derive_keys(tokens), standin.compute_state(identity, tokens)


def store_prompt(
    client: kvfence.Client, identity: kvfence.Identity, block_count: int, segment_id: int = 1
) -> tuple[kvfence.KeyChain, bytes]:
    keys, state = create_prompt(identity, block_count, segment_id)
    assert client.store(keys, state, LONG_TIMEOUT).statuses == ["committed"] * block_count
    return keys, state


def is_restored(client: kvfence.Client, keys: kvfence.KeyChain, state: bytes) -> bool:
    buffer = bytearray(len(state))
    return client.restore(keys, buffer, LONG_TIMEOUT).prefix_blocks == len(keys) and buffer == state


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + LONG_TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"condition still false after {LONG_TIMEOUT} s"
        time.sleep(0.002)


def pause_process(pid: int) -> None:
    """Send SIGSTOP to `pid` and wait until all its threads have stopped. Until then, they answer requests."""

    def is_stopped(task_directory: Path) -> bool:
        try:
            return (task_directory / "stat").read_text().rpartition(") ")[2].startswith("T")
        except (FileNotFoundError, ProcessLookupError):
            return True

    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(map(is_stopped, Path(f"/proc/{pid}/task").iterdir())))


def run_python(source: str, *arguments: str, **environment: str) -> subprocess.CompletedProcess[str]:
    """Run `source` in a new interpreter."""
    command = ["env", *(f"{name}={value}" for name, value in environment.items())]
    command += [sys.executable, "-c", source, *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=LONG_TIMEOUT, check=False)


class ByteLimiter:
    """Limits the bytes that pass in one direction, over all connections."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._remaining_bytes = math.inf
        self._held_count = 0

    def close_after(self, byte_count: int) -> None:
        with self._condition:
            self._remaining_bytes = byte_count

    def open(self) -> None:
        with self._condition:
            self._remaining_bytes = math.inf
            self._condition.notify_all()

    def is_holding(self) -> bool:
        return self._held_count > 0

    def forward(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                with self._condition:
                    self._held_count += 1 if (is_held := self._remaining_bytes < len(data)) else 0
                    self._condition.wait_for(lambda: self._remaining_bytes >= len(data))
                    self._held_count -= is_held
                    self._remaining_bytes -= len(data)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)


def _forward_frames(source: socket.socket, target: socket.socket, before_send: Callable[[int], None]) -> None:
    """Forward whole frames, and call `before_send` with the request id of each."""
    with contextlib.suppress(OSError), source.makefile("rb") as stream:
        while len(header := stream.read(FRAME_HEADER.size)) == FRAME_HEADER.size:
            request_id, message_length, payload_length = FRAME_HEADER.unpack(header)
            frame = header + stream.read(message_length + payload_length)
            before_send(request_id)
            target.sendall(frame)


def _create_serial_forwarders() -> list[Callable[[socket.socket, socket.socket], None]]:
    """Return the functions for the two directions of a connection that has at most one pending request."""
    has_response = threading.Event()

    def wait_for_response(request_id: int) -> None:
        if request_id != 0:
            has_response.wait(LONG_TIMEOUT)
            has_response.clear()

    callbacks = wait_for_response, lambda _: has_response.set()
    return [functools.partial(_forward_frames, before_send=callback) for callback in callbacks]


@dataclass(frozen=True)
class ProxiedNode:
    """A one-node cluster that clients reach only through a proxy."""

    seeds: list[str]
    requests: ByteLimiter
    responses: ByteLimiter

    def create_client(self, **options: Any) -> kvfence.Client:
        """Return a client that waits for held bytes, and consumes them before a later call can end."""
        return kvfence.Client(
            self.seeds,
            default_timeout=LONG_TIMEOUT,
            stall_timeout=LONG_TIMEOUT,
            connections_per_node=1,
            host_cache_bytes=0,
            **options,
        )


@contextlib.contextmanager
def _start_process(*arguments: str) -> Iterator[str]:
    """Run a `kvfence` server command and yield the address that it prints."""
    command = [find_executable(), *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            yield json.loads(process.stdout.readline())["address"]
        finally:
            process.kill()


@contextlib.contextmanager
def start_proxied_node(is_serial: bool = False) -> Iterator[ProxiedNode]:
    """With `is_serial`, the proxy limits each connection to one pending request instead of limiting bytes."""
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        node = ProxiedNode([f"127.0.0.1:{listener.getsockname()[1]}"], ByteLimiter(), ByteLimiter())
        coordinator_address = stack.enter_context(
            _start_process("coordinator", "--new-cluster", "--listen", "127.0.0.1:0")
        )
        # A socket that is bound but not listening reserves the port, and the node can still bind it.
        reservation = stack.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        node_port = reservation.getsockname()[1]
        stack.enter_context(
            _start_process(
                *("node", "--name", "proxied", "--memory", "256MiB", "--advertise", node.seeds[0]),
                *("--membership", f"embedded://{coordinator_address}"),
                *("--listen", f"127.0.0.1:{node_port}", "--admin-listen", "127.0.0.1:0"),
            )
        )

        def accept_connections() -> None:
            with contextlib.suppress(OSError):
                while True:
                    near = stack.enter_context(listener.accept()[0])
                    far = stack.enter_context(socket.create_connection(("127.0.0.1", node_port)))
                    forwarders = [node.requests.forward, node.responses.forward]
                    if is_serial:
                        forwarders = _create_serial_forwarders()
                    for forward, source, target in zip(forwarders, (near, far), (far, near), strict=True):
                        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                        threading.Thread(target=forward, args=(source, target), daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        stack.callback(listener.shutdown, socket.SHUT_RDWR)
        stack.callback(node.requests.open)
        stack.callback(node.responses.open)
        yield node
