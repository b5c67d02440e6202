"""A feeder's whole live loop: a controller for its own cap, one for each branch, and one for its export.

Each branch is steered like a small feeder, by its own total in the live sum. The owner sends each group of
farms the tightest of the decisions that bind it, so a farm needs only one grant for its charging.
"""

import math
from collections import ChainMap
from collections.abc import Collection, Iterator, Mapping

import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.site import Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.alarms import on_branch
from lowmere.core.limits.state import load_state
from lowmere.core.live.checking_meters import Answer, Question
from lowmere.core.live.constraint import ConstraintLog
from lowmere.core.live.controller import BINDS_UNDER, FeederController
from lowmere.core.live.export import ExportController
from lowmere.core.live.interface import CapsInForce, Decision, RoundChecked, RoundNews, SentToShares
from lowmere.core.live.means import KEPT_INTERVALS, Flow
from lowmere.core.live.meters import MeterFindings
from lowmere.core.live.record import Handover
from lowmere.core.live.regulator import Measurement
from lowmere.core.live.status import EXPORT, LiveStatus
from lowmere.core.secagg.live.values import Quantity, SumReading


class FeederLoop(FeederController):
    """Steers a feeder under all of its constraints. With only its own cap, it adds nothing."""

    def __init__(self) -> None:
        super().__init__()
        self._branches: dict[str, FeederController] = {}  # in the order of their sections
        self._export: ExportController | None = None
        self._export_log = ConstraintLog(EXPORT)
        self._removed: dict[str, ConstraintLog] = {}  # by name. Their last intervals are still told.
        self._export_steering = False, 0.0  # at the last signal: whether that cap bound, and its reserve
        self.is_urgent = False  # An order is ending charging that leases on export count on.
        self._caps: CapsInForce | None = None
        self._sections = np.zeros(0, np.int64)
        self.meters_branch: Mapping[str, str] = {}  # by meter; empty for one at the feeder's head

    def follow(self, *news: RoundNews) -> None:
        """Take what the round machine has to tell, oldest first."""
        was, logs = self._feeder, {log.name: log for log in self._logs}
        super().follow(*news)
        self._caps = next((each for each in reversed(news) if isinstance(each, CapsInForce)), self._caps)
        if news and self._caps:
            if was and was.sections != self._caps.feeder.sections:
                self._sum = None
            self._follow_branches(self._caps)
            self._follow_export(self._caps.feeder)
            for own in self._branches.values():
                own.log = logs.get(own.log.name, own.log)
            self._removed = {name: log for name, log in logs.items() if log not in self._present_logs}
        if self._export and self._sent and any(isinstance(each, SentToShares) for each in news):
            self.is_urgent = self._has_new_reading = True

    def _follow_branches(self, caps: CapsInForce) -> None:
        feeder, were = caps.feeder, self._branches
        self._branches, self._sections = {}, np.array(feeder.sections if feeder.branches else (), np.int64)
        self._ranges[Quantity.DRAW] = self._ranges[Quantity.DRAW]._replace(sections=self._sections)
        for branch in feeder.branches:
            own = self._branches[branch.branch_id] = were.get(branch.branch_id) or FeederController(branch)
            own.branch, own.responses = branch, self.responses
            outlook = caps.outlook.on_branch(branch.branch_id, branch.cap_kw)
            own.follow(CapsInForce(feeder, outlook), RoundChecked(self._merge_state))
            own.enrol(self._meters_of(branch.branch_id))

    def enrol(self, meter_ids: Collection[str]) -> None:
        """Take the enrolled meters. A mapping gives each one's branch, and otherwise all are at the head."""
        self.meters_branch = meter_ids if isinstance(meter_ids, Mapping) else dict.fromkeys(meter_ids, "")
        super().enrol(self._meters_of(""))
        if self._export:
            self._export.keep_only(self._meters.enrolled)
        for branch_id, own in self._branches.items():
            own.enrol(self._meters_of(branch_id))

    def _meters_of(self, branch_id: str) -> list[str]:
        return [meter_id for meter_id, place in self.meters_branch.items() if place == branch_id]

    def questions(self, now_s: float, reading: SumReading) -> Iterator[tuple[Question, float]]:
        """For the head and each branch with meters: their question, and its total in this sum."""
        if reading is not self._sum:
            return
        for section, own in enumerate([self, *self._branches.values()]):
            if question := own.question(now_s):
                if self._export and self._summed_flows and not section:
                    question = question._replace(least_kw=float(self._summed_flows[0].bounds_alone.least))
                yield question, reading.sections_kw[section][0] if section else reading.total_kw

    def questions_with_no_sum(self, now_s: float) -> list[Question]:
        """For the head and each branch with meters, if its sums have stopped."""
        return [
            asked for own in (self, *self._branches.values()) if (asked := own.question_with_no_sum(now_s))
        ]

    def _caps_at(self, now_s: float) -> list[tuple[ConstraintLog, float, int]]:
        export = [(self._export_log, self._export.cap_kw, -1)] if self._export else []
        return super()._caps_at(now_s) + export

    def read_excess(self, now_s: float, answer: Answer, meter_id: str = "") -> None:
        """Give a meter's answer to the controller of what it measures."""
        if not (branch_id := self.meters_branch.get(meter_id)):
            super().read_excess(now_s, answer, meter_id)
        elif own := self._branches.get(branch_id):
            own.read_excess(now_s, answer, meter_id)

    def read_mean(self, now_s: float, meter_id: str, covered_s: float, kw: float) -> None:
        """Take a meter's mean, and make up for any excess in it, of import or of export."""
        super().read_mean(now_s, meter_id, covered_s, kw)
        if self._export:
            self._export.inherit(now_s, recalled := self._recall.intervals(self._export.cap_kw, -1))
            self._export_log.recall(recalled)

    def _follow_export(self, feeder: Feeder) -> None:
        self._export = None if feeder.export_cap_kw is None else self._export or ExportController()
        if self._export:
            self._export.follow(feeder, load_state(self._merge_state))

    def _note(self, now_s: float, draw: Flow, export: Flow) -> None:
        super()._note(now_s, draw, export)
        if self._export:
            checked = self._checking.checked(now_s, export, self._export.cap_kw, -1)
            self._export_log.note(now_s, checked, self._export.cap_kw, self._possible.mirrored())

    def read_sum(self, now_s: float, reading: SumReading) -> None:
        """Take a live sum, and give each branch its total. One over other sections is dropped."""
        if len(reading.sections_kw) != (int(self._sections.max()) + 1 if len(self._sections) else 0):
            return
        super().read_sum(now_s, reading)
        for section, own in enumerate(self._branches.values() if self._sum is reading else (), 1):
            if not reading.absent[farms := np.flatnonzero(self._sections == section)].all():
                own.read_sum(now_s, reading.of_section(section, farms))

    def decisions(self, now_s: float, connected: Bools) -> list[tuple[Bools, Decision]]:
        """The next signals, each with the farms that may be sent it. No farm is in two."""
        if now_s < self._known_s and self._feeder and self._export:  # The clock was set back.
            found, self._export = self._export.findings, None
            self._follow_export(self._feeder)
            if self._export:
                self._export.inherit_findings(now_s, replace(found, exports_until_s=0.0))
                self._export.inherit(now_s, self._export_log.means.intervals)
        if not (decision := self.tick(now_s, connected)):
            return []
        if not (export := self._export):
            return [signal for signal, _ in self._by_section(now_s, self.recipients, decision)]
        seen, reached = self._measure_export(export, now_s, connected, decision)
        seen = self._export_log.with_clock_error(seen, export.cap_kw)
        sections = list(self._by_section(now_s, self.recipients | reached, decision))
        for (farms, own), _ in sections:
            export.note_grants(now_s, farms, 1.0 if self.is_urgent else own.cut, own.increment)
        self.is_urgent = False
        lease = export.decide(now_s, seen, self._export_log.means.intervals, reached, decision.response_s)
        is_full = lease.export_cut or seen.draw_kw + seen.reserve_kw > (1 - BINDS_UNDER) * export.cap_kw
        self._export_steering = bool(is_full and seen.draw_kw > 0), seen.reserve_kw
        draw_kw, reserves_kw, cap_kw = self.last_import(now_s)
        if self.is_metered and (read := self._meters.reading):
            import_kw = export.dispute.import_kw(now_s, read, (cap_kw, export.cap_kw), decision.response_s)
            draw_kw = import_kw if import_kw < read.kw else draw_kw
        lease = export.sparing(lease, reached, draw_kw, reserves_kw, cap_kw)
        if lease.export_cut:  # Curtailment would hide a probe's dip from the meters.
            self._meters.gain_check.give_up_test(now_s)
        signals = []
        for (farms, own), branch in sections:
            spared = export.sparing(lease, farms, *branch.last_import(now_s)) if branch else lease
            signals.append((farms, own._replace(**spared._asdict())))
        return signals

    def _by_section(
        self, now_s: float, recipients: Bools, decision: Decision
    ) -> Iterator[tuple[tuple[Bools, Decision], FeederController | None]]:
        """Each section's farms and the decision on their charging, with its branch's controller."""
        yield (recipients & (self._sections == 0) if self._branches else recipients, decision), None
        for section, own in enumerate(self._branches.values(), 1):
            is_on_it = self._sections == section
            if its_own := own.tick(now_s, recipients[is_on_it]):
                yield (recipients & is_on_it, _tighter_of(decision, its_own)), own

    def _measure_export(
        self, export: ExportController, now_s: float, connected: Bools, decision: Decision
    ) -> tuple[Measurement, Bools]:
        """The export by the reading that the decision rests on, and the farms that may be given a lease."""
        reached, reading, summed = connected & export.exporters, self._meters.reading, self._fresh_sum(now_s)
        if summed and not self.is_metered:
            seen, checking = export.by_sum(now_s, summed, decision.response_s), self._checking
            answers = checking.shortfalls_kw(now_s), checking.over_cap(now_s, export.cap_kw, -1)
            return export.with_meters(seen, *answers), reached & ~summed.absent
        assert reading
        if summed:
            export.note_charging(summed)
        reading = reading._replace(oldest_s=now_s - decision.reading_age_s)
        return export.by_meters(now_s, reading, self._meters.gain_check.gain, decision.response_s), reached

    @property
    def _logs(self) -> list[ConstraintLog]:
        return [*self._present_logs, *self._removed.values()]

    @property
    def _present_logs(self) -> list[ConstraintLog]:
        branches = [own.log for own in self._branches.values()]
        return [self.log, *branches, *[self._export_log] * bool(self._export)]

    def _alarms(self, now_s: float) -> tuple[Alarm, ...]:
        is_checked = self._fresh_sum(now_s) and not self.is_metered
        return super()._alarms(now_s) + (self._export.alarms() if self._export and is_checked else ())

    def findings(self) -> dict[str, MeterFindings]:
        """What has been found against the meters at the head and on each branch."""
        return dict(ChainMap(super().findings(), *(own.findings() for own in self._branches.values())))

    def inherit(self, now_s: float, last: Handover) -> None:
        """Take over what the last owner measured and found, under every cap."""
        super().inherit(now_s, last)
        for name in sorted(last.intervals.keys() - {log.name for log in self._logs}):
            if max(last.intervals[name], default=-math.inf) >= now_s // INTERVAL_S - KEPT_INTERVALS:
                log = self._export_log if name == EXPORT else ConstraintLog("branch", name.partition(" ")[2])
                self._removed[name] = log
                log.inherit(now_s, last)
        for own in self._branches.values():
            own.inherit(now_s, last)
        if self._export:
            self._export_log.inherit(now_s, last)
            self._export.inherit(now_s, last.intervals.get(EXPORT, {}))
            self._export.inherit_findings(now_s, last.export)
            self._export.keep_only(self._meters.enrolled)

    def handover(self, now_s: float) -> Handover:
        """All that the operator is shown, and that the next owner must go on from."""
        handover = super().handover(now_s)
        return replace(handover, export=self._export.findings) if self._export else handover

    def status(self, now_s: float) -> LiveStatus:
        """The feeder's status, with that of all its constraints."""
        status = super().status(now_s)
        if not (self._branches or self._export):
            return status
        constraints, notices, alarms = list(status.constraints), list(status.notices), list(status.alarms)
        for name, own in self._branches.items():
            own.begin(now_s)
            found = own.status(now_s)
            constraints += found.constraints
            alarms += [on_branch(name, each) for each in found.alarms]
            lacks_sum = (each for each in found.notices if each.kind == AlarmKind.NO_LIVE_SUM)
            notices += [on_branch(name, each) for each in lacks_sum if each not in status.notices]
        if self._export:
            fresh, cap_kw = self._fresh_flows(now_s), self._export.cap_kw
            export = self._checking.checked(now_s, fresh[2], cap_kw, -1) if fresh else None
            steering = (False, 0.0) if status.cut is None else self._export_steering
            constraints.append(
                self._export_log.status(now_s, export, cap_kw, self._source(now_s, cap_kw, -1), steering)
            )
        return replace(status, constraints=tuple(constraints), notices=tuple(notices), alarms=tuple(alarms))


def _tighter_of(feeders: Decision, branchs: Decision) -> Decision:
    """The decision whose grant is within both. A grant only falls as any of these figures gets stricter."""
    return feeders._replace(
        cut=max(feeders.cut, branchs.cut),
        increment=min(feeders.increment, branchs.increment),
        discharge=max(feeders.discharge, branchs.discharge),
        pause_s=max(feeders.pause_s, branchs.pause_s),
    )
