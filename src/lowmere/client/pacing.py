"""Spreading farms' redials and greetings after a failure, so that they don't all shake hands at once.

Ticks need no session. So a farm that still gets its signals takes its turn at a random time, but before its
round needs it. Any other farm goes at once, as does one whose loss was only its own.
"""

import asyncio
import random
from collections.abc import Callable

LOOK_S = 1.0  # between looks at whether the farm can still wait
FIRST_LOOK_S = 0.03  # for the lost relay's answer, since a feeder that has all updates waits for this farm


class Pacing:
    """One farm's wait for its turn."""

    def __init__(self, chance: random.Random) -> None:
        self._chance = chance
        self.within_s = 0.0  # by the last owner's word; it is used up by one wait
        # For how long the farm can go without a session, given whether it keeps its connection meanwhile.
        self.spare_s: Callable[[bool], float] = lambda has_connection: 0.0
        # Asks a relay, and returns a test of whether it has answered as one that still has its other farms.
        self.ask_relay: Callable[[str], Callable[[], bool]] = lambda address: bool

    def can_wait(self, *, has_connection: bool) -> bool:
        """Whether `wait` would wait at all."""
        return self.within_s > 0 and self.spare_s(has_connection) > 0

    def turn_s(self, *, has_connection: bool) -> float:
        """A random turn, on the event loop's clock. It holds only while `can_wait`.

        It is in the later half of the time that the farm has, which leaves the first to farms that have less.
        """
        within_s = max(min(self.within_s, self.spare_s(has_connection)), 0.0) if self.within_s else 0.0
        return asyncio.get_running_loop().time() + self._chance.uniform(within_s / 2, within_s)

    async def wait(self, *, has_connection: bool, lost: str = "") -> None:
        """Return at the farm's turn; or once it can't wait for that, or the relay that it `lost` answers."""
        if not self.can_wait(has_connection=has_connection):
            return
        loop, turn_s = asyncio.get_running_loop(), self.turn_s(has_connection=has_connection)
        is_alone, look_s = (self.ask_relay(lost), FIRST_LOOK_S) if lost else (bool, LOOK_S)
        while (left_s := turn_s - loop.time()) > 0 and self.can_wait(has_connection=has_connection):
            await asyncio.sleep(min(left_s, look_s))
            look_s = min(1.5 * look_s, LOOK_S)
            if is_alone():
                break
        self.within_s = 0.0
