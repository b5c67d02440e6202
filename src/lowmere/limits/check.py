"""The cap check: which allowances to try in a round, and which of them the secure sum shows to be safe."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.feedback.interface import UNMEASURED, Metering
from lowmere.feedback.reconciliation import Reconciliation, reconciled
from lowmere.grid.arrays import Floats, pack, unpack
from lowmere.grid.site import DAY, Feeder
from lowmere.grid.tariff import RoundInputs, caps_kw
from lowmere.limits.bold import CheckedAllowance, bold_choice
from lowmere.limits.envelope import Allowances, SafetyLimits
from lowmere.limits.fleet_bounds import Group, Roster
from lowmere.limits.for_feedback import farms_draw
from lowmere.limits.jump_alarms import jump_alarms, with_peaks
from lowmere.limits.load_alarms import (
    overload_alarms,
    overstated_peaks,
    refusal_notices,
    slot_in_words,
    unchecked_alarms,
    with_forecast,
)
from lowmere.limits.margins import demand_margin, measured
from lowmere.limits.reserve import (
    bold_reserve_kw,
    over_listing_kw,
    reported_excess_kw,
    reserve_kw,
    unchecked_load_kw,
)
from lowmere.limits.safety_limits import (
    FALLBACK_CAP_FRACTION,
    checked_limit,
    expected_load_kw,
    unchecked_limit,
)
from lowmere.limits.scales import CLOSED, OPEN
from lowmere.limits.search import (
    BOLD_OFFSETS,
    OFFSETS,
    Proposer,
    SearchCentre,
    highest_passing,
    line_search,
    next_centre,
    search_points,
    with_low_point,
)
from lowmere.limits.state import CheckState, dump_state, load_state
from lowmere.limits.worst_case import CheckVector, check_layout, read_check_vector
from lowmere.secagg.layout import SumLayout

NOISE_TAIL = 30  # standard deviations that the sum's noise never reaches
_SEARCH = slice(-1 - len(OFFSETS), -1)  # the candidates of the line search


class CheckResult(msgspec.Struct, frozen=True):
    """The evidence for an outcome. Arrays are per slot, for the best that the rule offered."""

    reason: str
    checked_peak_kw: float  # sum and reserve, in the slot with the least to spare
    cap_kw: float  # in that slot
    summed_kw: bytes  # empty without a usable sum
    reserve_kw: bytes
    alarms: tuple[Alarm, ...]
    # The same for the bold allowance, if there is one. Where it is no higher, they are the firm one's.
    bold_summed_kw: bytes = b""
    bold_reserve_kw: bytes = b""
    over_listing: tuple[str, ...] = ()  # farms that report more load than their listed connections


class CandidateSet(NamedTuple):
    """The allowances that one round checks."""

    candidates: tuple[Allowances, ...]  # the rule's own if any, the line search, and last no charging
    # On a metered feeder each point of the line search has a bold allowance too, from a search of its own.
    offered: int  # how many of them, from the first, the rule would publish
    state: bytes

    @property
    def layout(self) -> SumLayout:
        return check_layout(self.candidates)


class CheckDecision(NamedTuple):
    """What a round's check allows."""

    allowances: Allowances | None  # None: refused
    limit: SafetyLimits
    state: bytes
    result: CheckResult


class CapCheck:
    """Holds one feeder's summed worst-case draw, and a reserve for the farms outside it, under its cap."""

    def __init__(self, feeder: Feeder, proposer: Proposer = line_search, noise_kw: float = 100.0) -> None:
        self._proposer, self._roster, self._noise_kw = proposer, Roster(feeder), noise_kw
        self._kwh, self._is_metered = max(self._roster.kwh, 1.0), feeder.metered

    def propose(
        self,
        state: bytes,
        outlook: RoundInputs,
        peaks: Mapping[str, bytes],
        earlier: Allowances | None = None,
    ) -> CandidateSet:
        """The candidates for a round in which farms reported these `peaks`.

        `earlier` allowances are offered in place of the rule's, with lower ones for where they fail.
        """
        before = load_state(state)
        known = with_peaks(before, self._roster.remember(before.peaks, peaks), outlook)
        if not self._is_metered:
            known = replace(known, bold_centre=b"", live_rows=b"", reconciliation=Reconciliation())
        points = self._points(known.search_centre, known, outlook)
        own = self._proposer(points)
        if earlier:
            was = unpack(earlier.firm)
            own = np.array([was, *np.minimum(was, points), np.full(DAY, CLOSED)])
        own = np.clip(own, CLOSED, OPEN)  # Farms refuse any other allowance, whatever the rule.
        # The line search is checked under every rule, because the safety limits are read from it.
        is_search = np.array_equal(own, points)
        rows = [*([] if is_search else own), *points, np.full(DAY, CLOSED)]
        bold = [b""] * len(rows)
        if self._is_metered:
            bold[_SEARCH] = map(pack, self._bold_points(before, known, outlook))
        margin = pack(demand_margin(known))
        candidates = tuple(Allowances(pack(row), margin, each) for row, each in zip(rows, bold, strict=True))
        return CandidateSet(candidates, len(candidates) if is_search else len(own), dump_state(known))

    def check(
        self,
        trial: CandidateSet,
        active: Allowances,
        outlook: RoundInputs,
        checked: Sequence[str],
        summed_kw: Floats | None,
        metering: Metering = UNMEASURED,
    ) -> CheckDecision:
        """What may be published, given the sum of the `checked` farms' vectors, or None if there is none."""
        found = self._check(trial, active, outlook, checked, summed_kw, metering)
        state = load_state(found.state)
        of_meters = metering.alarms + state.reconciliation.alarms(outlook.nominal_cap_kw)
        over = self._roster.over_connection(state.peaks)
        of_farms = jump_alarms(state, outlook.now) + self._roster.connection_alarms(over)
        alarms = found.result.alarms + of_farms + of_meters
        return found._replace(result=replace(found.result, alarms=alarms, over_listing=tuple(over)))

    def after_gap(self, state: bytes, outlook: RoundInputs) -> bytes:
        """The state once the store has lost outcomes: farms may then hold any safety limits."""
        fallback = FALLBACK_CAP_FRACTION * outlook.nominal_cap_kw / self._kwh
        lost = SafetyLimits(outlook.now, pack(np.full(DAY, OPEN)), pack(np.full(DAY, fallback)), b"", b"")
        return dump_state(load_state(state).after(lost))

    def _check(
        self,
        trial: CandidateSet,
        active: Allowances,
        outlook: RoundInputs,
        checked: Sequence[str],
        summed_kw: Floats | None,
        metering: Metering,
    ) -> CheckDecision:
        """Slots are checked apart from each other, so the published allowance takes, in each slot, the
        highest candidate that passed there. If none passed in some slot, the round is refused."""
        state, cap_kw = load_state(trial.state), caps_kw(outlook)
        if metering.revoked is not None:
            state = replace(state, reconciliation=state.reconciliation.without(metering.revoked, outlook.now))
        if summed_kw is None or not checked:
            return self._refuse_unchecked(state, outlook, "no sum could be had", ())
        present, absent = self._roster.split(state.peaks, checked)
        if doubt := self._doubt(summed_kw, trial.layout, present, outlook):
            alarm = Alarm(AlarmKind.SUM_IMPLAUSIBLE, f"the sum is implausible: {doubt}")
            return self._refuse_unchecked(state, outlook, alarm.text, (alarm,))
        summed, slots = read_check_vector(trial.layout.unpack(summed_kw)), np.arange(DAY)
        allowances = np.array([unpack(candidate.firm) for candidate in trial.candidates])
        state = self._reconciled(state, outlook, summed, (present, absent), metering)
        reserves_kw = reserve_kw(allowances, summed, present, absent, state)
        spare_kw = cap_kw - summed.draw_kw - reserves_kw
        passes = summed.draw_kw + reserves_kw <= cap_kw

        rows = highest_passing(allowances, passes)
        safe = CheckedAllowance(
            allowances[rows, slots], summed.draw_kw[rows, slots], reserves_kw[rows, slots]
        )
        idle_reserve_kw = reserves_kw[-1] + absent.hidden_kw - reported_excess_kw(present, absent)
        limit = checked_limit(outlook, safe.allowance, summed, idle_reserve_kw, present, absent, state)
        bold, state = self._bold(trial, state, outlook, summed, (present, absent), safe, metering)
        limit = replace(limit, bold_allowance=pack(bold.allowance)) if bold else limit
        centre = self._next_centre(
            state.search_centre, state, outlook, allowances[_SEARCH], (cap_kw - spare_kw)[_SEARCH]
        )
        state = replace(state, search_centre=centre)
        state = measured(state, summed, outlook.nominal_cap_kw, self._noise_kw).after(limit)

        rows = highest_passing(allowances[: trial.offered], passes[: trial.offered])
        result = _result(summed.draw_kw[rows, slots], reserves_kw[rows, slots], cap_kw, bold)
        unreported, _ = self._roster.split(state.peaks, [i for i in checked if i not in state.peaks])
        state = with_forecast(state, summed, unreported.scale_kw, self._noise_kw)
        alarms = overload_alarms(state, outlook, self._noise_kw)
        result = replace(result, alarms=alarms + overstated_peaks(state.peaks, checked, summed))
        if passes[rows, slots].all():
            passed = replace(
                trial.candidates[0], firm=pack(allowances[rows, slots]), bold=limit.bold_allowance
            )
            return CheckDecision(passed, limit, dump_state(state), result)
        alarms = result.alarms + refusal_notices(unpack(active.firm), safe.allowance, passes[-1])
        return CheckDecision(None, limit, dump_state(state), replace(result, alarms=alarms))

    def _reconciled(
        self,
        state: CheckState,
        outlook: RoundInputs,
        summed: CheckVector,
        groups: tuple[Group, Group],
        metering: Metering,
    ) -> CheckState:
        """The state once the meter has been held against the farms' own draw of the last hour."""
        if not len(summed.last_hour_kw) or not metering.is_in_the_sum:
            return state
        now, cap_kw = outlook.now, outlook.nominal_cap_kw
        farms = farms_draw(summed.last_hour_kw, self._noise_kw, *groups, self._roster.widest_kw, now)
        found = reconciled(state.reconciliation, now, metering.measured_kw, farms, cap_kw)
        return replace(state, reconciliation=found)

    def _bold(
        self,
        trial: CandidateSet,
        state: CheckState,
        outlook: RoundInputs,
        summed: CheckVector,
        groups: tuple[Group, Group],
        firm: CheckedAllowance,
        metering: Metering,
    ) -> tuple[CheckedAllowance | None, CheckState]:
        """The bold allowance, or None with no meter to steer by; and the state with the `FeedbackInputs`."""
        if not len(summed.bold_kw):
            return None, state
        points = np.array([unpack(candidate.bold) for candidate in trial.candidates if candidate.bold])
        # A firm candidate's worst case bounds the draw under the same allowance as a bold one too.
        allowances = np.vstack([points, *(unpack(candidate.firm) for candidate in trial.candidates)])
        draws_kw = np.vstack([summed.bold_kw, summed.draw_kw])
        reserves_kw = bold_reserve_kw(allowances, summed._replace(bold_kw=draws_kw), *groups, state)
        before = state.bold_centre or state.search_centre
        near = slice(len(BOLD_OFFSETS))
        centre = self._next_centre(before, state, outlook, points[near], (draws_kw + reserves_kw)[near])
        candidates, (present, absent) = CheckedAllowance(allowances, draws_kw, reserves_kw), groups
        bold = bold_choice(candidates, firm, caps_kw(outlook), present.kwh, absent.kwh)
        is_granted = metering.is_reading and not state.reconciliation.short_kw
        used = bold if is_granted else firm
        idle_kw = expected_load_kw(summed) + state.reconciliation.other_load_kw()
        span_kw = (used.summed_kw - summed.draw_kw[-1]).clip(0)
        beyond_firm_kw = (used.allowance - firm.allowance) * self._kwh
        firm_span_kw = (firm.summed_kw - summed.draw_kw[-1]).clip(0)
        live_rows = pack([idle_kw, span_kw, beyond_firm_kw, firm_span_kw])
        state = replace(state, bold_centre=centre, live_rows=live_rows)
        return bold if is_granted else None, state

    def _points(self, centre: bytes, state: CheckState, outlook: RoundInputs) -> Floats:
        middle = self._centre(centre, state, outlook)
        return search_points(middle, caps_kw(outlook), self._roster.count, self._kwh)

    def _bold_points(self, before: CheckState, known: CheckState, outlook: RoundInputs) -> Floats:
        """The bold candidates. They make room at once for load that is newly reported beyond a listing."""
        centre = known.bold_centre or known.search_centre
        middle = self._centre(centre, known, outlook)
        if centre and self._roster.over_connection(known.peaks):
            (_, was), (_, now) = (self._roster.split(state.peaks, ()) for state in (before, known))
            middle -= (now.over_listing.excess_kw(1.0) - was.over_listing.excess_kw(1.0)).clip(0) / self._kwh
        points = search_points(middle, caps_kw(outlook), self._roster.count, self._kwh, BOLD_OFFSETS)
        return with_low_point(points)

    def _centre(self, centre: bytes, state: CheckState, outlook: RoundInputs) -> Floats:
        """The allowance that a stored `SearchCentre` expects to meet this round's cap."""
        if centre:
            rows = SearchCentre(*unpack(centre).reshape(-1, DAY))
            return rows.under(unpack(pack(caps_kw(outlook))), self._roster.batteries)
        _, everyone = self._roster.split(state.peaks, ())
        headroom_kw: Floats = caps_kw(outlook) - everyone.peak_kw - over_listing_kw(state, everyone)
        return headroom_kw / self._kwh

    def _next_centre(
        self, centre: bytes, state: CheckState, outlook: RoundInputs, points: Floats, drawn_kw: Floats
    ) -> bytes:
        """The stored `SearchCentre`, moved to where this sum met the cap."""
        before = self._centre(centre, state, outlook)
        return pack(next_centre(before, points, drawn_kw, caps_kw(outlook), self._roster.batteries))

    def _doubt(
        self, summed_kw: Floats, layout: SumLayout, present: Group, outlook: RoundInputs
    ) -> str | None:
        """Why honest farms can't have made this sum. It takes several farms or keepers to make one."""
        if summed_kw.shape != (layout.length,) or not np.isfinite(summed_kw).all():
            return "it is not a row of finite values of the right length"
        sections = layout.unpack(summed_kw)
        summed, slack_kw = read_check_vector(sections), NOISE_TAIL * self._noise_kw + self._roster.widest_kw
        if np.abs(summed.draw_kw[-1]).max() > 5 * outlook.nominal_cap_kw + slack_kw:
            return "the load is many times the cap"
        least_kw = min(sections["demand_kw"].min(), summed.recent_kw, summed.usual_kw)
        draws_kw = np.concatenate([summed.draw_kw, summed.bold_kw])
        if (draws_kw < summed.draw_kw[-1] - slack_kw).any() or least_kw < -slack_kw:
            return "it falls as charging rises, or holds a negative amount"
        if summed.draw_kw[-1].max() < 0.1 * min(present.peak_kw.max(), present.scale_kw):
            return "the load is far below the peaks that the same farms reported"
        return None

    def _refuse_unchecked(
        self, state: CheckState, outlook: RoundInputs, reason: str, alarms: tuple[Alarm, ...]
    ) -> CheckDecision:
        _, everyone = self._roster.split(state.peaks, ())
        cap_kw, load_kw = caps_kw(outlook), unchecked_load_kw(everyone, state)
        limit = unchecked_limit(outlook, everyone, state, alarmed=bool(alarms))
        reported, _ = self._roster.split(state.peaks, state.peaks)
        alarms += unchecked_alarms(reported.peak_kw, outlook)
        result = _result(np.zeros(DAY), load_kw + everyone.charging_kw(unpack(limit.allowance)), cap_kw)
        result = replace(result, reason=reason, summed_kw=b"", alarms=alarms)
        return CheckDecision(None, limit, dump_state(state.after(limit)), result)


def _result(
    summed_kw: Floats, reserve_kw: Floats, cap_kw: Floats, bold: CheckedAllowance | None = None
) -> CheckResult:
    total_kw = summed_kw + reserve_kw
    if bold:
        total_kw = np.maximum(total_kw, bold.summed_kw + bold.reserve_kw)
    slot = int((total_kw - cap_kw).argmax())
    # Never "under the cap": this is a forecast, and only a meter can say that.
    side = (
        "passed the check on last week's load" if total_kw[slot] <= cap_kw[slot] else "forecast over the cap"
    )
    reason = f"{side}: {total_kw[slot]:.0f} of {cap_kw[slot]:.0f} kW at {slot_in_words(slot)}"
    result = CheckResult(
        reason, float(total_kw[slot]), float(cap_kw[slot]), pack(summed_kw), pack(reserve_kw), ()
    )
    if bold:
        return replace(result, bold_summed_kw=pack(bold.summed_kw), bold_reserve_kw=pack(bold.reserve_kw))
    return result
