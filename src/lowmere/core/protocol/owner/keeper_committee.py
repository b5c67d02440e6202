"""Which farms keep the masks. It lives in memory: a new owner draws the same ones, by a public rule."""

from collections import deque
from collections.abc import Iterable, Mapping, Sequence

from lowmere.core.protocol.messages import KeyExchange
from lowmere.core.protocol.records import Opened
from lowmere.core.secagg.keepers import GROUPS, draw_keepers
from lowmere.core.secagg.mask_keys import SignedMaskKey


class KeeperCommittee:
    """Chooses the keepers for each attempt, and avoids those that have been silent or have disagreed."""

    def __init__(self, feeder_id: str) -> None:
        self.cards: tuple[tuple[SignedMaskKey, ...], ...] = ()  # of the groups last selected
        self._feeder_id = feeder_id
        self._introduced: set[str] = set()
        self._silent: set[str] = set()  # as keepers, in this round
        # The last groups that have disagreed today; nobody knows who lied. If all were kept, farms that
        # force retries could go through the feeder until two of their own shared a group.
        self._divided: deque[Sequence[str]] = deque(maxlen=GROUPS)
        self._day = 0

    def select(
        self, opened: Opened, eligible: Iterable[str], present: Mapping[str, SignedMaskKey]
    ) -> tuple[tuple[str, ...], ...]:
        """The groups of keepers, from the eligible farms; none if there are too few. It sets `cards`."""
        groups = self._draw(opened, set(eligible) - self._silent, present)
        self.cards = tuple(tuple(present[keeper] for keeper in group) for group in groups)
        return groups

    def pass_over(self, silent: Iterable[str], divided: Iterable[Sequence[str]]) -> None:
        """Choose others in place of these keepers. They are not blamed, and their draws still count."""
        self._silent.update(silent)
        self._divided.extend(filter(None, divided))

    def begin(
        self, opened: Opened, present: Mapping[str, SignedMaskKey]
    ) -> list[tuple[list[str], KeyExchange]]:
        """Start a round. Returns each `KeyExchange` and its recipients, if there are new keepers.

        Farms agree keys with them while updates come in, so that the check needn't wait for that.
        """
        keepers = {keeper for group in self._draw(opened, set(present), present) for keeper in group}
        new, self._introduced, self._silent = sorted(keepers - self._introduced), keepers, set()
        if not new:
            return []
        return [
            (list(present), KeyExchange(opened.round, tuple(present[keeper] for keeper in new))),
            (new, KeyExchange(opened.round, tuple(present.values()))),
        ]

    def _draw(
        self, opened: Opened, eligible: set[str], present: Mapping[str, SignedMaskKey]
    ) -> tuple[tuple[str, ...], ...]:
        """The day's groups. Where too few farms are left, the first groups passed over come back first."""
        if (day := int(opened.start_s // 86400)) != self._day:
            self._day = day
            self._divided.clear()
        divided = list(self._divided)
        draws = (
            draw_keepers(self._feeder_id, day, eligible.difference(*divided[first:]))
            for first in range(len(divided) + 1)
        )
        groups = next(filter(None, draws), ())
        # No farm could encrypt a seed for a keeper with an unusable key, so none could answer the check.
        unusable = {keeper for group in groups for keeper in group if not present[keeper].has_a_usable_key()}
        return self._draw(opened, eligible - unusable, present) if unusable else groups
