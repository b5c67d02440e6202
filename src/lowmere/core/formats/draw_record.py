"""The record of a feeder's draw in earlier formats. 1 to 3 had no bounds, and kept the import cap apart.

4 and 5 held chosen findings in place of the loop's whole state.
"""

import math
from typing import Any, ClassVar

from msgspec import Struct, msgpack
from msgspec.structs import replace

from lowmere.alarms import Alarm
from lowmere.core.live.backfill import Gaps, MeterBackfill
from lowmere.core.live.checked_sum import CheckedSum
from lowmere.core.live.checking_meters import DOUBTED_S, CheckingMeters
from lowmere.core.live.constraint_log import ConstraintLog
from lowmere.core.live.export_meters import SignDispute, UnlistedExport
from lowmere.core.live.gain_check import TEST_EVERY_S, GainCheck, GainFinding
from lowmere.core.live.gain_estimate import Probe
from lowmere.core.live.means import IntervalMeans, Intervals, MeasuredInterval
from lowmere.core.live.meter_lag import LEAST_SCORE, MOST_TICKS, MeterLag
from lowmere.core.live.meter_monitor import FeederMeterMonitor, MeterFault
from lowmere.core.live.meters import FeederMeters
from lowmere.core.live.record import ConstraintState, DrawRecord, Handover, LoopState
from lowmere.core.live.regulator import Regulator
from lowmere.core.live.status import EXPORT, IMPORT, ConstraintStatus, LiveStatus
from lowmere.core.protocol.codec import converts
from lowmere.core.secagg.live.values import TICK_S

_INTERVAL_FIELDS, _GAIN_FIELDS = 9, 5  # in format 4
_Owed = tuple[int, float, float]  # the first fields of a `Regulator`


class _Findings(Struct, omit_defaults=True):
    """Against the meters at the head or on one branch. 0.6.0 has those up to `gaps`."""

    gain: GainFinding | None = None
    hidden_s: float = 0.0
    about: frozenset[str] = frozenset()
    objected_s: float | None = None
    excesses: dict[str, tuple[float, float]] = {}  # by meter: when it read beyond the sum, and by how much
    confirmed: tuple[float, float] | None = None
    metered_since_s: float | None = None
    gaps: Gaps | None = None
    shortfalls: dict[str, tuple[float, float]] = {}
    compared: dict[str, tuple[MeterFault, ...]] = {}
    allowed_s: float = 0.0
    test_in_s: float = TEST_EVERY_S
    owed: _Owed = (-1, 0.0, 0.0)


class _ExportFindings(Struct):
    unlisted: dict[str, tuple[float, float]] = {}
    sheds_in: int = -1
    exports_until_s: float = 0.0
    refuted_until_s: float = 0.0
    owed: _Owed = (-1, 0.0, 0.0)


class _Handover(Struct, omit_defaults=True):
    status: LiveStatus
    intervals: dict[str, Intervals]
    findings: dict[str, _Findings] = {}
    export: _ExportFindings | None = None


class _Format4(Struct, omit_defaults=True):
    """0.6.0 skips a key that it does not know, but refuses a longer array. So arrays' new ends went apart."""

    FORMAT: ClassVar[int] = 4

    fence: int
    round: int
    wall_s: float
    now_s: float
    loop: _Handover
    inherited_alarms: tuple[Alarm, ...]
    interval_ends: dict[str, dict[int, list[float]]] = {}
    gain_ends: dict[str, list[Any]] = {}
    state: LoopState | None = None  # if an owner of 0.7.0 wrote it


@converts(DrawRecord, 4, 5)
def draw_record_of_format_4(body: bytes) -> DrawRecord:
    """The record, with every restriction that it held."""
    old = msgpack.decode(body, type=_Format4)
    intervals, findings = old.loop.intervals, old.loop.findings
    for name, ends in old.interval_ends.items():
        for at, end in ends.items():
            intervals[name][at] = MeasuredInterval._make([*intervals[name][at][:_INTERVAL_FIELDS], *end])
    for name, end in old.gain_ends.items():
        if gain := findings[name].gain:
            findings[name].gain = GainFinding._make([*gain[:_GAIN_FIELDS], *end])
    loop = Handover(old.loop.status, old.state or _state_of(old.loop, old.now_s))
    return DrawRecord(old.fence, old.round, old.wall_s, old.now_s, loop, old.inherited_alarms)


def _state_of(old: _Handover, now_s: float) -> LoopState:
    export, head = old.export or _ExportFindings(), old.findings.get(IMPORT, _Findings())
    state = LoopState(
        meters=_meters_of(old.status, head),
        dispute=SignDispute(export.exports_until_s, export.refuted_until_s),
    )
    for name, intervals in old.intervals.items():
        found, log = old.findings.get(name, head), ConstraintLog(IntervalMeans(intervals))
        owed = export.owed if name == EXPORT else old.findings.get(name, _Findings()).owed
        state.constraints[name] = ConstraintState(
            log, Regulator(*owed), export.sheds_in, found.gaps or Gaps()
        )
    for status in old.status.constraints:
        log = state.constraints.setdefault(status.name, ConstraintState()).log
        log.over_s, log.heading_over_s = status.over_cap_s or None, status.heading_over_s or None
    for name, found in ({IMPORT: head} | old.findings).items():
        checking = CheckingMeters(objected_s=found.objected_s, confirmed=found.confirmed)
        for side, held in (1, found.excesses), (-1, found.shortfalls):
            for meter_id, (at_s, kw) in held.items():
                if abs(now_s - at_s) < DOUBTED_S:
                    checking.differences.setdefault(meter_id, []).append((now_s, side * kw))
        state.sums[name.partition(" ")[2]] = CheckedSum(checking)
    state.sums[""].unlisted = {meter_id: UnlistedExport(*each) for meter_id, each in export.unlisted.items()}
    return state


def _meters_of(status: LiveStatus, found: _Findings) -> FeederMeters:
    """A finding stands for the evidence that led to it, so only new evidence can undo it."""
    check, lag, monitors = GainCheck(test_in_s=found.test_in_s), MeterLag(), {}
    for meter_id in sorted(status.meters.keys() | found.about):
        faults = status.meters.get(meter_id), *found.compared.get(meter_id, ())
        left_behind_s = -math.inf if "frozen" in faults else math.inf
        monitors[meter_id] = FeederMeterMonitor(float("lower" in faults), left_behind_s, "higher" in faults)
    if found.allowed_s or found.hidden_s:
        lag.ticks = min(round(found.hidden_s / TICK_S), MOST_TICKS)
        lag.scores[max(lag.ticks, 1)] = LEAST_SCORE
    if gain := found.gain:
        sigma_kw = gain.error * gain.dip_kw
        check.finding, check.tested_s = gain, gain.tested_s
        check.probes = [Probe(gain.gain * gain.dip_kw, gain.dip_kw, sigma_kw, gain.dip_kw / sigma_kw**2)]
    return FeederMeters(monitors, check, lag, found.about, MeterBackfill(found.metered_since_s))


class _Interval(Struct, array_like=True):
    covered_s: float
    mean_kw: float
    cap_kw: float
    disputed_kw: float = 0.0
    unseen_kw: float = 0.0

    def converted(self, is_metered: bool) -> MeasuredInterval:
        figures = self.covered_s, self.mean_kw, self.cap_kw, (self.disputed_kw, self.unseen_kw)
        return MeasuredInterval.of_earlier_release(is_metered, *figures)


class _Format3(Struct):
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
    old = msgpack.decode(body, type=_Format3)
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
    status = replace(status, constraints=constraints)
    loop = Handover(status, _state_of(_Handover(status, intervals), old.now_s))
    return DrawRecord(old.fence, old.round, old.wall_s, old.now_s, loop, old.inherited_alarms)
