"""What a round's parts ask of their caller: messages to send, and a time to be called again."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from lowmere.core.protocol.messages import (
    ToFarm,
)
from lowmere.core.protocol.owner.by_tariff import by_tariff


class Send(NamedTuple):
    """A message, and the farms to send it to."""

    site_ids: Sequence[str]
    message: ToFarm


class Outbox:
    """The messages that are waiting to be sent."""

    def __init__(self) -> None:
        self._sends: list[Send] = []

    def send(self, site_ids: Sequence[str], message: ToFarm) -> None:
        """Queue a message for these farms."""
        self._sends += [Send(*each) for each in by_tariff(site_ids, message)]

    def take(self) -> list[Send]:
        """Those that are queued, oldest first."""
        sends, self._sends = self._sends, []
        return sends


class Timer:
    """The earliest moment that anything is waiting for."""

    def __init__(self) -> None:
        self.wake_s = math.inf

    def reached(self, now: float, moment_s: float) -> bool:
        """Whether it is `moment_s` yet. If not, `wake_s` is brought forward to it."""
        if now < moment_s:
            self.wake_s = min(self.wake_s, moment_s)
        return now >= moment_s
