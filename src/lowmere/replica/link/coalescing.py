"""Makes a relay with many farms wake less often, as interrupt coalescing does for a network card.

Farms' messages come one at a time. Waking for one costs several times as much as handling it, and so does the
batch of one that is then sent to the owner. See journal/decisions/fewer-wake-ups.md.
"""

import asyncio
import math
import time
from collections.abc import Callable
from typing import NoReturn

PAUSE_S_PER_PEER = 10e-6
SHORTEST_PAUSE_S, LONGEST_PAUSE_S = 0.001, 0.02
# A round passes a relay seven times after its deadline. So pauses are this short for so long after a step.
HURRIED_PAUSE_S, HURRY_S = 0.003, 1.0
# With so many farms, a relay's datagrams and a worker's replies wait for the next multiple of these periods.
# A link's batch costs as much as ten farms' reports, and a tick's signal comes about 0.2 s later.
MANY_FARMS, HOLD_S, PACE_S = 2000, 0.05, 0.1
QUIET_TURNS = 4  # of the event loop, in which the last message has been passed on


class Coalescer:
    """Stops the event loop briefly once it has caught up, so that the next messages are read together."""

    def __init__(self, peers: Callable[[], int] = int, has_other_work: Callable[[], bool] = bool) -> None:
        self.peers, self.has_other_work = peers, has_other_work
        self.is_behind: Callable[[], bool] = bool  # with what has come over links
        self._has_heard = asyncio.Event()
        self.note_message = self._has_heard.set
        self._hurried_until_s = -math.inf

    def hurry(self) -> None:
        """Note a step of a round's check, whose next steps must not wait for long pauses."""
        self._hurried_until_s = asyncio.get_running_loop().time() + HURRY_S

    def hold_s(self) -> float:
        """How long a batch of datagrams may wait for more."""
        return HOLD_S * (self.peers() >= MANY_FARMS)

    async def run(self) -> NoReturn:
        """Pause after each burst of messages, until cancelled. A loop that is busy never pauses."""
        while True:
            await self._has_heard.wait()
            if (pause_s := min(PAUSE_S_PER_PEER * self.peers(), LONGEST_PAUSE_S)) < SHORTEST_PAUSE_S:
                await asyncio.sleep(1.0)
                self._has_heard.clear()
                continue
            self._has_heard.clear()
            for _ in range(QUIET_TURNS):
                await asyncio.sleep(0)
            if not (self._has_heard.is_set() or self.has_other_work() or self.is_behind()):
                is_hurried = asyncio.get_running_loop().time() < self._hurried_until_s
                time.sleep(min(pause_s, HURRIED_PAUSE_S) if is_hurried else pause_s)
