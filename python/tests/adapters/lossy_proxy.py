"""A TCP proxy that can discard the bytes in flight and then close its connections."""

import socket
import threading
from contextlib import suppress


class LossyProxy:
    """Forwards connections from `port` to `target_port` on the loopback interface."""

    def __init__(self, target_port: int) -> None:
        self._target_port = target_port
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._connections: list[socket.socket] = []
        self.port = self._listener.getsockname()[1]
        self._discarding_connections: list[socket.socket] = []
        self.discarded_bytes = bytearray()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def start_discarding(self, *, only_answers: bool = False) -> None:
        """Discard all further bytes of the current connections."""
        self._discarding_connections = self._connections[1::2] if only_answers else list(self._connections)

    def close_connections(self) -> None:
        for connection in list(self._connections):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self.close_connections()

    def _accept_connections(self) -> None:
        with self._listener, suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                server = socket.create_connection(("127.0.0.1", self._target_port))
                self._connections += [client, server]
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=self._forward_bytes, args=pair, daemon=True).start()

    def _forward_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with source, suppress(OSError):
            while chunk := source.recv(1 << 16):
                if source in self._discarding_connections:
                    self.discarded_bytes.extend(chunk)
                else:
                    target.sendall(chunk)
