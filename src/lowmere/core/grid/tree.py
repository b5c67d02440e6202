"""A feeder's tree of branches, and the disjoint sections in which its farms are summed (P5).

Going up from the leaves, a branch's farms that are in no section yet form one if they are enough. Otherwise
they pass to its parent. The head's last few borrow what they lack from the largest sections, or if those
can't spare that, take in the smallest. So any difference of one sum's totals covers whole sections.

A branch with a section wholly below it is *summed*, and only the MAX_SUMMED with the most farms may be. Any
other is held with no sum. Sections follow the wiring and the roster alone, and never a cap or who is present,
since each farm that moves shows a step. That is also why a roster that has changed may keep some farms where
they were: see `section_moves.py`.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

HEAD = ""  # in place of a branch's id: the feeder itself
LEAST_SECTION = 8  # farms, as in any secure sum
MAX_SUMMED = 16  # branches of one feeder: each adds 2 KB to every outcome, and a signal to every tick


def path_of(parents: Mapping[str, str], branch_id: str) -> tuple[str, ...]:
    """A branch and those that it lies inside, from the innermost. It ends before any that would repeat."""
    path: dict[str, None] = {}
    while branch_id != HEAD and branch_id not in path:
        path[branch_id], branch_id = None, parents.get(branch_id, HEAD)
    return tuple(path)


class Tree:
    """The branches' paths to the head, and which of them are summed."""

    def __init__(self, parents: Mapping[str, str], places: Sequence[str], kept: Mapping[int, str]) -> None:
        """`parents` is by branch. By site, `places` has the innermost branch and `kept` any kept section."""
        self._paths = {name: path_of(parents, name) for name in (HEAD, *parents)}
        downwards = sorted(parents, key=lambda name: (len(self._paths[name]), name))
        pools, under = Counter(places), Counter(name for place in places for name in self._paths[place])
        self.largest, sizes = set(sorted(downwards, key=under.__getitem__, reverse=True)[:MAX_SUMMED]), {}
        for name in reversed(downwards):
            if name in self.largest and pools[name] >= LEAST_SECTION:
                sizes[name] = pools[name]
            else:
                pools[parents[name]] += pools[name]
        home_of = {name: next(filter(sizes.get, path), HEAD) for name, path in self._paths.items()}
        homes, lent = [home_of[place] for place in places], _lent(sizes, pools[HEAD])
        self.unlent_homes = tuple(homes)  # as `homes`, if the head borrowed nothing and no site were kept
        for row, home in enumerate(homes if lent.total() else ()):
            if lent[home]:
                homes[row], lent[home] = HEAD, lent[home] - 1
        for row, home in kept.items():
            homes[row] = home if home in (HEAD, *self._paths[places[row]]) else homes[row]
        self.homes = tuple(homes)  # by site: the branch whose section it is in
        summed = {name for home in set(homes) for name in self._paths[home]}
        self.summed = tuple(name for name in downwards if name in summed)  # parents first
        self._numbers = {name: number for number, name in enumerate((HEAD, *self.summed))}
        self.sections = tuple(map(self._numbers.__getitem__, homes))  # by site: 0, or as in `summed` from 1

    def path(self, branch_id: str) -> tuple[str, ...]:
        """As `path_of`. A site is under the caps of all of its branch's path."""
        return self._paths.get(branch_id, ())

    def sections_below(self, branch_id: str) -> list[int]:
        """The sections whose farms are all under a branch, or under the head."""
        return [number for name, number in self._numbers.items() if branch_id in (HEAD, *self._paths[name])]

    def nearest_summed(self, branch_id: str) -> str:
        """The first summed branch on a path, or else the head."""
        return next((name for name in self.path(branch_id) if name in self._numbers), HEAD)


def _lent(sizes: Mapping[str, int], at_head: int) -> Counter[str]:
    """By section, how many of its farms are summed with those that are left at the head."""
    lent, lacking = Counter[str](), LEAST_SECTION - at_head if sizes and at_head else 0
    for name in (names := sorted(sizes, key=sizes.__getitem__, reverse=True)):
        lent[name] = max(min(lacking - lent.total(), sizes[name] - LEAST_SECTION), 0)
    return lent if lent.total() >= lacking else Counter({names[-1]: sizes[names[-1]]})
