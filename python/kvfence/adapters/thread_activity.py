"""Detects whether another Python thread has run, because a change that it reverts leaves no other trace."""

import ctypes
import itertools
import sys
import threading
import time
import traceback
from types import FrameType

# By module and qualified name: the main functions of threads that run periodically and never use PyTorch.
_BACKGROUND_FUNCTIONS = {
    ("kvfence._logging", "_forward_events"),
    ("kvfence._multiprocess", "_run_export"),
    ("tqdm._monitor", "TMonitor.run"),
}
# Linux's CPUCLOCK_PERTHREAD_MASK | CPUCLOCK_SCHED.
_THREAD_CLOCK_TYPE = 6

# These functions belong to CPython's stable ABI.
_get_thread_ident = ctypes.PYFUNCTYPE(ctypes.c_ulong)(("PyThread_get_thread_ident", ctypes.pythonapi))
_get_interpreter = ctypes.PYFUNCTYPE(ctypes.c_void_p)(("PyInterpreterState_Get", ctypes.pythonapi))
_create_state = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_void_p)(("PyThreadState_New", ctypes.pythonapi))
_get_state_id = ctypes.PYFUNCTYPE(ctypes.c_uint64, ctypes.c_void_p)(("PyThreadState_GetID", ctypes.pythonapi))
_clear_state = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyThreadState_Clear", ctypes.pythonapi))
_delete_state = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyThreadState_Delete", ctypes.pythonapi))
# This one is public, but outside the stable ABI. It ignores the second argument, which `accumulate` passes.
_get_next_state = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_void_p, ctypes.c_void_p)(
    ("PyThreadState_Next", ctypes.pythonapi)
)


class ThreadActivity:
    """Observes the other Python threads from its creation on. Use it once, on the thread that created it."""

    def __init__(self) -> None:
        self._state_id, self._state_count = _probe_thread_states()
        self._cpu_times = _read_cpu_times()

    def list_active_threads(self, *, includes_short_lived: bool = True) -> list[str]:
        """Return the name of each other thread that may have run. A blocked thread has not.

        `includes_short_lived` covers threads that have both started and ended. The caller's own thread
        pool is among them, and one that another thread has started shows as that thread's activity.
        """
        before, after = self._cpu_times, _read_cpu_times()
        names = [key[1] for key in before | after if before.get(key) is None or before[key] != after.get(key)]
        expected_states = (self._state_id + 1, self._state_count)
        if includes_short_lived and not names and _probe_thread_states() != expected_states:
            names.append("a short-lived thread")
        return names


def _probe_thread_states() -> tuple[int, int]:
    """Return the id of a new thread state, and the number of older ones.

    A thread needs a state to run Python code, and CPython numbers them consecutively. So the id shows a
    thread that was created later. The count shows the end of one that existed, but had no frame yet.
    """
    state = _create_state(_get_interpreter())
    if not state:
        raise MemoryError("PyThreadState_New failed")
    state_id: int = _get_state_id(state)
    # A new state is the head of the list. No bytecode runs in this traversal, so no thread ends during it.
    states = itertools.accumulate(itertools.repeat(None), _get_next_state, initial=state)
    state_count = len(list(itertools.takewhile(bool, states))) - 1
    _clear_state(state)
    _delete_state(state)
    return state_id, state_count


def _read_cpu_times() -> dict[tuple[int, str], int | None]:
    """Return each other thread's CPU time by its identifier and name, or `None` if it is unknown."""
    threads = {thread.ident: thread for thread in threading.enumerate()}
    frames = sys._current_frames()
    # gevent and eventlet patch `threading.get_ident`.
    del frames[_get_thread_ident()]
    cpu_times: dict[tuple[int, str], int | None] = {}
    for ident, frame in frames.items():
        if _is_background_thread(frame):
            continue
        if (thread := threads.get(ident)) and thread.native_id:
            cpu_times[ident, thread.name] = _read_cpu_time(thread.native_id)
        else:
            cpu_times[ident, f"thread {ident:#x}"] = None
    return cpu_times


def _is_background_thread(frame: FrameType) -> bool:
    return any(
        (each.f_globals.get("__name__"), each.f_code.co_qualname) in _BACKGROUND_FUNCTIONS
        for each, _ in traceback.walk_stack(frame)
    )


def _read_cpu_time(native_id: int) -> int | None:
    # A sandbox such as gVisor counts CPU time in ticks, so a short run would not advance the clock.
    if time.thread_time_ns() == time.thread_time_ns():
        return None
    try:
        # `time.pthread_getcpuclockid` computes the same id, but can crash if the thread has ended.
        return time.clock_gettime_ns(~native_id << 3 | _THREAD_CLOCK_TYPE)
    except OSError:
        return None
