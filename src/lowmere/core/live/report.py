"""What the operator is shown of the live loop: each constraint's status, the last signal, and the alarms."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.alarms import on_branch
from lowmere.core.live.constraint import Constraint, slot_at
from lowmere.core.live.constraint_log import with_gap
from lowmere.core.live.decide import gap_excess_kw_s
from lowmere.core.live.meters import ALARM_AFTER_S
from lowmere.core.live.record import LoopState, Sent
from lowmere.core.live.regulator import PERIOD_S, make_up_s
from lowmere.core.live.status import IMPORT, ConstraintStatus, LiveStatus

BINDS_UNDER = 0.03  # of its cap: a constraint with less headroom to share out is holding farms back
SIGNAL_SHOWN_S = 2 * PERIOD_S
NO_SUM_AFTER_S = 120.0  # with no live sum, before the operator is told


class Report(NamedTuple):
    """The loop at one moment."""

    now_s: float
    constraints: Sequence[Constraint]
    state: LoopState
    is_metered: bool
    began_s: float  # when its owner took charge
    response_s: float

    def status(self, more_alarms: tuple[Alarm, ...], more_notices: tuple[Alarm, ...]) -> LiveStatus:
        """The whole feeder's."""
        now_s, head, meters = self.now_s, self.constraints[0], self.state.meters
        constraints = tuple(map(self._status_of, self.constraints))
        own, sent, summed = constraints[0], self._sent(head), self.state.sums[""].reading
        so_far = self.state.constraints[IMPORT].log.means.intervals.get(int(now_s // INTERVAL_S))
        if self.is_metered:
            why, taken_s = "no meter has a usable reading", meters.reading and meters.reading.newest_s
        else:
            why, taken_s = "the farms' live sum gives no reading", summed and summed.taken_s
        alarms = [alarm for branch_id in self.state.sums for alarm in self.meter_alarms(branch_id)]
        return LiveStatus(
            draw_kw=own.kw,
            measured_s=None if own.kw is None else taken_s,
            mean_kw=so_far.mean_kw if so_far else own.kw,
            cap_kw=own.cap_kw,
            why_no_signal="" if sent else why,
            meters=meters.faults(now_s) if self.is_metered else {},
            alarms=(*alarms, *more_alarms),
            is_doubted=meters.gain_check.gain < 1,
            over_cap_s=own.over_cap_s,
            response_s=self.response_s,
            notices=(*more_notices, *self._missing_sums()),
            source="meters" if self.is_metered else "farms",
            cut=sent.decision.cut if sent else None,
            increment_kw=sent.decision.increment * sent.seen.battery_kw if sent else 0.0,
            discharge_kw=max(sent.decision.discharge, 0.0) * sent.seen.battery_kw if sent else 0.0,
            discharge=max(sent.decision.discharge, 0.0) if sent else 0.0,
            releases_awards=bool(sent and sent.decision.releases_awards),
            sold_kw=head.sold_kw[slot_at(now_s)],
            allowance_kw=head.allowance_kw[slot_at(now_s)],
            reserves_kw=dict(sent.seen.reserves_kw) if sent else {},
            absent_farms=int(summed.absent.sum()) if summed and not self.is_metered else 0,
            constraints=constraints,
        )

    def _sent(self, constraint: Constraint) -> Sent | None:
        sent = self.state.constraints[constraint.name].sent
        return sent if sent and 0 <= self.now_s - sent.at_s <= SIGNAL_SHOWN_S else None

    def _status_of(self, constraint: Constraint) -> ConstraintStatus:
        now_s, own = self.now_s, self.state.constraints[constraint.name]
        flow = self.state.source(constraint, self.is_metered).flow(now_s, constraint)
        sent, summed = self._sent(constraint), self.state.sums[constraint.branch_id]
        charging_kw = sent.seen.draw_kw - sent.seen.load_kw if sent else -math.inf
        status = own.log.status(now_s, constraint, flow, flow.bounds.most - charging_kw if flow else math.inf)
        if not (self.is_metered or summed.checking.over_cap(now_s, status.cap_kw, constraint.side)):
            status = replace(status, source="farms")
        if sent:
            is_full = flow and flow.kw + sent.seen.reserve_kw > (1 - BINDS_UNDER) * status.cap_kw
            binds = (sent.decision.cut or is_full) and (constraint.side > 0 or sent.seen.draw_kw > 0)
            status = replace(status, binds=bool(binds), reserved_kw=float(sent.seen.reserve_kw))
        if unmeasured_s := own.gaps.as_of(now_s):
            highest_kw = (constraint.exporters or constraint.sums).highest_kw
            status = with_gap(status, unmeasured_s, highest_kw - own.log.caps.in_gaps_kw(now_s, constraint))
        if excess_kw_s := gap_excess_kw_s(now_s, constraint, own, self.is_metered):
            held_back_kw = min(excess_kw_s / make_up_s(now_s, self.response_s), status.cap_kw)
            unmeasured_s += own.unwatched_s(now_s)
            status = replace(status, unmeasured_s=unmeasured_s, held_back_kw=float(held_back_kw))
        return status

    def meter_alarms(self, branch_id: str) -> Sequence[Alarm]:
        """About the meters on one branch, or at the head."""
        if self.is_metered:
            return self.state.meters.alarms(self.now_s, self.began_s)
        summed, found = self.state.sums[branch_id], []
        if summed.meter_ids and self.now_s - self.began_s >= ALARM_AFTER_S:
            if len(self.state.sums) == 1:
                text = "the feeder has one meter of the two needed, so the farms' live sum steers it"
                found.append(Alarm(AlarmKind.SECOND_METER_MISSING, text))
            found += summed.checking.alarms(summed.meter_ids)
        if summed.fresh(self.now_s) and any(each.exporters for each in self.constraints):
            found += summed.export_alarms()
        return [on_branch(branch_id, each) for each in found] if branch_id else found

    def _missing_sums(self) -> list[Alarm]:
        text = "the live sum gives no reading, so farms keep to their fallback allowances"
        notice, sums = Alarm(AlarmKind.NO_LIVE_SUM, text), self.state.sums
        summed = (each.branch_id for each in self.constraints if each.side > 0 and each.members.any())
        silent = [at for at in summed if sums[at].silence_s(self.now_s, self.began_s) >= NO_SUM_AFTER_S]
        return (
            [] if self.is_metered else [notice] if "" in silent else [on_branch(at, notice) for at in silent]
        )
