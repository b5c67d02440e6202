"""The runner's end of its connections: which hosts, workers and nodes are there, and what they last said."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from lowmere.errors import UserError
from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.control_messages import Channel
from lowmere.lab.run.history import LARGE

log = logging.getLogger(__name__)

WATCH_S = 0.5  # between looks for a process that has ended by itself
_NO_ANSWER = control.Owned({})


class Assignments(Protocol):
    """What each process is told when it connects."""

    hosts: Sequence[Sequence[str]]  # the site ids of each farm host's farms

    def for_host(self, index: int) -> control.Assign:
        """The farms of one host."""

    def for_node(self, hello: control.NodeHello) -> control.StartNode | control.NodeRefusal:
        """The job of one node."""


@dataclass(eq=False)
class WorkerProcess:
    """A replica's worker, API or signer, as the runner last heard from it."""

    replica: int
    channel: Channel
    owes_answer: bool = False
    answer: control.Owned = _NO_ANSWER  # to the last question


class _ConnectedNode(NamedTuple):
    channel: Channel
    hosts: range  # the farm hosts that it runs


class ControlServer:
    """Serves a simulation's farm hosts, workers and nodes, all on one port.

    On one machine, `answer_s` is None: a farm host is waited for without limit, and its end fails the run.
    On separate machines, a host that ends or is silent for `answer_s` is dropped, and its node restarts it.
    Nodes' history files are joined in `history`.
    """

    def __init__(self, assignments: Assignments, now_s: float, history: Path, answer_s: float | None) -> None:
        self.hosts = assignments.hosts
        self.connected: set[str] = set()  # the farms that are connected to an owner
        self.heard_round = {site_id: 0 for site_ids in self.hosts for site_id in site_ids}
        self.held: list[tuple[WorkerProcess, control.BreakpointHit]] = []
        self.workers: set[WorkerProcess] = set()
        self.watches: list[Callable[[], str | None]] = []  # each says what has failed
        self._assignments, self._history, self._answer_s = assignments, history, answer_s
        self._tick = control.Tick(now_s, None)
        self._hosts: dict[int, Channel] = {}
        self._asked: set[int] = set()  # the hosts that owe an answer
        self._answers: dict[int, control.HostAnswer] = {}
        self._awaited: list[WorkerProcess] = []
        self._nodes: dict[str, _ConnectedNode] = {}
        self._shipped_bytes: dict[control.NodeHello, dict[str, int]] = {}
        self._is_ending = False
        self._watched_s = -math.inf
        self._failure: str | None = None
        self._news = asyncio.Event()

    @property
    def now_s(self) -> float:
        """The simulated time that workers were last told."""
        return self._tick.now_s

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Serve one connection until it ends. This is the callback for `asyncio.start_server`."""
        # Nobody awaits this task, and its being cancelled at the end of a run is no error.
        with (
            contextlib.closing(Channel(reader, writer)) as channel,
            contextlib.suppress(asyncio.CancelledError),
        ):
            match hello := await channel.receive():
                case control.HostHello():
                    await self._serve_host(hello.index, channel)
                case control.WorkerHello():
                    await self._serve_worker(hello.replica, channel)
                case control.NodeHello():
                    await self._serve_node(hello, channel)
            self._news.set()

    def tick(self, tick: control.Tick) -> None:
        """Send the tick to every worker, and to any that starts later."""
        self._tick = tick
        for worker in self.workers:
            self._send_tick(worker)

    def set_time(self, now_s: float) -> None:
        """Note the time, for a worker that starts in mid-hour."""
        self._tick = replace(self._tick, now_s=now_s)

    def tell_worker(self, worker: WorkerProcess, message: control.InStep) -> None:
        """Send a message, and note if it asks for an answer. One that owes an answer only gets the time.

        So a paused worker is waited for only once, and its clock runs on as a real one would.
        """
        if worker.owes_answer or worker not in self.workers:
            worker.answer, message = _NO_ANSWER, control.SetTime(message.now_s)
        elif not isinstance(message, control.SetTime):
            worker.owes_answer, worker.answer = True, _NO_ANSWER
            self._awaited.append(worker)
        worker.channel.send(message)

    async def await_workers(self, within_s: Callable[[WorkerProcess], float]) -> None:
        """Wait for the answers that `tell_worker` has asked for since the last call, each for so long."""
        awaited, self._awaited, began_s = self._awaited, [], time.monotonic()
        for worker in awaited:
            await self.until(
                partial(self._has_answered, worker), began_s + within_s(worker) - time.monotonic()
            )

    def _has_answered(self, worker: WorkerProcess) -> bool:
        return not worker.owes_answer or worker not in self.workers

    async def ask_hosts(
        self, message_for: Callable[[int], control.ForHost], only: Collection[int] | None = None
    ) -> dict[int, control.HostAnswer]:
        """The answer of every host that is there, or of those that `only` numbers, by its number."""
        self._answers, self._asked = {}, {index for index in self._hosts if only is None or index in only}
        for index in self._asked:
            self._hosts[index].send(message_for(index))
        await self.until(lambda: not self._asked, self._answer_s)
        for index in list(self._asked):
            self._lose_host(index)
        return dict(sorted(self._answers.items()))

    async def end_nodes(self, within_s: float) -> list[str]:
        """Tell the nodes that the run is over. Returns those that did not sign off in time."""
        self._is_ending = True
        for node in self._nodes.values():
            node.channel.send(control.End())
        await self.until(lambda: not self._nodes, within_s)
        return list(self._nodes)

    async def until(self, condition: Callable[[], object], within_s: float | None) -> bool:
        """Whether the condition came true within this many real seconds. A failed process is a UserError."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                while not condition():
                    self._news.clear()
                    self._look_for_failures()
                    alarm = asyncio.get_running_loop().call_later(WATCH_S, self._news.set)
                    await self._news.wait()
                    alarm.cancel()
        return bool(condition())

    def _look_for_failures(self) -> None:
        if self._failure:
            raise UserError(self._failure)
        if time.monotonic() >= self._watched_s + WATCH_S:  # Each look takes system calls, and steps are many.
            self._watched_s = time.monotonic()
            if failure := next(filter(None, (watch() for watch in self.watches)), None):
                raise UserError(failure)

    async def _serve_host(self, index: int, channel: Channel) -> None:
        self._forget_hosts([index])
        self._hosts[index] = channel
        channel.send(self._assignments.for_host(index))
        while (message := await channel.receive()) and self._hosts.get(index) is channel:
            if isinstance(message, control.FarmStanding):
                self.heard_round[message.site_id] = message.heard_round
                (self.connected.add if message.connected else self.connected.discard)(message.site_id)
            elif isinstance(message, control.HostAnswer):
                self._answers[index] = message
                self._asked.discard(index)
            self._news.set()
        if self._hosts.get(index) is channel:
            self._lose_host(index)

    def _lose_host(self, index: int) -> None:
        if self._answer_s is None:
            self._failure = (
                f"the process of farm {self.hosts[index][0]} has ended; see the run's logs/farms.log"
            )
            return
        self._forget_hosts([index])
        for name, node in list(self._nodes.items()):
            if index in node.hosts and not self._is_ending:
                log.info("%s lost", name)
                self._nodes.pop(name).channel.close()  # If it is still there, it starts all its hosts again.

    def _forget_hosts(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            if channel := self._hosts.pop(index, None):
                channel.close()
            self.connected.difference_update(self.hosts[index])
            self._asked.discard(index)
        self._news.set()

    async def _serve_worker(self, replica: int, channel: Channel) -> None:
        self.workers.add(worker := WorkerProcess(replica, channel))
        self._send_tick(worker)
        while message := await channel.receive():
            if isinstance(message, control.BreakpointHit):
                self.held.append((worker, message))
            elif isinstance(message, control.Owned):
                worker.owes_answer, worker.answer = False, message
            self._news.set()
        self.workers.discard(worker)

    def _send_tick(self, worker: WorkerProcess) -> None:
        worker.channel.send(self._tick if self._answer_s is None else replace(self._tick, wall_s=time.time()))

    async def _serve_node(self, hello: control.NodeHello, channel: Channel) -> None:
        start, name = self._assignments.for_node(hello), f"{hello.role} {hello.number}"
        if isinstance(start, control.NodeRefusal):
            channel.send(start)
            return
        job, shipped_bytes = start.job, self._shipped_bytes.setdefault(hello, {})
        hosts = range(job.first_host, job.end_host) if isinstance(job, control.StartFarms) else range(0)
        self._forget_hosts(hosts)
        channel.send(replace(start, shipped_bytes=shipped_bytes))
        if earlier := self._nodes.get(name):
            earlier.channel.close()  # A machine that loses power closes nothing.
        node = self._nodes[name] = _ConnectedNode(channel, hosts)
        log.info("%s joined", name)
        (self._history / LARGE).mkdir(parents=True, exist_ok=True)
        while isinstance(chunk := await channel.receive(), control.Chunk) and self._nodes.get(name) is node:
            self._write(chunk)
            shipped_bytes[chunk.name] = shipped_bytes.get(chunk.name, 0) + len(chunk.data)
        if self._nodes.get(name) is node:
            del self._nodes[name]

    def _write(self, chunk: control.Chunk) -> None:
        path = Path(chunk.name)
        if path.parent.name == LARGE:
            (self._history / LARGE / path.name).write_bytes(chunk.data)
        else:
            with (self._history / path.name).open("ab") as file:
                file.write(chunk.data)
