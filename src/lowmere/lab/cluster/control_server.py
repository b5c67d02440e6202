"""The director's end of its connections: who is there, and what they have last said."""

import asyncio
import contextlib
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from lowmere.errors import UserError
from lowmere.lab.cluster import control_messages

WATCH_S = 0.5  # between looks for a process that has ended by itself


@dataclass(eq=False)
class WorkerProcess:
    """A replica's worker or API, as the director last heard from it."""

    replica: int
    channel: control_messages.Channel
    now_s: float  # the last time that it was sent
    owes_answer: bool = False
    owned: dict[str, control_messages.Ownership] = field(
        default_factory=dict
    )  # empty while it owes an answer


class ControlServer:
    def __init__(
        self, hosts: Sequence[Sequence[str]], assign: Callable[[int], control_messages.Assign], now_s: float
    ) -> None:
        self.hosts = hosts  # each one's farms
        self.connected: set[str] = set()
        self.heard_round = {site_id: 0 for site_ids in hosts for site_id in site_ids}
        self.held: list[
            tuple[int, control_messages.Channel, control_messages.BreakpointHit]
        ] = []  # with the replica of each waiting worker
        self.workers: set[WorkerProcess] = set()
        self.watches: list[Callable[[], str | None]] = [lambda: self._failure]
        self._assign = assign
        self._tick = control_messages.Tick(now_s, None)
        self._hosts: dict[int, control_messages.Channel] = {}
        self._answers: list[control_messages.HostAnswer] = []
        self._failure: str | None = None
        self._news = asyncio.Event()

    @property
    def now_s(self) -> float:
        """The simulated time that workers were last told."""
        return self._tick.now_s

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # Nobody awaits this task, and its being cancelled at the end of a run is no error.
        with (
            contextlib.closing(control_messages.Channel(reader, writer)) as channel,
            contextlib.suppress(asyncio.CancelledError),
        ):
            hello = await channel.receive()
            if isinstance(hello, control_messages.HostHello):
                await self._serve_host(hello.index, channel)
            elif isinstance(hello, control_messages.WorkerHello):
                await self._serve_worker(hello.replica, channel)

    def tick(self, tick: control_messages.Tick) -> None:
        """For every worker, and for any that starts later."""
        self._tick = tick
        for worker in self.workers:
            worker.now_s = tick.now_s
            worker.channel.send(tick)

    async def ask_workers(
        self,
        workers: Collection[WorkerProcess],
        cue: control_messages.SetTime | control_messages.AskSignals,
        within_s: float,
    ) -> None:
        """Ask those that owe no answer, and wait for theirs. So a paused one is waited for only once."""
        asked = [worker for worker in workers if not worker.owes_answer and worker in self.workers]
        if isinstance(cue, control_messages.SetTime):
            self._tick = replace(self._tick, now_s=cue.now_s)  # for a worker that starts in mid-hour
        for worker in asked:
            worker.now_s, worker.owes_answer, worker.owned = self.now_s, True, {}
            worker.channel.send(cue)
        await self.until(lambda: not any(worker.owes_answer for worker in asked), within_s)

    async def tell_hosts(
        self,
        cue_for: Callable[[Sequence[str]], control_messages.ForHost],
        only: Collection[int] | None = None,
    ) -> list[control_messages.HostAnswer]:
        """The answers of every host, or of those that `only` numbers."""
        self._answers, indexes = [], range(len(self.hosts)) if only is None else only
        for index in indexes:
            self._hosts[index].send(cue_for(self.hosts[index]))
        await self.until(lambda: len(self._answers) == len(indexes), None)
        return self._answers

    async def until(self, condition: Callable[[], object], within_s: float | None) -> bool:
        """Raises UserError if a process has failed."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                while not condition():
                    self._news.clear()
                    for watch in self.watches:
                        if failure := watch():
                            raise UserError(failure)
                    alarm = asyncio.get_running_loop().call_later(WATCH_S, self._news.set)
                    await self._news.wait()
                    alarm.cancel()
        return bool(condition())

    async def _serve_host(self, index: int, channel: control_messages.Channel) -> None:
        self._hosts[index] = channel
        channel.send(self._assign(index))
        while cue := await channel.receive():
            if isinstance(cue, control_messages.FarmStanding):
                self.heard_round[cue.site_id] = cue.heard_round
                (self.connected.add if cue.connected else self.connected.discard)(cue.site_id)
            elif isinstance(cue, control_messages.HostAnswer):
                self._answers.append(cue)
            self._news.set()
        self._failure = f"the process of farm {self.hosts[index][0]} has ended; see the run's logs/farms.log"
        self._news.set()

    async def _serve_worker(self, replica: int, channel: control_messages.Channel) -> None:
        self.workers.add(worker := WorkerProcess(replica, channel, self._tick.now_s))
        channel.send(self._tick)
        while cue := await channel.receive():
            if isinstance(cue, control_messages.BreakpointHit):
                self.held.append((replica, channel, cue))
            elif isinstance(cue, control_messages.Owned):
                worker.owes_answer, worker.owned = False, cue.feeders
            self._news.set()
        self.workers.discard(worker)
        worker.owes_answer = False
        self._news.set()
