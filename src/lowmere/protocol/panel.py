"""Which farms keep the masks. It lives in memory: a new owner draws the same ones, by a public rule."""

from collections.abc import Iterable, Mapping

from lowmere.protocol.messages import Meet
from lowmere.protocol.records import Opened
from lowmere.secagg.cards import Card
from lowmere.secagg.keepers import draw_keepers


class Panel:
    def __init__(self, feeder_id: str) -> None:
        self.failed: set[str] = set()  # keepers that were silent in this round
        self.cards: tuple[tuple[Card, ...], ...] = ()  # of the groups last seated
        self._feeder_id = feeder_id
        self._introduced: set[str] = set()

    def seat(
        self, opened: Opened, eligible: Iterable[str], present: Mapping[str, Card]
    ) -> tuple[tuple[str, ...], ...]:
        groups = self._draw(opened, eligible)
        self.cards = tuple(tuple(present[keeper] for keeper in group) for group in groups)
        return groups

    def begin(self, opened: Opened, present: Mapping[str, Card]) -> list[tuple[list[str], Meet]]:
        """Who should meet whom while updates come in, so that the check needn't wait for key agreements."""
        keepers = {keeper for group in self._draw(opened, present) for keeper in group}
        new, self._introduced, self.failed = sorted(keepers - self._introduced), keepers, set()
        if not new:
            return []
        return [
            (list(present), Meet(opened.round, tuple(present[keeper] for keeper in new))),
            (new, Meet(opened.round, tuple(present.values()))),
        ]

    def _draw(self, opened: Opened, eligible: Iterable[str]) -> tuple[tuple[str, ...], ...]:
        return draw_keepers(self._feeder_id, int(opened.start_s // 86400), eligible)
