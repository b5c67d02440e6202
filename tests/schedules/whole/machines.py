"""Machines and their processes, all on one event loop whose time jumps.

A callback belongs to the process in whose context it was scheduled. A paused process's callbacks wait, and a
killed one's never run, so it gets no chance to tidy up.
"""

import asyncio
import contextvars
import heapq
import itertools
import random
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field

from tests.schedules.loop import JumpingLoop, Spinning

TIMER_LAG_S = 1e-5  # Every timer is this late, or a wait for a Unix time could be rounded away to nothing.
THREAD_S = 0.002  # that work in a thread takes
MAX_TURNS_PER_S = 50_000


@dataclass(eq=False)
class Machine:
    name: str
    host: str
    uptime_ahead_s: float = 0.0  # of the loop's time
    clock_error_s: float = 0.0
    has_power: bool = True
    boots: int = 0
    processes: dict[str, "Process"] = field(default_factory=dict)  # the latest, by program


class Process:
    def __init__(self, machine: Machine, program: str, seed: str) -> None:
        self.machine, self.name = machine, f"{machine.name}/{program}"
        self.entropy = random.Random(f"{seed} {self.name}")
        self.is_dead, self.pauses = False, 0
        self.waiting: list[asyncio.Handle] = []
        self.task: asyncio.Task | None = None
        self.context = contextvars.Context()
        self.context.run(PROCESS.set, self)
        machine.processes[program] = self


PROCESS: contextvars.ContextVar[Process] = contextvars.ContextVar("process")


class _Task(asyncio.Task):
    """Sets of tasks are in an order that the seed decides, and not their addresses."""

    def __init__(self, number: int, work: Coroutine, **options: object) -> None:
        self._number = number
        super().__init__(work, **options)

    def __hash__(self) -> int:
        return self._number


class MachinesLoop(JumpingLoop):
    def __init__(self) -> None:
        super().__init__()
        self._timers: list[tuple[float, int, asyncio.TimerHandle]] = []
        self._numbers, self._second = itertools.count(), 0
        self._dead: list[Process] = []
        self.outside = contextvars.Context()  # of no process, so its callbacks always run
        self._kept: set[asyncio.Task] = set()  # or a dead process's would be collected, and so unwound
        self.set_task_factory(lambda loop, work, **more: _Task(next(self._numbers), work, loop=loop, **more))

    def kill(self, process: Process) -> None:
        process.is_dead = True
        self._dead.append(process)
        self._kept |= asyncio.all_tasks(self)

    def resume(self, process: Process) -> None:
        process.pauses -= 1
        self._ready.extend(process.waiting)
        process.waiting.clear()

    def wind_up(self) -> None:
        """Unwind every task. Kill all processes first."""
        for process in self._dead:
            process.is_dead, process.pauses = False, 1
            self.resume(process)
        while tasks := asyncio.all_tasks(self):
            for task in tasks:
                task.cancel()
            self.run_until_complete(asyncio.wait(tasks, timeout=1))
        self.run_until_complete(self.shutdown_asyncgens())
        self.close()

    def call_at(self, when, callback, *arguments, context=None) -> asyncio.TimerHandle:
        timer = asyncio.TimerHandle(when, callback, arguments, self, context)
        heapq.heappush(self._timers, (when + TIMER_LAG_S, next(self._numbers), timer))
        return timer

    def run_in_executor(self, executor: None, work: Callable, *arguments: object) -> asyncio.Future:
        async def in_thread() -> object:
            await asyncio.sleep(THREAD_S)
            return work(*arguments)

        return asyncio.shield(self.create_task(in_thread()))

    def _run_once(self) -> None:
        ready, timers = self._ready, self._timers
        if not ready and not self._stopping:
            self._now_s = max(self._now_s, timers[0][0])
        while timers and timers[0][0] <= self._now_s:
            ready.append(heapq.heappop(timers)[2])
        self._turns, self._second = (
            self._turns + 1 if int(self._now_s) == self._second else 0,
            int(self._now_s),
        )
        if self._turns == MAX_TURNS_PER_S:
            raise Spinning
        for _ in range(len(ready)):
            if (handle := ready.popleft())._cancelled:
                continue
            if (process := handle._context.get(PROCESS)) and (process.is_dead or process.pauses):
                process.waiting.append(handle)
            else:
                handle._run()
