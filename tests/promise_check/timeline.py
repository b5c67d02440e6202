"""The record of `benchmarks/promises`, and what was wrong with the co-op at each moment of it.

An event ended at `t`, and may have begun at `start`. A message's kind is the name of its class.
A fault has some of these traits:

    out          the whole replica was away          cut      it could reach no other
    disk         it came back old or empty           field    it struck farms, meters or load, and no replica
    membership   the list of replicas changed        blind    the feeder's draw could not be measured

A fault of one process has that process's role as its trait. A farm may be `away`, have a `loosened` listing,
or be `deaf`, `silent` or `lying`. A replica may be `slow` or have a wrong `clock`. A `meter` may be faulty.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from typing import Any

from tests.operations_check.record import Event, Record

PROMPT_S = 8.0  # what "within seconds" is given
Cases = Iterator[tuple[Any, Any]]  # for each, whether the rule held, and the evidence
RULES: list[tuple[list[str], Callable[..., Cases]]] = []


def rule(promises: str) -> Callable:
    """Makes a function a rule of these promises. Its docstring says what must hold."""
    return lambda cases: RULES.append((promises.split(), cases)) or cases


def grouped(events: Iterable[Event], *names: str) -> dict[Any, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        key = tuple(getattr(event, name) for name in names)
        groups[key if len(key) > 1 else key[0]].append(event)
    return groups


class HighWater:
    """The highest of some values that was known before a given time."""

    def __init__(self, marks: Iterable[tuple[float, int]] = ()) -> None:
        self._times, self._values = [-math.inf], [0]
        for time_s, value in sorted(marks):
            self.note(time_s, value)

    def note(self, time_s: float, value: int) -> None:
        """Times must not go back."""
        self._times.append(time_s)
        self._values.append(max(value, self._values[-1]))

    def before(self, time_s: float) -> int:
        return self._values[bisect.bisect_left(self._times, time_s) - 1]


class Timeline(Record):
    @cached_property
    def end_s(self) -> float:
        """When the closing disaster began, after which changes may rightly be lost."""
        return min((each.t for each in self["disaster"]), default=math.inf)

    def having(self, field: str) -> list[Event]:
        """The calls that have this field, and ended before the disaster."""
        return [call for call in self["call"] if hasattr(call, field) and call.t < self.end_s]

    @cached_property
    def rounds(self) -> dict[int, Event]:
        """Each round as it was first listed, at `t`."""
        listed = ((call.t, each) for call in reversed(self.having("rounds")) for each in call.rounds)
        return dict(sorted({each["round"]: Event(t=t, **each) for t, each in listed}.items()))

    @cached_property
    def faults(self) -> list[Event]:
        """Each with `healed_s`: when the replicas next settled, or the end of a fault in the field."""
        settled = [each.t for each in self["settle"] if not each.code] + [math.inf]
        for each in self["fault"]:
            each.healed_s = each.t if "field" in each.traits else settled[bisect.bisect(settled, each.t)]
        return self["fault"]

    def touching(self, start: float, end: float) -> list[Event]:
        return [each for each in self.faults if each.start <= end and start <= each.healed_s]

    def throughout(self, trait: str, start: float, end: float) -> list[Event]:
        return [each for each in self.faults if trait in each.traits and each.start < start and end < each.t]

    def statuses_under(self, trait: str, for_s: float) -> Iterator[Event]:
        """Those of farms that had had such a fault for this long."""
        for status in self["status"]:
            if any(
                status.farm in each.nodes for each in self.throughout(trait, status.start - for_s, status.t)
            ):
                yield status

    def is_majority_well(self, start: float, end: float) -> bool:
        """Whether all this time at most a minority had a fault, and none began or ended."""
        faults = [each for each in self.touching(start, end) if "field" not in each.traits]
        struck = {name for each in faults if each.what != "pause worker" for name in each.nodes}
        return all(
            each.start < start
            and end < each.t
            and 2 * len(struck) < each.replicas
            and "membership" not in each.traits
            for each in faults
        )

    def is_spared(self, farm: str, start: float, end: float) -> bool:
        return not any(farm in each.nodes for each in self.touching(start, end))

    def is_undisturbed(self, status: Event, for_s: float) -> bool:
        """Whether for so long before a farm's status neither it nor any replica had a fault."""
        faults = self.touching(status.start - for_s, status.t)
        return all("field" in each.traits and status.farm not in each.nodes for each in faults)

    def is_waking(self, event: Event) -> bool:
        """Just after a pause, a farm's figures are still those of the step before it."""
        faults = self.touching(event.t - 4, event.t)
        return any(each.what == "farm pause" and event.farm in each.nodes for each in faults)

    def seconds(self, step_s: float = 1.0) -> Iterator[float]:
        """From the start of the faults until the farms' last word, or the closing overload."""
        last_s = max((each.t for each in self["status"]), default=0)
        last_s = min([last_s, *(each.start for each in self["overload"])])
        return itertools.takewhile(lambda each: each < last_s, itertools.count(self.setup.t, step_s))
