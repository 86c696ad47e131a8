"""Suspends asyncio tasks on handles. All tasks of an event loop share one completion queue."""

import asyncio
import os
from weakref import WeakValueDictionary

from kvfence._native import CompletionQueue, Handle

# In a forked child, an inherited loop watches the parent's eventfd. Its epoll instance is shared, so adding
# the child's eventfd would wake the parent. The child polls instead, with a timer that it inherits.
_PARENT_POLL_INTERVAL_SECONDS = 0.1
_CHILD_POLL_INTERVAL_SECONDS = 0.001


class _Dispatcher:
    """Resolves the futures of ended calls."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._queue = CompletionQueue()
        self._futures: dict[Handle, list[asyncio.Future[None]]] = {}
        self.is_inherited = False
        self._has_timer = False
        loop.add_reader(self._queue.fileno(), self._resolve_futures)

    def create_future(self, handle: Handle) -> asyncio.Future[None]:
        future = self._loop.create_future()
        self._futures.setdefault(handle, []).append(future)
        self._queue.add(handle)
        self._start_timer()
        return future

    def _start_timer(self) -> None:
        if self._futures and not self._has_timer:
            interval = _CHILD_POLL_INTERVAL_SECONDS if self.is_inherited else _PARENT_POLL_INTERVAL_SECONDS
            self._loop.call_later(interval, self._poll_queue)
            self._has_timer = True

    def _poll_queue(self) -> None:
        self._has_timer = False
        self._resolve_futures()
        self._start_timer()

    def _resolve_futures(self) -> None:
        for handle in self._queue.drain():
            for future in self._futures.pop(handle, ()):
                if not future.cancelled():
                    future.set_result(None)


# Keyed by `id(loop)`. The loop's reader keeps its dispatcher alive, and the dispatcher keeps the id in use.
_dispatchers: WeakValueDictionary[int, _Dispatcher] = WeakValueDictionary()


def _mark_inherited_dispatchers() -> None:
    for dispatcher in _dispatchers.values():
        dispatcher.is_inherited = True


os.register_at_fork(after_in_child=_mark_inherited_dispatchers)


def suspend_task(handle: Handle) -> object:
    """Return the object to yield to the running task so that it resumes when `handle` has ended."""
    loop = asyncio.get_running_loop()
    dispatcher = _dispatchers.get(id(loop))
    if dispatcher is None:
        dispatcher = _dispatchers[id(loop)] = _Dispatcher(loop)
    return next(dispatcher.create_future(handle).__await__())
