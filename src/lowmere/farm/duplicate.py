"""Finding that another controller runs with this farm's keys, as after its folder was copied.

An owner keeps one connection for each farm, and tells the one that it drops. Two controllers that both
connected again at once would drop each other several times a second, without end.
"""

import contextlib
import logging
import math
from collections import deque
from collections.abc import AsyncIterator

from lowmere.client.connection import Connection, Connector
from lowmere.core.protocol.messages import Rejected, ToFarm
from lowmere.runtime.clock import Clock

log = logging.getLogger(__name__)

# So many replacements within so long show another controller. A single one may be our own earlier greeting,
# which a paused replica read late.
REPLACEMENTS, WITHIN_S = 3, 600.0
BACK_OFF_S = 60.0
_TROUBLE = "another controller keeps connecting with this farm's keys; stop one of the two"


class DuplicateDetector:
    """Counts the times that an owner dropped this farm's connection for a newer one, and then backs off."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._replaced_s = deque([-math.inf] * REPLACEMENTS, REPLACEMENTS)

    @property
    def trouble(self) -> str:
        """A sentence for the installer while there is another controller, or else nothing."""
        return _TROUBLE if self._clock.uptime_s() < self._replaced_s[0] + WITHIN_S else ""

    def backing_off(self, dial: Connector) -> Connector:
        """A connector like `dial`, which leaves the link to the other controller for BACK_OFF_S at a time."""

        @contextlib.asynccontextmanager
        async def patient_dial(address: str) -> AsyncIterator[Connection]:
            if self.trouble and self._clock.uptime_s() < self._replaced_s[-1] + BACK_OFF_S:
                raise ConnectionRefusedError("waiting, since another controller has this farm's link")
            async with dial(address) as connection:

                async def receive() -> ToFarm:
                    message = await connection.receive()
                    if isinstance(message, Rejected) and message.reason == "replaced":
                        self._replaced_s.append(self._clock.uptime_s())
                        if self.trouble:
                            log.error("%s", self.trouble)
                    return message

                yield connection._replace(receive=receive)

        return patient_dial
