"""Which values each key may have held in a span of time, going only by what operators asked and were told."""

import math
from collections import defaultdict
from typing import Any, NamedTuple

from tests.operations_check.record import Event, Record, is_in_doubt

LATE_S = 15.0  # A change that is in doubt may still be stored for so long after its call has failed.


class Write(NamedTuple):
    start: float
    end: float
    values: frozenset[Any]  # None: absent
    is_certain: bool


def latest_effect(call: Event) -> float:
    return call.t + LATE_S * is_in_doubt(call)


def may_have_worked(call: Event) -> bool:
    return call.status == 200 or is_in_doubt(call)


class Values:
    def __init__(self, record: Record) -> None:
        self._writes: dict[str, list[Write]] = defaultdict(list)
        first = record.setup.first
        calls = [call for call in record["call"] if may_have_worked(call)]
        for key in {*first, *(key for call in calls for key in getattr(call, "sets", ()))}:
            self._writes[key].append(Write(-math.inf, -math.inf, frozenset([first.get(key)]), True))
        for call in calls:
            # No in-doubt write outlives the disks.
            end = min([latest_effect(call), *(loss.t - 1e-3 for loss in record["loss"] if loss.t > call.t)])
            for key, value in getattr(call, "sets", {}).items():
                self._writes[key].append(Write(call.start, end, frozenset([value]), call.status == 200))
        for event in sorted([*record["loss"], *record.calls("restore")], key=lambda event: event.t):
            if event.kind == "loss":
                self._put_back(event, "", event.t, event.t, True)
            elif may_have_worked(event):
                self._restore(event)

    def _restore(self, call: Event) -> None:
        """Into a running cluster, it puts back the backup's prices and caps, and takes no later cap away."""
        start, end, is_certain = call.start, latest_effect(call), call.status == 200
        self._put_back(call, "price", start, end, is_certain)
        for key in self.named("temporary/"):
            if True in (held := self.during(key, *call.taken)):
                self._writes[key].append(
                    Write(start, end, frozenset([True]), is_certain and None not in held)
                )

    def _put_back(self, event: Event, kinds: str, start: float, end: float, is_certain: bool) -> None:
        for key in self.named(kinds):
            self._writes[key].append(Write(start, end, self.during(key, *event.taken), is_certain))

    def named(self, kinds: str) -> list[str]:
        return [key for key in self._writes if key.startswith(kinds)]

    def during(self, key: str, start: float, end: float) -> frozenset[Any]:
        """A write is gone once another that began after it had ended has been confirmed."""
        writes = self._writes.get(key)
        if not writes:
            return frozenset([None])
        begun = max(write.start for write in writes if write.is_certain and write.end < start)
        return frozenset().union(*(each.values for each in writes if each.start <= end and each.end >= begun))
