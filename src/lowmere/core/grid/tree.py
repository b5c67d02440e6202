"""A feeder's tree of branches, and the disjoint sections in which its farms are summed (P5).

Going up from the leaves, a branch's farms that are in no section yet form one if they are enough. Otherwise
they pass to its parent. The head's last few take in the smallest section, which becomes the head's. So every
total, and every difference of totals, covers whole sections.

A branch with a section wholly below it is *summed*. Any other is held with no sum. Sections follow the wiring
and the roster alone, and never a cap or who is present, since each farm that moves shows a step.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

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

    def __init__(self, parents: Mapping[str, str], places: Iterable[str]) -> None:
        """`parents` is by branch, and `places` has each site's innermost branch."""
        self._parents, self._sizes = parents, Counter(places)
        self._paths = {name: path_of(parents, name) for name in (HEAD, *parents, *self._sizes)}
        self._downwards = sorted(self._paths, key=lambda name: (len(self._paths[name]), name))
        least = LEAST_SECTION
        while len(summed := self._above(homes := self._homes(least))) > MAX_SUMMED:
            least += max(least // 8, 1)
        self.summed = tuple(name for name in self._downwards if name in summed)  # parents first
        self._numbers = {name: number for number, name in enumerate((HEAD, *self.summed))}
        self._sections = {name: self._numbers[home] for name, home in homes.items()}

    def path(self, branch_id: str) -> tuple[str, ...]:
        """As `path_of`. A site is under the caps of all of its branch's path."""
        return self._paths.get(branch_id, ())

    def section_of(self, branch_id: str) -> int:
        """The section of the sites that are directly on a branch: 0 for the head's, or as in `summed`."""
        return self._sections[branch_id]

    def sections_below(self, branch_id: str) -> list[int]:
        """The sections whose farms are all under a branch, or under the head."""
        return [number for name, number in self._numbers.items() if branch_id in (HEAD, *self._paths[name])]

    def nearest_summed(self, branch_id: str) -> str:
        """The first summed branch on a path, or else the head."""
        return next((name for name in self.path(branch_id) if name in self._numbers), HEAD)

    def _homes(self, least: int) -> dict[str, str]:
        """For each branch, the one in whose section its own sites are."""
        pools, sections = self._sizes.copy(), {}
        for name in reversed(self._downwards[1:]):
            if pools[name] >= least:
                sections[name] = pools[name]
            else:
                pools[self._parents.get(name, HEAD)] += pools[name]
        if sections and 0 < pools[HEAD] < LEAST_SECTION:
            del sections[min(sections, key=lambda name: (sections[name], name))]
        return {
            name: next((each for each in path if each in sections), HEAD)
            for name, path in self._paths.items()
        }

    def _above(self, homes: Mapping[str, str]) -> set[str]:
        return {name for home in set(homes.values()) for name in self._paths[home]}
