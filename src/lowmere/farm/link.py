"""Staying connected to whichever worker owns the feeder."""

import asyncio
import logging
import math
import random
import time
from collections.abc import Sequence
from typing import Protocol

from lowmere.farm.wire import Dial, Wire
from lowmere.protocol.codec import Malformed
from lowmere.protocol.messages import FromFarm, Hello, Ping, Redirect, Rejected, ToFarm, Welcome

log = logging.getLogger(__name__)

IDLE_PING_S = 60.0  # keeps a router's mapping alive between rounds
MAX_CONNECT_S = 120.0


class Speaker(Protocol):
    def hello(self, lost: str | None) -> Hello: ...

    def hear(self, message: ToFarm) -> FromFarm | None: ...

    def is_owed_a_message(self) -> bool: ...


class Link:
    def __init__(self, replicas: Sequence[str], dial: Dial, speaker: Speaker, patience_s: float) -> None:
        self.owner: str | None = None  # while connected
        self._replicas, self._dial, self._speaker, self._patience_s = replicas, dial, speaker, patience_s
        self._random = random.Random()  # Not the module's, which forked farms would share.
        self._next: list[str] = []  # addresses to try, best first
        self._lost: str | None = None
        self._failures = self._timeouts = 0
        self._heard_s = 0.0

    async def run(self) -> None:
        while True:
            self._next = self._next or self._random.sample(self._replicas, len(self._replicas))
            address = self._next.pop(0)
            try:
                await self._converse(address)
            except (OSError, Malformed) as error:
                if self.owner:
                    log.info("lost %s: %s", address, error or "silence")
                if isinstance(error, TimeoutError):
                    self._timeouts += 1
                    self._next = [other for other in self._next if other != address]
            finally:
                self.owner = None
            # At once after one failure, since a round may be waiting; then ever more slowly.
            self._failures += 1
            await asyncio.sleep(
                self._random.uniform(0, self._patience_s * min(2.0 ** min(self._failures - 6, 1), 2))
            )

    async def _converse(self, address: str) -> None:
        # A busy owner shakes hands in turn, and giving up our place would only add to its work.
        connect_s = min(4 * self._patience_s * 2 ** min(self._timeouts, 8), MAX_CONNECT_S)
        async with asyncio.timeout(connect_s) as deadline, self._dial(address) as wire:
            await wire.send(self._speaker.hello(self._lost))
            answer = await wire.receive()
            if isinstance(answer, Redirect) and answer.owner:
                self._next = [answer.owner, *(other for other in self._next if other != answer.owner)]
                self._lost = answer.owner
            if isinstance(answer, Rejected):
                log.error("%s turned us away: %s", address, answer.detail)
            if not isinstance(answer, Welcome):
                return
            deadline.reschedule(None)
            self.owner = self._lost = address
            self._next = [address, answer.standby] if answer.standby else [address]
            self._patience_s, self._failures, self._timeouts = answer.patience_s, 0, 0
            watch = asyncio.create_task(self._watch(wire, deadline))
            try:
                await self._listen(wire)
            finally:
                watch.cancel()

    async def _listen(self, wire: Wire) -> None:
        while True:
            message = await wire.receive()
            reply = self._speaker.hear(message)
            self._heard_s = time.monotonic()
            if reply:
                await wire.send(reply)

    async def _watch(self, wire: Wire, deadline: asyncio.Timeout) -> None:
        """A paused replica closes nothing, so ask when it is silent, and leave if it stays so."""
        self._heard_s, asked_s = time.monotonic(), -math.inf
        while True:
            await asyncio.sleep(self._patience_s / 4)
            now_s = time.monotonic()
            if asked_s > self._heard_s:
                if now_s - asked_s > self._patience_s:
                    break
            elif now_s - self._heard_s > (
                self._patience_s if self._speaker.is_owed_a_message() else IDLE_PING_S
            ):
                asked_s = now_s
                try:
                    async with asyncio.timeout(self._patience_s):  # `wait_for` can swallow our cancellation.
                        await wire.send(Ping())
                except OSError:
                    break
        deadline.reschedule(0)
