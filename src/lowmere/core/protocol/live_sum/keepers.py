"""One epoch's keepers, as their owner knows them: their answers in this tick, and their record."""

from collections.abc import Callable, Container

from lowmere.core.protocol.live_sum.presence import PATIENT_TICKS
from lowmere.core.secagg.live.aggregator import agreed
from lowmere.core.secagg.live.shares import Seat, Terms
from lowmere.core.secagg.masked_sum import QUORUM

FAILED_TICKS = 2  # in a row, after which a group is taken to have failed
# A keeper's missed or false answers count for this much less with each tick. It is unreliable above the
# second figure, which 15 misses in a row reach: a reconnection of two minutes is not worth a deal.
MISS_DECAY, MOST_MISSES = 0.95, 10.5


class Keepers:
    """Believes a total on the word of two in a group, and notes which keepers let a tick down."""

    def __init__(self, terms: Terms) -> None:
        self.seats = {seat.card.site_id: seat for group in terms.groups for seat in group}
        self._groups = [[seat.card.site_id for seat in group] for group in terms.groups]
        self._answers: dict[str, tuple[int, ...]] = {}  # in this tick
        self._seated = terms.groups
        self._group_of = {keeper: number for number, group in enumerate(self._groups) for keeper in group}
        self._agreed: dict[int, tuple[int, ...]] = {}  # in this tick: the totals of each group that has
        self._misses, self._failures = dict.fromkeys(self.seats, 0.0), [0] * len(self._groups)
        self._late: set[str] = set()  # Their answers for an earlier tick came in this one.
        self._unanswered = dict.fromkeys(self.seats, 0)  # ticks since each one's last answer, however late

    def add_answer(self, keeper: str, totals: tuple[int, ...]) -> None:
        """Take a keeper's first answer for the tick."""
        if keeper in self.seats:
            self._answers.setdefault(keeper, totals)
            self._unanswered[keeper], number = 0, self._group_of[keeper]
            if total := agreed(
                [self._answers[each] for each in self._groups[number] if each in self._answers]
            ):
                self._agreed[number] = total

    def add_late_answer(self, keeper: str) -> bool:
        """Note an answer for a tick that has ended. Returns whether most keepers have sent one in this."""
        if keeper in self.seats:
            self._late.add(keeper)
            self._unanswered[keeper] = 0
        return 2 * len(self._late) > len(self.seats)

    def silent(self) -> list[str]:
        """The keepers that have not answered in this tick."""
        return [keeper for keeper in self.seats if keeper not in self._answers]

    def totals(self) -> list[tuple[int, ...]]:
        """Each group's totals; none until every group has agreed."""
        return list(self._agreed.values()) if len(self._agreed) == len(self._groups) else []

    def end_tick(self, was_asked: bool, behind: Container[str], is_congested: bool) -> None:
        """Stop waiting for answers. The keepers that are `behind` owe a sketch.

        In congestion, a keeper that is slow lets nobody down.
        """
        silent = self.silent()
        for keeper in silent if was_asked else ():
            self._unanswered[keeper] += 1
        slow = [each for each in silent if is_congested and self._unanswered[each] < PATIENT_TICKS]
        for number, group in enumerate(self._groups):
            sound = [each for each in group if each not in behind and not (was_asked and each in silent)]
            total = self._agreed.get(number)
            # Of two that differ, either may be false.
            if was_asked and (total is not None or len(sound) >= QUORUM):
                sound = [keeper for keeper in sound if self._answers[keeper] == total]
            sound += [keeper for keeper in slow if keeper in group and keeper not in sound]
            self._failures[number] = 0 if len(sound) >= QUORUM else self._failures[number] + 1
            for keeper in group:
                is_missed = keeper not in sound
                self._misses[keeper] = MISS_DECAY * self._misses[keeper] + is_missed
                if is_missed and self._failures[number] >= FAILED_TICKS:
                    self._misses[keeper] = 1 / (1 - MISS_DECAY)
        self._answers, self._agreed, self._late = {}, {}, set()

    def unreliable(self) -> list[str]:
        """The keepers that have often been silent or wrong."""
        return [keeper for keeper in self.seats if self._misses[keeper] > MOST_MISSES]

    def have_failed(self, is_there: Callable[[Seat], bool]) -> bool:
        """Whether a group has stopped agreeing, or too few of its keepers are still there."""
        fewest = min([sum(map(is_there, group)) for group in self._seated])
        return max(self._failures) >= FAILED_TICKS or fewest < QUORUM
