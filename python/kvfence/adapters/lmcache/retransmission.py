"""Repeats an `lmcache_driven` transfer whose request or answer a closed connection has lost.

Only the server's answer proves that it no longer accesses the pages, and LMCache's client reconnects without
an error. The server runs each numbered transfer at most once, and gives every copy the same answer.
"""

import functools
import itertools
import secrets
import threading
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any

TRANSFER_OPTION = "lmcache.kvfence.transfer"
"""In the `request_configs` of a transfer: the ids of the server and the sender, the transfer's number,
and the sender's lowest number without an answer."""

MIN_SERVER_ID = 1 << 49
"""A server with a lower id has no `AnswerTable`, and would run each copy."""

_METHOD_NAMES = ("store", "retrieve")
# LMCache's answer for a transfer that it has not started.
_REFUSAL = (b"", False)
_MAX_SENDER_COUNT = 1 << 16


@dataclass
class _Request:
    send: Callable[[], Any]
    future: Any


class Retransmitter:
    """A worker's part. With each heartbeat of `client`, a `RequestClient`, it repeats the open transfers."""

    def __init__(self, client: Any, get_server_id: Callable[[], int | None]) -> None:
        self._get_server_id = get_server_id
        self._sender_id = secrets.token_hex(16)
        self._numbers = itertools.count()
        self._lock = threading.Lock()
        self._unanswered: dict[int, _Request] = {}
        for name in _METHOD_NAMES:
            setattr(client, name, functools.partial(self._send_transfer, getattr(client, name)))
        client.ping = functools.partial(self._send_ping, client.ping)

    def _send_transfer(self, method: Callable[..., Any], key: Any, *arguments: Any, **keywords: Any) -> Any:
        if (server_id := self._get_server_id() or 0) < MIN_SERVER_ID:
            return method(key, *arguments, **keywords)
        with self._lock:
            number = next(self._numbers)
            option = [server_id, self._sender_id, number, next(iter(self._unanswered), number)]
            key = replace(key, request_configs=(key.request_configs or {}) | {TRANSFER_OPTION: option})
            send = functools.partial(method, key, *arguments, **keywords)
            future = send()
            self._unanswered[number] = _Request(send, future)
        future.add_done_callback(lambda _: self._take_request(number))
        return future

    def _send_ping(self, send_ping: Callable[[int | None], Any], instance_id: int | None) -> Any:
        """`send_ping` raises unless the server answers, so no copies accumulate for a paused server."""
        future = send_ping(instance_id)
        with self._lock:
            requests = list(self._unanswered.items())
        for number, request in requests:
            request.send().add_done_callback(functools.partial(self._forward_answer, number))
        return future

    def _forward_answer(self, number: int, copy_future: Any) -> None:
        if copy_future.exception_ is None and (request := self._take_request(number)):
            request.future.set_result(copy_future.result_)

    def _take_request(self, number: int) -> _Request | None:
        with self._lock:
            return self._unanswered.pop(number, None)


@dataclass
class _Sender:
    # After a reconnection, another thread of the server handles the sender's requests.
    lock: threading.Lock = field(default_factory=threading.Lock)
    # The sender has the answers of all lower numbers, and may have reused their pages.
    lowest_number: int = 0
    # `None` if the handler has raised, which proves nothing about its copies.
    answers: dict[int, Any] = field(default_factory=dict)


class AnswerTable:
    """The server's part."""

    def __init__(self, server_id: int) -> None:
        self._server_id = server_id
        self._lock = threading.Lock()
        self._senders: OrderedDict[str, _Sender] = OrderedDict()

    def run_once(self, option: list[Any], run_transfer: Callable[[], Any]) -> Any:
        """Return the answer of the transfer whose `TRANSFER_OPTION` is `option`."""
        server_id, sender_id, number, lowest_number = option
        if server_id != self._server_id:
            return _REFUSAL
        with self._lock:
            sender = self._senders.setdefault(sender_id, _Sender())
            self._senders.move_to_end(sender_id)
            if len(self._senders) > _MAX_SENDER_COUNT:
                self._senders.popitem(last=False)
        with sender.lock:
            if lowest_number > sender.lowest_number:
                sender.lowest_number = lowest_number
                sender.answers = {key: each for key, each in sender.answers.items() if key >= lowest_number}
            if number < sender.lowest_number:
                return _REFUSAL
            if number not in sender.answers:
                sender.answers[number] = None
                sender.answers[number] = run_transfer()
            if (answer := sender.answers[number]) is None:
                raise RuntimeError(f"transfer {number} of this worker has raised an exception before")
            return answer


@functools.cache
def install_answer_table(server_id: int) -> None:
    """Call it after every other wrapper of the two handlers, which a copy must not run."""
    from lmcache.v1.multiprocess.modules.lmcache_driven_transfer import LMCacheDrivenTransferModule

    table = AnswerTable(server_id)
    for name in _METHOD_NAMES:
        handler = getattr(LMCacheDrivenTransferModule, name)
        setattr(LMCacheDrivenTransferModule, name, _wrap_handler(handler, table))


def _wrap_handler(handler: Callable[..., Any], table: AnswerTable) -> Callable[..., Any]:
    # LMCache registers a handler by its attributes and its signature.
    @functools.wraps(handler)
    def handle_transfer(module: object, key: Any, *arguments: Any, **keywords: Any) -> Any:
        run_transfer = functools.partial(handler, module, key, *arguments, **keywords)
        option = (key.request_configs or {}).get(TRANSFER_OPTION)
        return table.run_once(option, run_transfer) if option else run_transfer()

    return handle_transfer
