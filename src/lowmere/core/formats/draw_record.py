"""The record of a feeder's draw in earlier formats. 1 to 3 had no bounds, and kept the import cap apart.

Owners still write format 4. A replica of 0.6.0 needs it for its status and readiness, and to take a feeder
over with its restrictions. See journal/fixes/store/an-upgrade-that-stopped-rounds.md.
"""

from typing import Any, ClassVar

from msgspec import Struct, field, msgpack
from msgspec.structs import replace

from lowmere.alarms import Alarm
from lowmere.core.live.gain_check import GainFinding
from lowmere.core.live.means import MeasuredInterval
from lowmere.core.live.record import DrawRecord, Handover
from lowmere.core.live.status import IMPORT, ConstraintStatus, LiveStatus
from lowmere.core.protocol.codec import converts, encode


class _Interval(Struct, array_like=True):
    covered_s: float
    mean_kw: float
    cap_kw: float
    disputed_kw: float = 0.0
    unseen_kw: float = 0.0

    def converted(self, is_metered: bool) -> MeasuredInterval:
        figures = self.covered_s, self.mean_kw, self.cap_kw, (self.disputed_kw, self.unseen_kw)
        return MeasuredInterval.of_earlier_release(is_metered, *figures)


class _DrawRecord(Struct):
    fence: int
    round: int
    wall_s: float
    now_s: float
    status: LiveStatus
    intervals: dict[int, _Interval]
    inherited_alarms: tuple[Alarm, ...]
    others: dict[str, dict[int, _Interval]] = {}


@converts(DrawRecord, 1, 2, 3)
def converted_draw_record(body: bytes) -> DrawRecord:
    """The record with its figures, breaches and alarms. No reading of the moment counts as certain."""
    old = msgpack.decode(body, type=_DrawRecord)
    status = old.status
    own = ConstraintStatus(IMPORT, "", status.cap_kw, status.draw_kw, over_cap_s=status.over_cap_s)
    constraints = tuple(
        replace(
            each,
            verdict="not_measured" if each.kw is None else "may_be_over",
            doubt="an earlier release measured it",
            source=status.source,
        )
        for each in (own, *status.constraints)
    )
    intervals = {
        name: {at: each.converted(status.source == "meters") for at, each in found.items()}
        for name, found in ({IMPORT: old.intervals} | old.others).items()
    }
    loop = Handover(replace(status, constraints=constraints), intervals)
    return DrawRecord(old.fence, old.round, old.wall_s, old.now_s, loop, old.inherited_alarms)


_INTERVAL_FIELDS, _GAIN_FIELDS = 9, 5  # in format 4


class _Format4(DrawRecord, frozen=True):
    """0.6.0 skips a key that it does not know, but refuses a longer array. So arrays' new ends go apart."""

    FORMAT: ClassVar[int] = 4

    interval_ends: dict[str, dict[int, list[float]]] = field(default_factory=dict)
    gain_ends: dict[str, list[Any]] = field(default_factory=dict)


def encode_as_format_4(record: DrawRecord) -> bytes:
    """The record's bytes, of which 0.6.0 reads the part that it knows."""
    loop = record.loop
    gains = {name: found.gain for name, found in loop.findings.items() if found.gain}
    findings = {name: replace(loop.findings[name], gain=gain[:_GAIN_FIELDS]) for name, gain in gains.items()}
    shortened = replace(
        loop, intervals=_parts(loop, slice(_INTERVAL_FIELDS)), findings=loop.findings | findings
    )
    gain_ends = {name: list(gain[_GAIN_FIELDS:]) for name, gain in gains.items()}
    figures = record.fence, record.round, record.wall_s, record.now_s, shortened, record.inherited_alarms
    return encode(_Format4(*figures, _parts(loop, slice(_INTERVAL_FIELDS, None)), gain_ends))


def _parts(loop: Handover, fields: slice) -> dict[str, dict[int, Any]]:
    return {name: {at: each[fields] for at, each in found.items()} for name, found in loop.intervals.items()}


@converts(DrawRecord, 4)
def draw_record_of_format_4(body: bytes) -> DrawRecord:
    """The record, with the ends of its arrays if an owner of this release wrote it."""
    old = msgpack.decode(body, type=_Format4)
    intervals, findings = old.loop.intervals, old.loop.findings
    for name, ends in old.interval_ends.items():
        for at, end in ends.items():
            intervals[name][at] = MeasuredInterval._make([*intervals[name][at][:_INTERVAL_FIELDS], *end])
    for name, end in old.gain_ends.items():
        if gain := findings[name].gain:
            findings[name] = replace(findings[name], gain=GainFinding._make([*gain[:_GAIN_FIELDS], *end]))
    return DrawRecord(old.fence, old.round, old.wall_s, old.now_s, old.loop, old.inherited_alarms)
