"""The director's end of its connections: who is there, and what they have last said."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from lowmere.errors import UserError
from lowmere.sim import cues

WATCH_S = 0.5  # between looks for a process that has ended by itself


class Stage:
    def __init__(
        self, hosts: Sequence[Sequence[str]], assign: Callable[[int], cues.Assign], now_s: float
    ) -> None:
        self.hosts = hosts  # each one's farms
        self.connected: set[str] = set()
        self.heard_round = {site_id: 0 for site_ids in hosts for site_id in site_ids}
        self.held: list[tuple[int, cues.Channel, cues.Held]] = []  # with the replica of each waiting worker
        self.watches: list[Callable[[], str | None]] = [lambda: self._failure]
        self._assign = assign
        self._tick = cues.Tick(now_s, None)
        self._hosts: dict[int, cues.Channel] = {}
        self._workers: set[cues.Channel] = set()
        self._answers: list[cues.Begun | cues.RanHour] = []
        self._failure: str | None = None
        self._news = asyncio.Event()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # Nobody awaits this task, and its being cancelled at the end of a run is no error.
        with (
            contextlib.closing(cues.Channel(reader, writer)) as channel,
            contextlib.suppress(asyncio.CancelledError),
        ):
            hello = await channel.receive()
            if isinstance(hello, cues.HostHello):
                await self._serve_host(hello.index, channel)
            elif isinstance(hello, cues.WorkerHello):
                await self._serve_worker(hello.replica, channel)

    def tick(self, tick: cues.Tick) -> None:
        """For every worker, and for any that starts later."""
        self._tick = tick
        for worker in self._workers:
            worker.send(tick)

    async def tell_hosts(
        self, cue_for: Callable[[Sequence[str]], cues.ForHost]
    ) -> list[cues.Begun | cues.RanHour]:
        self._answers = []
        for index, site_ids in enumerate(self.hosts):
            self._hosts[index].send(cue_for(site_ids))
        await self.until(lambda: len(self._answers) == len(self.hosts), None)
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

    async def _serve_host(self, index: int, channel: cues.Channel) -> None:
        self._hosts[index] = channel
        channel.send(self._assign(index))
        while cue := await channel.receive():
            if isinstance(cue, cues.Standing):
                self.heard_round[cue.site_id] = cue.heard_round
                (self.connected.add if cue.connected else self.connected.discard)(cue.site_id)
            elif isinstance(cue, cues.Begun | cues.RanHour):
                self._answers.append(cue)
            self._news.set()
        self._failure = f"the process of farm {self.hosts[index][0]} has ended; see the run's logs/farms.log"
        self._news.set()

    async def _serve_worker(self, replica: int, channel: cues.Channel) -> None:
        self._workers.add(channel)
        channel.send(self._tick)
        while isinstance(cue := await channel.receive(), cues.Held):
            self.held.append((replica, channel, cue))
            self._news.set()
        self._workers.discard(channel)
