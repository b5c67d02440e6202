"""Which farms change section when a roster changes (P5).

Totals from before and after differ by the farms that moved. So farms stay in their sections, and a section's
farms part only into groups of eight or more. Within that, they go where `tree.py` would put them in a new
roster. Only a farm that the operator has put on another branch may move alone.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Iterator
from itertools import compress

from msgspec.structs import replace

from lowmere.core.grid.site import Feeder
from lowmere.core.grid.tree import HEAD, LEAST_SECTION

Move = dict[int, str]  # by the site's row: the branch whose section it goes to


def with_kept_sections(was: Feeder, feeder: Feeder, joined: Container[str]) -> Feeder:
    """The roster that follows `was`, with its `kept_sections`. Only `joined` farms have been in any sum."""
    feeder = replace(feeder, kept_sections=())
    if not feeder.branches:
        return feeder
    homes = zip(feeder.sites, _Sections(was, feeder, joined).settled(), feeder.tree.homes, strict=True)
    return replace(feeder, kept_sections=tuple((s.site_id, home) for s, home, due in homes if home != due))


class _Sections:
    """Each site's section, named by its branch, while a change is worked out. Lists are by site."""

    def __init__(self, was: Feeder, feeder: Feeder, joined: Container[str]) -> None:
        self._tree, names = feeder.tree, {HEAD, *(branch.branch_id for branch in feeder.branches)}
        before = {s.site_id: (s, home) for s, home in zip(was.sites, was.tree.homes, strict=True)}
        self._installed, unlent = [site.installed for site in feeder.sites], self._tree.unlent_homes
        # A site that is not installed is in no sum, so the head borrows no farms for such sites alone.
        self._due = self._tree.homes if HEAD in compress(unlent, self._installed) else unlent
        self._homes = list(self._due)
        self._origins: dict[int, tuple[str, str]] = {}  # of the summed farms: the last section, and the first
        self._others: set[int] = set()  # those that the operator has not moved
        standing = self._tree.largest.intersection(was.tree.homes)
        for row, site in enumerate(feeder.sites):
            old, home = before.get(site.site_id, (None, HEAD))
            if old and old.installed and site.installed and site.site_id in joined:
                above = (name for name in was.tree.path(home) if name in standing)
                self._homes[row] = next((n for n in above if n in self._tree.path(site.branch_id)), HEAD)
                self._origins[row] = home, self._homes[row]
                if old.branch_id == site.branch_id or old.branch_id not in names:
                    self._others.add(row)

    def settled(self) -> list[str]:
        """The sections, with none under LEAST_SECTION, and as near to a new roster's as they may come."""
        if not self._took(dict(enumerate(self._due))):
            self._merge_small()
            while any(map(self._took, self._improvements())):
                pass
        return self._homes

    def _rows(self, name: str) -> list[int]:
        return [row for row, home in enumerate(self._homes) if home == name]

    def _sizes(self, homes: list[str]) -> Counter[str]:
        """The sites in each section. The head has none unless one of them is installed."""
        has_head = HEAD in compress(homes, self._installed)
        return Counter(home for home in homes if has_head or home != HEAD)

    def _merge_small(self) -> None:
        """A small section joins the next above. The head's borrows eight, or else takes in the smallest."""
        for name in sorted(set(self._homes) - {HEAD}, key=lambda name: (-len(self._tree.path(name)), name)):
            if len(rows := self._rows(name)) < LEAST_SECTION:
                above = next((each for each in self._tree.path(name)[1:] if each in self._homes), HEAD)
                self._homes = self._after(dict.fromkeys(rows, above))
        sections = sorted(map(self._rows, sorted(set(self._homes) - {HEAD})), key=len, reverse=True)
        if sections and 0 < (size := self._sizes(self._homes)[HEAD]) < LEAST_SECTION:
            unsummed = (
                [r for r in rows if r not in self._origins][: LEAST_SECTION - size] for rows in sections
            )
            summed = ([r for r in rows if r in self._origins][:LEAST_SECTION] for rows in sections)
            if not any(self._took(dict.fromkeys(rows, HEAD)) for rows in (*unsummed, *summed)):
                self._homes = self._after(dict.fromkeys(sections[-1], HEAD))

    def _improvements(self) -> Iterator[Move]:
        """Moves to the sections that are due, from the largest to the least."""
        strays, sizes = defaultdict[tuple[str, str], list[int]](list), Counter(self._homes)
        for row, (home, due) in enumerate(zip(self._homes, self._due, strict=True)):
            if home != due:
                strays[home, due].append(row)
        for name in dict.fromkeys(due for _, due in strays):
            yield {row: due for (_, due), rows in strays.items() if due == name for row in rows}
        for (home, due), rows in strays.items():
            yield dict.fromkeys(rows, due)
            yield dict.fromkeys(rows[: max(sizes[home] - LEAST_SECTION, 0)], due)
            yield dict.fromkeys((row for row in rows if row not in self._others), due)

    def _after(self, move: Move) -> list[str]:
        return [move.get(row, home) for row, home in enumerate(self._homes)]

    def _took(self, move: Move) -> bool:
        """Makes the move, unless it leaves a small section, or parts a few farms from the rest of theirs."""
        homes, whole = self._after(move), Counter(self._origins.values())
        parts = Counter((origin, homes[row]) for row, origin in self._origins.items())
        shown = {(self._origins[row], homes[row]) for row in self._others}
        if not move or min(self._sizes(homes).values(), default=LEAST_SECTION) < LEAST_SECTION:
            return False
        if any(parts[each] < min(LEAST_SECTION, whole[each[0]]) for each in shown):
            return False
        self._homes = homes
        return True
