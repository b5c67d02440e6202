"""Spreading farms' redials and greetings after a failure, so that they don't all shake hands at once.

Ticks need no session. So a farm that still gets its signals takes its turn at a random time, but before its
round needs it. Any other farm goes at once.
"""

import asyncio
import random
from collections.abc import Callable

LOOK_S = 1.0  # between looks at whether the farm can still wait


class Pacing:
    """One farm's wait for its turn."""

    def __init__(self, chance: random.Random) -> None:
        self._chance = chance
        self.within_s = 0.0  # by the last owner's word; it is used up by one wait
        # For how long the farm can go without a session, given whether it keeps its connection meanwhile.
        self.spare_s: Callable[[bool], float] = lambda has_connection: 0.0

    def can_wait(self, *, has_connection: bool) -> bool:
        """Whether `wait` would wait at all."""
        return self.within_s > 0 and self.spare_s(has_connection) > 0

    def turn_s(self, *, has_connection: bool) -> float:
        """A random turn, on the event loop's clock. It holds only while `can_wait`."""
        within_s = min(self.within_s, self.spare_s(has_connection)) if self.within_s else 0.0
        return asyncio.get_running_loop().time() + (
            self._chance.uniform(0, within_s) if within_s > 0 else 0.0
        )

    async def wait(self, *, has_connection: bool) -> None:
        """Return at the farm's turn, or as soon as it can't wait for that."""
        if not self.can_wait(has_connection=has_connection):
            return
        loop, turn_s = asyncio.get_running_loop(), self.turn_s(has_connection=has_connection)
        while (left_s := turn_s - loop.time()) > 0 and self.can_wait(has_connection=has_connection):
            await asyncio.sleep(min(left_s, LOOK_S))
        self.within_s = 0.0
