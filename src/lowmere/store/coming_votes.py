"""When a coming vote is worth a write of the outside copy. Nothing here bears on safety."""

import asyncio
from collections.abc import Callable

from lowmere.store import layout

LATEST_S = 0.1  # for a vote that seems to have no majority, since some may have come before the watch


class ComingVotes:
    """Counts each outcome's coming votes. No signer waits for those before the one that makes a majority.

    A write for the first would still be under way when that one comes, and would delay the one that matters.
    """

    def __init__(self, majority: Callable[[], int], on_awaited: Callable[[], None]) -> None:
        self._majority, self._on_awaited = majority, on_awaited
        self._lacking: dict[str, int] = {}  # by feeder: the votes that its outcome lacks for a majority
        self._timer: asyncio.TimerHandle | None = None

    def note_digest(self, key: str) -> None:
        """Note that a feeder has a new outcome to sign."""
        self._lacking[layout.feeder_of(key)] = self._majority()

    def note_vote(self, key: str) -> None:
        """Note a coming vote, and have the copy written: at once if a signer waits for that."""
        feeder_id = layout.feeder_voted_on(key)
        if (lacking := self._lacking.pop(feeder_id, 1) - 1) <= 0:
            self._tell()
            return
        self._lacking[feeder_id] = lacking
        self._timer = self._timer or asyncio.get_running_loop().call_later(LATEST_S, self._tell)

    def _tell(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = None
        self._on_awaited()
