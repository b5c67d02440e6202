"""An event loop with real sockets and threads, whose clock moves only when nothing else can.

While this process computes, waits for its disk or is kept off the CPU, the clock stands still. Once all its
threads and children are asleep, the clock jumps to the loop's next timer. So a busy machine can't make a
timeout run out, and a wait of a minute costs nothing. While such a loop is open in the main thread, the
`time` module shows its clock, and other threads' loops and sleeps go by it too.

It can't see the timers of other processes or the kernel, nor a timeout on a lock or a blocking socket.
"""

import asyncio
import math
import os
import re
import selectors
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")
READ_S = 1e-6  # what a read of the clock takes, so that no two are equal, and a busy wait ends
LOOK_S = 0.0005  # in real time, between looks at threads that are at work

_REAL = {name: getattr(time, name) for name in ("time", "time_ns", "monotonic", "clock_gettime", "sleep")}
_UPTIMES = time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME


class _Clock:
    """Stands in for the functions of `time`. They show the real time unless it has been stopped."""

    def __init__(self) -> None:
        self.elapsed_s, self._lock = 0.0, threading.RLock()
        self.offset_s = 0.0  # of `time`, and no other function; see time_of_day.py
        self._stopped_at: dict[int, float] = {}
        self._alarms: dict[int, tuple[float, Callable[[], None]]] = {}  # by thread: when, and how to wake it

    def stop(self) -> None:
        self.elapsed_s = 0.0
        self._stopped_at = {
            clock: _REAL["clock_gettime"](clock) for clock in (time.CLOCK_REALTIME, *_UPTIMES)
        }

    def release(self) -> None:
        self._stopped_at, self._alarms, self._lock = {}, {}, threading.RLock()

    @property
    def is_stopped(self) -> bool:
        return bool(self._stopped_at)

    @property
    def has_alarms(self) -> bool:
        return bool(self._alarms)

    def clock_gettime(self, clock: int) -> float:
        start_s = self._stopped_at.get(clock)
        return _REAL["clock_gettime"](clock) if start_s is None else start_s + self._advance(by_s=READ_S)

    def monotonic(self) -> float:
        return self.clock_gettime(time.CLOCK_MONOTONIC)

    def time(self) -> float:
        return self.clock_gettime(time.CLOCK_REALTIME) + self.offset_s

    def time_ns(self) -> int:
        return round(self.clock_gettime(time.CLOCK_REALTIME) * 1e9) if self.is_stopped else _REAL["time_ns"]()

    def sleep(self, seconds: float) -> None:
        if not self.is_stopped:
            _REAL["sleep"](seconds)
        elif _is_main_thread():
            self._advance(by_s=seconds)
        else:
            woken = threading.Event()
            self.wait(seconds, woken.wait, woken.set)

    def wait(self, seconds: float, block: Callable[[float], T], wake: Callable[[], None]) -> T:
        """For another thread. The main thread may be waiting for it, so real time ends the wait too."""
        thread, due_s = threading.get_ident(), self.elapsed_s + seconds
        self._alarms[thread], stopped_at = (due_s, wake), self._stopped_at
        try:
            if not (result := block(seconds)) and self._stopped_at is stopped_at:
                self._advance(to_s=due_s)
            return result
        finally:
            self._alarms.pop(thread, None)

    def jump(self, seconds: float) -> None:
        """Move on by so much, or to another thread's alarm if that comes first."""
        alarms = list(self._alarms.values())
        if (to_s := min([self.elapsed_s + seconds, *(due_s for due_s, _ in alarms)])) < math.inf:
            self._advance(to_s=to_s)
        for due_s, wake in alarms:
            if due_s <= self.elapsed_s:
                wake()

    def _advance(self, by_s: float = 0.0, to_s: float = 0.0) -> float:
        with self._lock:
            self.elapsed_s = max(self.elapsed_s + by_s, to_s)
            return self.elapsed_s


CLOCK = _Clock()


def install_clock() -> None:
    """Call it once, before the code under test is imported."""
    for name in _REAL:
        setattr(time, name, getattr(CLOCK, name))
    os.register_at_fork(after_in_child=CLOCK.release)


class JumpingSocketLoop(asyncio.SelectorEventLoop):
    """The first that the main thread opens stops the clock, until it is closed."""

    def __init__(self) -> None:
        super().__init__(_JumpingSelector(self._write_to_self))
        self._owns_clock = _is_main_thread() and not CLOCK.is_stopped
        if self._owns_clock:
            CLOCK.stop()

    def close(self) -> None:
        super().close()
        if self._owns_clock:
            self._owns_clock = False
            CLOCK.release()


class _JumpingSelector(selectors.EpollSelector):
    def __init__(self, wake: Callable[[], None]) -> None:
        super().__init__()
        self._wake = wake

    def select(self, timeout: float | None = None) -> list:
        poll = super().select
        if not CLOCK.is_stopped:
            return poll(timeout)
        if not _is_main_thread():
            return CLOCK.wait(timeout, poll, self._wake) if timeout else poll(timeout)
        while not (ready := poll(0)) and timeout != 0:
            # One thread may wake another and fall asleep between two looks, so both must show the same.
            if (asleep := _sleeping_threads()) is not None and asleep == _sleeping_threads():
                if ready := poll(0):
                    break
                if timeout is not None or CLOCK.has_alarms:
                    CLOCK.jump(math.inf if timeout is None else timeout)
                    break
            poll(LOOK_S)
        return ready


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


def _sleeping_threads() -> list[bytes] | None:
    """How often each other thread, here and in children, has left the CPU; or None if one is at work."""
    found, processes, own = [], [str(os.getpid())], str(threading.get_native_id())
    try:
        for process in processes:
            for thread in Path("/proc", process, "task").iterdir():
                processes += (thread / "children").read_text().split()
                if thread.name != own:
                    status = (thread / "status").read_bytes()
                    if not re.search(rb"State:\t[SZ]", status):
                        return None
                    found.append(status[status.index(b"voluntary_ctxt_switches") :])
    except (FileNotFoundError, ProcessLookupError):  # It has just ended.
        return None
    return found
