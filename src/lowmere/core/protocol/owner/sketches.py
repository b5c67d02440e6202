"""The keepers' sketches of one part of a set of farms, which come whole or in halves."""

from collections.abc import Sequence

from lowmere.core.secagg.halves import HASH_BYTES, is_half_of, wholes_from
from lowmere.core.secagg.proof import SKETCH_WORDS

HALVED_FROM = 128  # farms in a part. The sketches of fewer go in TCP's first flight anyway.


class PartSketches:
    """Rebuilds each keeper's sketches from its group's halves, or has it asked for the whole."""

    def __init__(self, groups: Sequence[Sequence[str]], farms: int) -> None:
        self.wholes: dict[str, bytes] = {}  # by keeper
        self._group_of = {keeper: group for group in groups for keeper in group}
        self._size, self._is_halved = 4 * SKETCH_WORDS * farms, farms >= HALVED_FROM
        self._halves: dict[str, bytes] = {}
        self._unmatched: set[str] = set()  # keepers whose halves have fitted no fellow's answer

    def half_wanted(self, keeper: str) -> int | None:
        """Which half to ask this keeper for; None for the whole."""
        is_half = self._is_halved and keeper not in self._unmatched
        return self._group_of[keeper].index(keeper) if is_half else None

    def fits(self, words: bytes) -> bool:
        """Whether an answer has the size of a whole, or of a half that was asked for."""
        return len(words) == self._size or (self._is_halved and len(words) == self._size // 2 + HASH_BYTES)

    def add(self, keeper: str, words: bytes) -> list[str]:
        """Take an answer that fits. Returns the keepers that must now be asked for the whole."""
        (self.wholes if len(words) == self._size else self._halves).setdefault(keeper, words)
        group, halves, wholes = self._group_of[keeper], self._halves, self.wholes
        unread = [each for each in group if each in halves and each not in wholes]
        if not unread or sum(each in halves or each in wholes for each in group) < 2:
            return []
        known = [wholes[each] for each in group if each in wholes]
        known += wholes_from({member: halves[each] for member, each in enumerate(group) if each in halves})
        for each in unread:
            if whole := next((whole for whole in known if is_half_of(halves[each], whole)), None):
                wholes[each] = whole
        unmatched = [each for each in unread if each not in wholes and each not in self._unmatched]
        self._unmatched.update(unmatched)
        return unmatched
