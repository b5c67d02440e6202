"""A stage whose farm hosts may vanish and come back."""

import time
from collections.abc import Callable, Collection, Iterable, Sequence

from msgspec.structs import replace

from lowmere.lab.cluster import control_messages
from lowmere.lab.cluster.control_server import ControlServer


class RemoteControlServer(ControlServer):
    def __init__(
        self,
        hosts: Sequence[Sequence[str]],
        assign: Callable[[int], control_messages.Assign],
        now_s: float,
        *,
        answer_s: float,
        on_lost: Callable[[int], None],
    ) -> None:
        super().__init__(hosts, assign, now_s)
        self._answer_s, self._on_lost = answer_s, on_lost
        self._asked: set[int] = set()

    def tick(self, tick: control_messages.Tick) -> None:
        super().tick(replace(tick, wall_s=time.time()))

    async def _serve_worker(self, replica: int, channel: control_messages.Channel) -> None:
        self._tick = replace(self._tick, wall_s=time.time())
        await super()._serve_worker(replica, channel)

    async def tell_hosts(
        self,
        cue_for: Callable[[Sequence[str]], control_messages.ForHost],
        only: Collection[int] | None = None,
    ) -> list[control_messages.HostAnswer]:
        """Those that are there. One that doesn't answer in time counts as down."""
        self._answers, self._asked = [], {index for index in self._hosts if only is None or index in only}
        for index in self._asked:
            self._hosts[index].send(cue_for(self.hosts[index]))
        await self.until(lambda: not self._asked, self._answer_s)
        for index in list(self._asked):
            self._lose(index)
        return self._answers

    def forget(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            if channel := self._hosts.pop(index, None):
                channel.close()
            self.connected.difference_update(self.hosts[index])
            self._asked.discard(index)
        self._news.set()

    def _lose(self, index: int) -> None:
        self.forget([index])
        self._on_lost(index)

    async def _serve_host(self, index: int, channel: control_messages.Channel) -> None:
        self.forget([index])
        self._hosts[index] = channel
        channel.send(self._assign(index))
        while (cue := await channel.receive()) and self._hosts.get(index) is channel:
            if isinstance(cue, control_messages.FarmStanding):
                self.heard_round[cue.site_id] = cue.heard_round
                (self.connected.add if cue.connected else self.connected.discard)(cue.site_id)
            elif isinstance(cue, control_messages.HostAnswer):
                self._answers.append(cue)
                self._asked.discard(index)
            self._news.set()
        if self._hosts.get(index) is channel:
            self._lose(index)
