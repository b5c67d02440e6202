"""The cap check of one round: which allowances to try, and which of them the inequality shows to be safe.

Arrays are by slot, or candidate x slot. `inequality.py` has the inequality, and docs/cap-check.md the whole.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Feeder
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.limits import alarms, search, seen, settings
from lowmere.core.limits.bids import NO_SALE, ceilings
from lowmere.core.limits.clearing import cleared, with_price
from lowmere.core.limits.envelope import Allowances, DesignEvent, SafetyLimits
from lowmere.core.limits.fallback import site_tag, with_fallback
from lowmere.core.limits.fleet_bounds import Group, Roster
from lowmere.core.limits.for_feedback import farms_draw, live_rows, live_rows_without_a_sum
from lowmere.core.limits.held_batteries import as_held, with_listings
from lowmere.core.limits.inequality import CheckedAllowance, Terms, highest_safe
from lowmere.core.limits.peaks import MOST_ROUNDED_DOWN
from lowmere.core.limits.reserve import absent_terms, highest_within, load_shape, stale_charging_kw
from lowmere.core.limits.safety_limits import required_discharge, share_scale
from lowmere.core.limits.scales import BID_SPAN, CLOSED, OPEN
from lowmere.core.limits.state import CUT_OFF_AFTER, MOST_CUT_OFF, CheckState, dump_state, load_state
from lowmere.core.limits.uninstalled import Uninstalled
from lowmere.core.limits.worst_case import CheckVector, check_layout, design_shift, read_check_vector
from lowmere.core.live.interface import UNMEASURED, Metering
from lowmere.core.live.reconciliation import Reconciliation, reconciled
from lowmere.core.secagg.layout import SumLayout

_SEARCH = slice(-1 - search.POINTS, -1)  # the candidates of the line search
# The design event is the disturbance that an allowance must withstand: more demand, with farms' routines on
# time, late or early. A farm's check vector holds only one of those three time shifts for each candidate. So
# every candidate uses the shift that last added most draw, except the search's second point (the rival). That
# tries the other two in turn, and is so close to the first (the top) that the worse event counts for both.
# For the coming intervals, which are dispatched, the vector holds every shift of every day as well.
_TOP, _RIVAL = _SEARCH.start, _SEARCH.start + 1
# The allowances to try with no search: charging up to the baseline, and none.
_ZERO_AND_CLOSED = np.array([np.zeros(DAY), np.full(DAY, CLOSED)])


class CheckResult(msgspec.Struct, frozen=True):
    """The evidence for an outcome. Arrays are packed, in kW by slot, for the best that the rule offered."""

    reason: str
    checked_peak_kw: float  # the inequality's left side, in the slot with the least to spare
    cap_kw: float  # in that slot
    summed_kw: bytes  # empty without a usable sum
    reserve_kw: bytes  # all that is added to the sum: `Terms.reserve_kw` plus the margin
    alarms: tuple[Alarm, ...]
    # The same for a sale of bids, if there is one. In slots that it doesn't sell they are the firm ones.
    bold_summed_kw: bytes = b""
    bold_reserve_kw: bytes = b""
    over_listing: tuple[str, ...] = ()  # farms that report more load than their listed connections
    # Every term of the inequality, by its name in `Terms`. One that is zero throughout is left out.
    terms: dict[str, bytes] = {}
    bold_terms: dict[str, bytes] = {}
    safety: float = 1.0  # the feeder's, by which the margin was multiplied
    allowance: bytes = b""  # the firm one that `terms` are for
    tightest_slot: int = 0  # that `checked_peak_kw` is in


class CandidateSet(NamedTuple):
    """The allowances that one round checks."""

    # The rule's own if any, the line search, and last no charging. On a metered feeder the first has the
    # headroom, which asks farms for bids.
    candidates: tuple[Allowances, ...]
    offered: int  # how many of them, from the first, the rule would publish
    state: bytes

    @property
    def layout(self) -> SumLayout:
        """The sections of the secure sum that checks them."""
        return check_layout(self.candidates)


class CheckDecision(NamedTuple):
    """What a round's check allows."""

    allowances: Allowances | None  # None: refused
    limit: SafetyLimits
    state: bytes
    result: CheckResult


class _Sum(NamedTuple):
    """A usable sum, with the farms that are in it and those that are not."""

    values: CheckVector
    checked: Group
    absent: Group
    ids: Sequence[str]  # of the checked farms
    fallback: Floats | float = OPEN  # the most that this outcome's fallback allowance will be


class CapCheck:
    """Holds one feeder's summed draw, its reserve and its margin under its cap."""

    def __init__(
        self, feeder: Feeder, proposer: search.Proposer = search.line_search, noise_kw: float = 100.0
    ) -> None:
        """`noise_kw` is the mean of the noise in each value of the secure sum."""
        self._feeder, self._proposer, self._noise_kw = feeder, proposer, noise_kw
        self._roster, self._shift = Roster(feeder), round(feeder.design_shift_h * INTERVALS_PER_HOUR)
        self._listed_uninstalled = Uninstalled.of(feeder)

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
        before, cap_kw, batteries = load_state(state), caps_kw(outlook), self._roster.batteries
        known = alarms.with_peaks(before, self._roster.remember(before.peaks, peaks), outlook)
        lost = {*before.without_readings, *peaks} - {site_id for site_id in peaks if peaks[site_id]}
        known = replace(known, without_readings=tuple(sorted(lost & known.peaks.keys())))
        known = replace(known, silent=tuple(sorted(self._roster.outside(peaks))))
        if not self._feeder.metered:
            known = replace(
                known, unsold_kw=b"", usual_price=b"", live_rows=b"", reconciliation=Reconciliation()
            )
            known = replace(known, uninstalled_load=b"")
        expected = self._expected(known.search_centre, before, known, cap_kw)
        if not known.search_centre:  # The peaks leave out the one-off, which is much of a small feeder's cap.
            expected -= self._one_off_kw(*self._roster.split(known.peaks, ())) / max(batteries.kwh, 1.0)
        points = search.search_points(expected, cap_kw, batteries, self._noise_kw)
        own = self._proposer(points)
        if earlier:
            was = unpack(earlier.firm)
            own = np.array([was, *np.minimum(was, points), np.full(DAY, CLOSED)])
        own = np.clip(own, CLOSED, OPEN)  # Farms refuse any other allowance, whatever the rule.
        # The line search is checked under every rule, because the safety limits are read from it.
        is_search = np.array_equal(own, points)
        rows = [*([] if is_search else own), *points, np.full(DAY, CLOSED)]
        events = [self._design_event(known.worst_shifts())] * len(rows)
        events[_RIVAL] = self._design_event(_rival_shifts(known, outlook.now))
        headroom = [b""] * len(rows)
        if self._feeder.metered:
            headroom[0] = self._headroom(before, known, cap_kw)
        candidates = tuple(map(Allowances, map(pack, rows), headroom, events))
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
        state = with_listings(load_state(trial.state), self._feeder.installed_sites, checked, outlook.now)
        feeder = self._as_farms_have_it(trial, state)
        cap_check = self if feeder == self._feeder else CapCheck(feeder, self._proposer, self._noise_kw)
        return cap_check._decide(trial, state, active, outlook, checked, summed_kw, metering)

    def _as_farms_have_it(self, trial: CandidateSet, state: CheckState) -> Feeder:
        """The feeder with the batteries that farms may charge by, and the design event that they replayed.

        An owner that took over in mid-round may have read a newer event than the candidates hold.
        """
        return replace(
            self._feeder,
            sites=tuple(as_held(site, state) for site in self._feeder.sites),
            design_rise=trial.candidates[0].event.rise,
            design_shift_h=design_shift(trial.candidates) / INTERVALS_PER_HOUR,
        )

    def _decide(
        self,
        trial: CandidateSet,
        state: CheckState,
        active: Allowances,
        outlook: RoundInputs,
        checked: Sequence[str],
        summed_kw: Floats | None,
        metering: Metering,
    ) -> CheckDecision:
        if metering.revoked is not None:
            state = replace(state, reconciliation=state.reconciliation.without(metering.revoked, outlook.now))
        present, absent = self._roster.split(state.peaks, checked, state.without_readings, state.jumps)
        if summed_kw is None or not checked:
            found = self._without_a_sum(state, outlook, None)
        elif doubt := alarms.implausible_sum(
            summed_kw, trial.layout, present, outlook, self._noise_kw, self._roster.widest_kw
        ):
            found = self._without_a_sum(state, outlook, Alarm(AlarmKind.SUM_IMPLAUSIBLE, doubt))
        else:
            summed = _Sum(read_check_vector(trial.layout.unpack(summed_kw)), present, absent, checked)
            state = self._updated_state(state, outlook, summed, metering)
            absent.highest_kw = seen.absent_highest_kw(state, self._roster, absent)
            found = self._with_a_sum(trial, state, active, outlook, summed, metering)
            raised = alarms.overload_alarms(state, outlook, self._noise_kw)
            raised += alarms.overstated_peaks(state.peaks, checked, summed.values)
            found = found._replace(result=replace(found.result, alarms=raised + found.result.alarms))
        over = self._roster.over_connection(state.peaks)
        raised = found.result.alarms + alarms.jump_alarms(state, outlook.now)
        raised += self._roster.connection_alarms(over) + metering.alarms
        raised += state.reconciliation.alarms(outlook.nominal_cap_kw)
        raised += self._uninstalled(state).alarms(outlook.nominal_cap_kw)
        return found._replace(result=replace(found.result, alarms=raised, over_listing=tuple(over)))

    def after_gap(self, state: bytes, outlook: RoundInputs) -> bytes:
        """The state once the store has lost outcomes: farms may then hold any safety limits."""
        fallback = self._feeder.lowest_cap_kw / max(self._roster.kwh, 1.0)
        lost = SafetyLimits(outlook.now, pack(np.full(DAY, OPEN)), pack(np.full(DAY, fallback)), b"", b"")
        return dump_state(replace(load_state(state), sums_missed={}).after(lost))

    # The terms.

    def _terms(self, tried: Floats, draw_kw: Floats, summed: _Sum, state: CheckState) -> Terms:
        """The terms that firm and bold share: the sum, the reserve, and absent farms' margin."""
        values, checked, absent, *_ = summed
        absent_part = absent.count / max(self._roster.count, 1)
        shapes = (load_shape(kw, absent_part) for kw in (values.draw_kw[-1], values.demand_kw))
        terms = absent_terms(
            absent, tried, state.any_allowance(), self._feeder.design_rise, self._shift, *shapes
        )
        stale_kw = stale_charging_kw(checked, tried, state.stale_allowance())
        # A farm that has missed this many sums has only its fallback allowance: the last outcome listed it as
        # cut off, and older ones have lapsed. `unusable_kw` is the charging reserved for it beyond that.
        in_fallback = self._roster.batteries_of(state.having_missed(CUT_OFF_AFTER + 1))
        unusable_kw = in_fallback.charging_kw(np.maximum(tried, state.any_allowance()))
        unusable_kw -= in_fallback.charging_kw(
            np.maximum(np.minimum(tried, summed.fallback), state.any_fallback())
        )
        return terms._replace(
            summed_kw=draw_kw,
            absent_charging_kw=terms.absent_charging_kw + stale_kw - unusable_kw,
            other_load_kw=terms.other_load_kw + state.reconciliation.other_load_kw(),
            over_listing_kw=terms.over_listing_kw + checked.over_listing.excess_kw(MOST_ROUNDED_DOWN),
        )

    def _firm_candidates(
        self,
        tried: Floats,
        adds_kw: Floats,
        seen_kw: Floats,
        moved_kw: Floats,
        summed: _Sum,
        state: CheckState,
        each_adds_kw: Floats | None = None,
    ) -> CheckedAllowance:
        """Each firm candidate with all its terms.

        `adds_kw` is what the design event adds to the sum. It raises what was `seen_kw`, and the spread, too.
        `moved_kw` is what the worst day adds to that, if the event brings it here from another slot.
        `each_adds_kw` is from `CheckVector.each_event_adds_kw`: the terms hold each of those events too.
        """
        (values, checked, absent, ids, _), rise = summed, self._feeder.design_rise
        terms, is_open = self._terms(tried, values.draw_kw, summed, state), tried > CLOSED
        unlisted_kw, deviation_kw = checked.over_listing.excess_kw, np.sqrt(values.variance.clip(0))
        event_kw = adds_kw.clip(0) + rise * seen_kw
        seen_kw = np.maximum(seen_kw, settings.WORST_DAY_SIGMAS * deviation_kw)
        spread_kw = settings.SPREAD_SIGMAS * (1 + rise) * deviation_kw
        # A worst day that is moved here is such a difference from day to day, so the spread goes towards it.
        event_kw = event_kw + (moved_kw - (1 + rise) * seen_kw - spread_kw).clip(0)
        if each_adds_kw is not None:
            on_time_kw, any_kw = each_adds_kw[:, self._shift].max(1), each_adds_kw.max((1, 2))
            event_kw = np.maximum(event_kw, np.maximum(on_time_kw, any_kw - spread_kw) - seen_kw)
        event_kw += highest_within(unlisted_kw(MOST_ROUNDED_DOWN * (1 + rise)), self._shift)
        event_kw -= unlisted_kw(MOST_ROUNDED_DOWN)
        hidden_kw = self._roster.most_hidden_kw(state.peaks, ids, tried)
        one_off_kw: Floats = np.maximum(self._one_off_kw(checked, absent), hidden_kw)
        terms = terms._replace(
            seen_kw=terms.seen_kw + is_open * seen_kw,
            event_kw=terms.event_kw + is_open * event_kw,
            spread_kw=np.hypot(terms.spread_kw, is_open * spread_kw),
            one_off_kw=np.maximum(terms.one_off_kw, is_open * one_off_kw),
        )
        return CheckedAllowance(tried, self._uninstalled(state).in_firm(terms, is_open, rise))

    def _fallback_terms(self, summed: _Sum, state: CheckState, now: int) -> Terms:
        """The firm terms before any charging, for farms that hear nothing.

        They may store all their sun, and a fallback may leave too little charging to absorb any of the
        design event, or of their spread.
        """
        values, checked, *_ = summed
        load_kw = np.maximum(values.expected_load_kw(now), values.demand_kw)
        unabsorbed = values._replace(
            draw_kw=np.array([load_kw, values.draw_kw[-1]]),
            event_kw=(1 + self._feeder.design_rise) * highest_within(load_kw, self._shift)[None],
            variance=np.maximum(values.variance, settings.ABSENT_SPREAD**2 * checked.peak_squares),
        )
        adds_kw = unabsorbed.event_adds_kw()
        seen_kw = seen.in_fallback_kw(state, values, now, load_kw, self._shift)
        moved_kw = seen.moved_kw(state, self._feeder.design_rise, self._shift)
        found = self._firm_candidates(
            _ZERO_AND_CLOSED, adds_kw, seen_kw, moved_kw, summed._replace(values=unabsorbed), state
        )
        return found.at(0).terms._replace(absent_charging_kw=np.zeros(DAY))

    def _one_off_kw(self, checked: Group, absent: Group) -> Floats:
        """The term for a load that the week never showed: a few farms' peaks."""
        average_kw = (checked.peak_kw + absent.peak_kw).max() / max(checked.count + absent.count, 1)
        return np.full(
            DAY, max(settings.ONE_OFF_FARMS * average_kw, settings.LEAST_ONE_OFF * self._feeder.cap_kw)
        )

    def _uninstalled(self, state: CheckState) -> Uninstalled:
        return self._listed_uninstalled._replace(measured=state.uninstalled_load)

    def _bid_terms(self, headroom: bytes, summed: _Sum, state: CheckState, now: int) -> Terms:
        """Step x slot, with NO_SALE last: the terms that a live signal leaves.

        A farm can't know whether its bids were in the sum, so absent farms are reserved for at the ceilings.
        The signal answers for all that has not been seen. What is left of the margin is the spread of absent
        farms, since P3 is about their true load, and their peaks only suggest it.
        """
        tried = np.vstack([ceilings(unpack(headroom)), np.zeros(DAY)])
        draw_kw = np.tile(summed.values.draw_kw[-1], (len(tried), 1))
        draw_kw[:NO_SALE, slots_from(now)[:BID_SPAN]] = summed.values.bid_kw
        terms = self._uninstalled(state).in_bold(self._terms(tried, draw_kw, summed, state), tried > CLOSED)
        seen_kw = terms.seen_kw + (tried > CLOSED) * seen.under_bids_kw(summed.values, now)
        return terms._replace(seen_kw=seen_kw, event_kw=np.zeros_like(tried))

    # The decisions.

    def _with_a_sum(
        self,
        trial: CandidateSet,
        state: CheckState,
        active: Allowances,
        outlook: RoundInputs,
        summed: _Sum,
        metering: Metering,
    ) -> CheckDecision:
        """Each slot is checked by itself. If nothing that the rule offered passes in one, it is refused."""
        cap_kw, safety, (values, checked, absent, *_) = caps_kw(outlook), self._feeder.safety, summed
        tried = np.array([unpack(candidate.firm) for candidate in trial.candidates])
        adds_kw = values.event_adds_kw()
        adds_kw[[_TOP, _RIVAL]] = adds_kw[[_TOP, _RIVAL]].max(0)
        each_adds_kw = values.each_event_adds_kw(tried, checked, outlook.now)
        adds_kw = np.maximum(adds_kw, each_adds_kw[:, :, :-1].mean(2).max(1))
        all_cut_off = self._fallback_terms(summed, state, outlook.now)
        unsummed = state.peaks.keys() - set(summed.ids)
        widest = self._limit(state, outlook, np.full(DAY, OPEN), all_cut_off, np.zeros(DAY), unsummed)
        summed = summed._replace(fallback=unpack(widest.fallback_allowance))
        seen_kw = seen.under_candidates_kw(state, values, outlook.now)
        moved_kw = seen.moved_kw(state, self._feeder.design_rise, self._shift)
        moved_kw[slots_from(outlook.now)[:BID_SPAN]] = 0  # There, the sum holds the moved days themselves.
        candidates = self._firm_candidates(tried, adds_kw, seen_kw, moved_kw, summed, state, each_adds_kw)
        firm = offered = highest_safe(candidates, cap_kw, safety, checked.kwh, absent.kwh)
        if trial.offered < len(trial.candidates):
            own = candidates.at(slice(trial.offered))
            offered = highest_safe(own, cap_kw, safety, checked.kwh, absent.kwh, most=own.allowance.max(0))
        state = replace(state, search_centre=self._next_centre(candidates.at(_SEARCH), cap_kw))

        idle, load_kw = candidates.at(-1).terms, values.expected_load_kw(outlook.now)
        sale, bold = b"", None
        if headroom := trial.candidates[0].headroom:
            steps = self._bid_terms(headroom, summed, state, outlook.now)
            if metering.is_reading and not state.reconciliation.short_kw:
                sale, bold = cleared(steps, firm.terms, cap_kw, safety, outlook.now)
                state = replace(state, usual_price=with_price(state.usual_price, sale, outlook.now))
            unsold_kw = (steps.total_kw(safety) - steps.absent_charging_kw)[NO_SALE]
            rows = live_rows(load_kw + idle.uninstalled_kw + idle.other_load_kw, idle, firm, bold)
            state = replace(state, unsold_kw=pack(unsold_kw), live_rows=rows, is_span_estimated=False)

        guessed = idle._replace(absent_load_kw=idle.absent_load_kw + absent.hidden_kw)
        stale_kw = stale_charging_kw(checked, tried[-1], state.stale_allowance())
        unsure_kw = self._uninstalled(state).likely_kw - idle.uninstalled_kw
        discharge = required_discharge(cap_kw, load_kw, guessed, checked.kwh, unsure_kw, stale_kw)
        limit = self._limit(state, outlook, firm.allowance, all_cut_off, discharge, unsummed)
        tags = [site_tag(site_id) for site_id in state.having_missed(CUT_OFF_AFTER)]
        limit = replace(limit, cut_off=np.array(tags, "<u4").tobytes())
        limit = replace(limit, cleared=sale, usual_price=state.usual_price) if sale else limit
        state_after, result = dump_state(state.after(limit)), _result(offered, bold, cap_kw, safety)
        if (offered.terms.total_kw(safety) <= cap_kw).all():
            passed = replace(trial.candidates[0], firm=pack(offered.allowance))
            return CheckDecision(passed, limit, state_after, result)
        notices = alarms.refusal_notices(unpack(active.firm), firm.allowance, idle.total_kw(safety) <= cap_kw)
        return CheckDecision(None, limit, state_after, replace(result, alarms=notices))

    def _without_a_sum(self, state: CheckState, outlook: RoundInputs, doubt: Alarm | None) -> CheckDecision:
        """A refusal, whose limit keeps the inequality with every farm absent and at its peak.

        Farms that were silent in this round won't hear it. They charge by the last outcome or a fallback.
        """
        cap_kw, safety, held = caps_kw(outlook), self._feeder.safety, state.any_allowance()
        state = replace(state, sums_missed={})  # This outcome lists nobody as cut off.
        nobody, everyone = self._roster.split(state.peaks, (), jumps=state.jumps)
        all_left = seen.with_departures(state, CheckState(peaks=state.peaks), self._roster, ())
        everyone.highest_kw = seen.absent_highest_kw(all_left, self._roster, everyone)

        def terms_at(allowance: Floats) -> Terms:
            terms = absent_terms(everyone, allowance, allowance, self._feeder.design_rise, self._shift)
            terms = self._uninstalled(state).in_firm(terms, allowance > CLOSED, self._feeder.design_rise)
            return terms._replace(
                other_load_kw=terms.other_load_kw + state.reconciliation.other_load_kw(),
                seen_kw=np.maximum(terms.seen_kw, (allowance > CLOSED) * seen.until_next_sum_kw(state)),
                one_off_kw=np.maximum(
                    terms.one_off_kw, (allowance > CLOSED) * self._one_off_kw(nobody, everyone)
                ),
            )

        candidates = CheckedAllowance(_ZERO_AND_CLOSED, terms_at(_ZERO_AND_CLOSED))
        safe = highest_safe(candidates, cap_kw, safety, 0.0, everyone.kwh).allowance
        silent, hearing = self._roster.split(state.peaks, state.silent)
        silent_kw = silent.charging_kw(np.maximum(state.stale_allowance(), state.any_fallback()))
        left = hearing.allowance_for(everyone.charging_kw(safe) - silent_kw)
        left = np.where(silent_kw > silent.charging_kw(safe), left, safe)
        # Others too may miss this outcome and keep the higher allowance that they hold. With no sum to count
        # them by, lower the new one by half of the difference, which offsets up to a third of the farms' kWh.
        safe = np.minimum(left, safe - (held - safe).clip(0) / 2)
        if doubt and state.allowances:  # Spoiling a sum must gain nobody anything.
            safe = np.minimum(safe, unpack(state.allowances[-1]))
        safe = np.where(safe > 0, safe, CLOSED)
        idle = Terms(*np.zeros((len(Terms._fields), DAY)))
        idle = idle._replace(absent_load_kw=silent.peak_kw, absent_charging_kw=silent_kw)
        unsure_kw = self._uninstalled(state).likely_kw + state.reconciliation.other_load_kw()
        hearing_kw = everyone.peak_kw - silent.peak_kw
        discharge = required_discharge(cap_kw, hearing_kw, idle, hearing.kwh, unsure_kw)
        limit = self._limit(state, outlook, safe, candidates.at(0).terms, discharge, set(state.silent))
        reported, _ = self._roster.split(state.peaks, state.peaks)
        raised = alarms.unchecked_alarms(reported.peak_kw, silent_kw, outlook)
        charging_kw = hearing.charging_kw(safe) + np.maximum(silent.charging_kw(safe), silent_kw)
        terms = terms_at(safe)._replace(absent_charging_kw=charging_kw)
        result = replace(
            _result(CheckedAllowance(safe, terms), None, cap_kw, safety),
            reason=doubt.text if doubt else "no secure sum",
            summed_kw=b"",
            alarms=(doubt, *raised) if doubt else raised,
        )
        rows = live_rows_without_a_sum(state, everyone, safe)
        state = replace(state, live_rows=rows, is_span_estimated=bool(rows))
        return CheckDecision(None, limit, dump_state(state.after(limit)), result)

    def _limit(
        self,
        state: CheckState,
        outlook: RoundInputs,
        safe: Floats,
        all_cut_off: Terms,
        discharge: Floats,
        missing: set[str],
    ) -> SafetyLimits:
        """The limits. Farms `missing` from this round, or gone from the sum, may keep an older fallback."""
        limit = SafetyLimits(outlook.now, pack(safe), b"", pack(share_scale(outlook)), pack(discharge))
        load_kw = all_cut_off.total_kw(self._feeder.safety)
        away = self._roster.batteries_of(missing.union(*(each.site_ids for each in state.departures)))
        firm_cap_kw, kwh = self._feeder.lowest_cap_kw, self._roster.kwh
        return with_fallback(limit, outlook, firm_cap_kw, load_kw, kwh, away.kwh, state.any_fallback())

    # What one round carries to the next.

    def _updated_state(
        self, state: CheckState, outlook: RoundInputs, summed: _Sum, metering: Metering
    ) -> CheckState:
        """The state with what this sum shows of the last hour's miss, the design event and the meters."""
        (values, checked, absent, ids, _), now = summed, outlook.now
        after = seen.with_sum(seen.with_summed(state, self._roster, ids), values, now, self._noise_kw)
        state = seen.with_departures(state, after, self._roster, ids)
        adds_kw = values.event_adds_kw()
        worst = np.where(adds_kw[_RIVAL] > adds_kw[_TOP], _rival_shifts(state, now), state.worst_shifts())
        state = replace(state, worst_shift=pack(worst))
        missing = sorted(self._roster.missing_from(ids), key=lambda i: -state.sums_missed.get(i, 0))
        state = replace(
            state, sums_missed={i: state.sums_missed.get(i, 0) + 1 for i in missing[:MOST_CUT_OFF]}
        )
        unreported, _ = self._roster.split(state.peaks, [i for i in ids if i not in state.peaks])
        state = alarms.with_forecast(state, values, now, unreported.scale_kw, self._noise_kw)
        if not len(values.last_hour_kw) or not metering.is_in_the_sum:
            return state
        farms = farms_draw(values.last_hour_kw, self._noise_kw, checked, absent, self._roster.widest_kw, now)
        uninstalled, meter_kw = self._uninstalled(state), metering.measured_kw
        found = reconciled(
            state.reconciliation, now, meter_kw, uninstalled.widened(farms, now), outlook.nominal_cap_kw
        )
        measured = uninstalled.measured_again(now, meter_kw, farms, found)
        return replace(state, reconciliation=found, uninstalled_load=measured)

    def _design_event(self, shifts: NDArray[np.intp]) -> DesignEvent:
        """The operator's event, with routines on time (0), late (1) or early (2) in each slot."""
        return DesignEvent(self._feeder.design_rise, pack(np.array([0, -self._shift, self._shift])[shifts]))

    def _expected(self, centre: bytes, before: CheckState, known: CheckState, cap_kw: Floats) -> Floats:
        """The allowance expected to meet the cap. It makes room for load newly reported beyond a listing."""
        kwh = max(self._roster.kwh, 1.0)
        if centre:
            expected = search.expected_allowance(centre, cap_kw, self._roster.batteries)
            return expected - self._new_excess_kw(before, known) / kwh
        _, now = self._roster.split(known.peaks, ())
        excess_kw = now.over_listing.excess_kw(1.0)
        room_kw: Floats = cap_kw - (1 + self._feeder.design_rise) * (
            now.peak_kw + excess_kw + self._listed_uninstalled.stated_kw
        )
        return room_kw / kwh

    def _new_excess_kw(self, before: CheckState, known: CheckState) -> Floats:
        """By slot, the load beyond listings that farms have reported since the last round."""
        if not self._roster.over_connection(known.peaks):
            return np.zeros(DAY)
        (_, was), (_, now) = (self._roster.split(state.peaks, ()) for state in (before, known))
        new_kw: Floats = (now.over_listing.excess_kw(1.0) - was.over_listing.excess_kw(1.0)).clip(0)
        return new_kw

    def _headroom(self, before: CheckState, known: CheckState, cap_kw: Floats) -> bytes:
        """The packed room under the cap for each kWh of battery: by the last sum, or else by the peaks."""
        if known.unsold_kw:
            room_kw = cap_kw - unpack(known.unsold_kw) - self._new_excess_kw(before, known)
            headroom = room_kw / max(self._roster.kwh, 1.0)
        else:
            headroom = self._expected(b"", before, known, cap_kw)
        return pack(headroom.clip(0, OPEN))

    def _next_centre(self, points: CheckedAllowance, cap_kw: Floats) -> bytes:
        total_kw = points.terms.total_kw(self._feeder.safety)
        return search.next_centre(points.allowance, total_kw, cap_kw, self._roster.batteries)


def _rival_shifts(state: CheckState, now: int) -> NDArray[np.intp]:
    """By slot, one of the two shifts that did not add most; the other has its turn in the next hour."""
    return (state.worst_shifts() + 1 + now // INTERVALS_PER_HOUR % 2) % 3


def _result(offered: CheckedAllowance, bold: Terms | None, cap_kw: Floats, safety: float) -> CheckResult:
    allowance, firm = offered
    total_kw = firm_kw = firm.total_kw(safety)
    if bold:
        total_kw = np.maximum(firm_kw, bold.total_kw(safety))
    slot = int((total_kw - cap_kw).argmax())
    peak_kw, slot_cap_kw = float(total_kw[slot]), float(cap_kw[slot])
    # Never "under the cap": this is a forecast, and only a meter can say that.
    side = "passed the check on last week's load" if peak_kw <= slot_cap_kw else "forecast over the cap"
    reason = f"{side}: {peak_kw:.0f} of {slot_cap_kw:.0f} kW at {alarms.slot_in_words(slot)}"
    parts = pack(firm.summed_kw), pack(firm_kw - firm.summed_kw)
    result = CheckResult(reason, peak_kw, slot_cap_kw, *parts, (), terms=firm.stored(), safety=safety)
    result = replace(result, allowance=pack(allowance), tightest_slot=slot)
    if not bold:
        return result
    return replace(
        result,
        bold_summed_kw=pack(bold.summed_kw),
        bold_reserve_kw=pack(bold.total_kw(safety) - bold.summed_kw),
        bold_terms=bold.stored(),
    )
