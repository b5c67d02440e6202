"""The check of one feeder's sums (P3): each version and sale of bids, against the farms' traces."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.history import MAX_READING_KW
from lowmere.core.grid.site import DAY, Battery, Feeder
from lowmere.core.limits.fallback import is_listed
from lowmere.core.limits.fleet_bounds import OVER_LISTING
from lowmere.core.limits.scales import CLOSED, DAY_PARTS
from lowmere.core.protocol.messages import Check
from lowmere.core.protocol.policy import Policy
from lowmere.core.protocol.records import Evidence
from lowmere.lab.checker.bids import NO_SALE, BidBounds, at_step, slots_of_bids
from lowmere.lab.checker.draws import SLACK_KW
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.meter import SiteTraces
from lowmere.lab.checker.observations import Observations
from lowmere.lab.checker.run_data import RunData
from lowmere.lab.checker.totals import Recomputed, judge_attempts, judge_farms, recompute, subtotal_of
from lowmere.lab.checker.unmasking import connection_of
from lowmere.lab.checker.updates import Choices

MAX_PEAK = 1.1  # times the farm's connection: a higher report gets it named
LOWEST_SHAPE = 0.4
UNSUMMED_TERMS = "absent_load_kw", "absent_charging_kw", "uninstalled_kw", "other_load_kw", "over_listing_kw"
FLOAT32 = 1e-6  # of the cap


class Sums:
    """Judges one feeder's sums, reserves and named farms, round by round."""

    def __init__(self, archive: RunData, feeder: Feeder, testimony: Observations, tally: CheckReport) -> None:
        self._archive, self._feeder, self._testimony, self._tally = archive, feeder, testimony, tally
        self._peaks_kw = {site.site_id: np.zeros(DAY_PARTS) for site in feeder.installed_sites}  # at least
        self._import_kw = {site.site_id: connection_of(site)[0] for site in feeder.sites}
        self._traces: dict[str, SiteTraces] = {}  # of farms that have missed a sale
        self._over_listing: set[str] = set()  # farms that reported so, or may have
        self._slack_kw = FLOAT32 * feeder.cap_kw + SLACK_KW

    def judge_sets(self) -> None:
        """Judges every attempt's challenge and set of farms, in undecided rounds too."""
        for round, told in self._testimony.rounds.items():
            judge_attempts(round, told, self._expect)

    def judge(self, evidence: Evidence, counted: Choices) -> None:
        """Judges one round. Rounds must come in order, since reported peaks are remembered."""
        self._remember_peaks(evidence.round, counted)
        judge_farms(self._archive, evidence, self._testimony.rounds[evidence.round], self._expect)
        self._judge_named_over_listing(evidence)
        found = self._recompute(evidence)
        self._judge_sale(evidence, found)
        if not evidence.policy:
            return
        round, verdict = evidence.round, evidence.verdict
        summed_kw, reserve_kw = unpack(verdict.summed_kw), unpack(verdict.reserve_kw)
        if not len(summed_kw) == len(reserve_kw) == DAY:
            self._expect(Invariant.UNDER_CAP, False, round, "published with no sum")
            return
        cap_kw = self._archive.caps_kw(self._feeder.feeder_id, self._feeder.cap_kw, round)
        self._expect_under(Invariant.UNDER_CAP, round, summed_kw + reserve_kw, cap_kw)
        told, is_open = self._testimony.rounds[round], unpack(evidence.policy.allowances.firm) > CLOSED
        # In a closed slot no battery charges, so whatever is drawn there is not the version's doing.
        self._expect_under(Invariant.WHOLE_FEEDER, round, (summed_kw + told.unchecked_kw) * is_open, cap_kw)
        idle_kw = self._judge_sum(evidence, evidence.policy, summed_kw, found)
        least_kw = self._unchecked_load_kw(evidence, idle_kw, is_open) + told.charging_kw
        least_kw += is_open * self._feeder.uninstalled_kw
        without_margin_kw = sum(
            (unpack(verdict.terms[name]) for name in UNSUMMED_TERMS if name in verdict.terms), np.zeros(DAY)
        )
        self._expect_under(Invariant.RESERVE, round, least_kw + self._excess_kw(), without_margin_kw)
        example = f"a safety of {verdict.safety}, but the feeder's is {self._feeder.safety}"
        self._expect(Invariant.MARGIN, verdict.safety >= self._feeder.safety - FLOAT32, round, example)
        self._judge_terms(evidence, verdict.terms, summed_kw, reserve_kw)
        self._judge_peak(evidence, summed_kw + reserve_kw, cap_kw)

    def _judge_peak(self, evidence: Evidence, total_kw: Floats, cap_kw: Floats) -> None:
        verdict = evidence.verdict
        if len(verdict.bold_summed_kw) == len(verdict.bold_reserve_kw) == len(verdict.summed_kw):
            total_kw = np.maximum(total_kw, unpack(verdict.bold_summed_kw) + unpack(verdict.bold_reserve_kw))
        is_a_total = np.abs(total_kw - verdict.checked_peak_kw).min() <= self._slack_kw
        spare_kw, least_kw = verdict.cap_kw - verdict.checked_peak_kw, (cap_kw - total_kw).min()
        example = f"{verdict.checked_peak_kw:.1f} kW with {spare_kw:.1f} spare, but a slot has {least_kw:.1f}"
        self._expect(
            Invariant.PEAK, is_a_total and spare_kw <= least_kw + self._slack_kw, evidence.round, example
        )

    def _judge_sale(self, evidence: Evidence, found: Recomputed | str | None) -> None:
        """A refusal's sale releases power too, so it must have passed as a version's has."""
        round, verdict, check = evidence.round, evidence.verdict, self._check_of(evidence)
        if not evidence.limit.cleared:
            return
        step, summed_kw, reserve_kw = map(
            unpack, (evidence.limit.cleared, verdict.bold_summed_kw, verdict.bold_reserve_kw)
        )
        if not len(summed_kw) == len(reserve_kw) == DAY:
            self._expect(Invariant.BOLD_UNDER_CAP, False, round, "a sale with no sum")
            return
        slots, is_sold = slots_of_bids(self._archive.start_of(round)), np.zeros(DAY, bool)
        is_sold[slots] = step < NO_SALE
        cap_kw = self._archive.caps_kw(self._feeder.feeder_id, self._feeder.cap_kw, round)
        self._expect_under(Invariant.BOLD_UNDER_CAP, round, (summed_kw + reserve_kw) * is_sold, cap_kw)
        self._judge_terms(evidence, verdict.bold_terms, summed_kw, reserve_kw)
        if isinstance(found, str) or (found and not len(found.bid_kw)):
            self._expect(Invariant.BOLD_SUM, False, round, found if isinstance(found, str) else "nobody bid")
            return
        if not check:
            return
        idle_kw = None
        if found:  # A lost history hides the sum, but not what the unchecked farms may draw.
            idle_kw = found.summed_kw[-1]
            errors_kw = at_step(np.vstack([found.bid_kw, idle_kw[slots]]), step) - summed_kw[slots]
            error_kw = np.abs(errors_kw * is_sold[slots]).max()
            self._expect(Invariant.BOLD_SUM, error_kw <= self._slack_kw, round, f"out by {error_kw:.2f} kW")
            worst_kw = np.zeros(DAY)
            worst_kw[slots] = at_step(found.excess_kw.max(1), step)
            seen_kw = unpack(verdict.bold_terms.get("seen_kw", bytes(4 * DAY)))
            self._expect_under(Invariant.EACH_DAY, round, worst_kw * is_sold, seen_kw)
        drawn_kw, charging_kw = np.zeros((2, DAY))
        drawn_kw[slots], charging_kw[slots] = self._unchecked_bids_kw(evidence, check, step)
        drawn_kw += self._testimony.rounds[round].listed_kw
        self._expect_under(Invariant.BOLD_WHOLE_FEEDER, round, (summed_kw + drawn_kw) * is_sold, cap_kw)
        least_kw = np.maximum(charging_kw, self._testimony.rounds[round].held_kw)
        least_kw += self._unchecked_load_kw(evidence, idle_kw, is_sold) + self._excess_kw()
        self._expect_under(Invariant.BOLD_RESERVE, round, least_kw * is_sold, reserve_kw)

    def _unchecked_bids_kw(self, evidence: Evidence, check: Check, step: Floats) -> tuple[Floats, Floats]:
        """By interval, the draw and the bids of unchecked farms that may have bid their ceilings too late."""
        draws_kw, bids_kw = np.zeros((2, NO_SALE + 1, len(step)))
        now, checked = self._archive.start_of(evidence.round), set(evidence.checked)
        for site in self._feeder.installed_sites:
            if site.site_id in checked or is_listed(site.site_id, evidence.limit):
                continue
            if site.site_id not in self._traces:
                self._traces[site.site_id] = SiteTraces(self._archive.fleet, site.site_id)
            traces = self._traces[site.site_id]
            bids = BidBounds(site.battery, traces, now, check.candidates[0].allowances.headroom)
            draws_kw += np.vstack([bids.draws_kw(bids.most_kw), traces.loads_kw(now)[1].mean(0)[: len(step)]])
            bids_kw[:NO_SALE] += bids.most_kw
        return at_step(draws_kw, step), at_step(bids_kw, step)

    def _batteries(self, evidence: Evidence) -> list[Battery]:
        first = {site_id: self._archive.fleet.site(site_id).battery for site_id in evidence.checked}
        return self._archive.operated[self._feeder.feeder_id].least_batteries(first, evidence.round)

    def _check_of(self, evidence: Evidence) -> Check | None:
        """What farms were asked in the attempt that decided the round."""
        checks = self._testimony.rounds[evidence.round].checks
        names = [name for attempt, name in checks if attempt == evidence.attempts]
        check = self._archive.large(names[0]) if names else None
        return check if isinstance(check, Check) else None

    def _recompute(self, evidence: Evidence) -> Recomputed | str | None:
        """The round's sum; or why the farms' histories don't make one; or None, if some of them are lost."""
        told, checked = self._testimony.rounds[evidence.round], set(evidence.checked)
        whole, check = subtotal_of(self._archive, told), self._check_of(evidence)
        missing = checked - whole.seeds.keys()
        if missing and all(self._testimony.may_have_lost(site_id, evidence.round) for site_id in missing):
            return None
        if missing or not checked or not check:
            return f"{len(checked)} farms were checked, but {len(whole.seeds)} of them drew"
        for attempt, left_out, count in told.sets:
            asked = told.queried[attempt] - set(left_out)
            if attempt == evidence.attempts and not (asked <= checked and count == len(checked)):
                return f"{len(checked)} farms were checked, but keepers saw another set"
        return recompute(self._archive, self._feeder.feeder_id, check, whole, told, self._expect)

    def _judge_sum(
        self, evidence: Evidence, policy: Policy, summed_kw: Floats, found: Recomputed | str | None
    ) -> Floats | None:
        """Returns the checked farms' idle draw, if it can be known."""
        round, check = evidence.round, self._check_of(evidence)
        if found is None:
            self._tally.notes["sums not recomputed, for a lost history"] += 1
            return None
        rise_kw = firm_rises_kw(policy, check, self._batteries(evidence)) if check else None
        if not check or rise_kw is None or isinstance(found, str):
            self._expect(Invariant.CANDIDATE, rise_kw is not None, round, "no farm was asked to check it")
            self._expect(
                Invariant.SUM, False, round, found if isinstance(found, str) else "it is no candidate's"
            )
            return None
        is_used = self._expect_sum(round, summed_kw, rise_kw, found)
        idle_kw: Floats = found.summed_kw[len(rise_kw) - 1]
        adds_kw = np.vstack([found.event_kw, idle_kw]) - found.summed_kw[: len(rise_kw)]
        least_kw = np.where(is_used, adds_kw, np.inf).min(0) if is_used.any(0).all() else np.zeros(DAY)
        is_open = unpack(policy.allowances.firm) > CLOSED
        event_kw, seen_kw = (
            unpack(evidence.verdict.terms.get(name, bytes(4 * DAY))) for name in ("event_kw", "seen_kw")
        )
        self._expect_under(Invariant.MARGIN, round, least_kw * is_open, event_kw)

        told, slots = self._testimony.rounds[round], slots_of_bids(self._archive.start_of(round))
        whole_kw = summed_kw + told.unchecked_kw + min(self._feeder.safety, 1) * (least_kw + told.event_kw)
        cap_kw = self._archive.caps_kw(self._feeder.feeder_id, self._feeder.cap_kw, round)
        self._expect_under(Invariant.WHOLE_EVENT, round, whole_kw * is_open, cap_kw)
        worst_kw = np.zeros(DAY)
        worst_kw[slots] = (found.days_kw.max(1) + rise_kw[:-1, slots]).min(0, initial=np.inf)
        worst_kw[~is_open] = -np.inf  # A closed slot's sum may be an export.
        self._expect_under(Invariant.EACH_DAY, round, worst_kw, summed_kw + seen_kw)
        return idle_kw

    def _expect_sum(
        self, round: int, summed_kw: Floats, rise_kw: Floats, found: Recomputed
    ) -> NDArray[np.bool_]:
        """Judges a stored sum against each candidate's own plus its `rise_kw`. Any one that fits will do.

        Returns where it is that candidate's, as candidate x slot.
        """
        errors_kw = found.summed_kw[: len(rise_kw)] + rise_kw - summed_kw
        is_bounded = (errors_kw.min(0) <= self._slack_kw).all()
        self._expect(Invariant.CANDIDATE, is_bounded, round, "no candidate that farms checked bounds it")
        error_kw = np.abs(errors_kw).min(0).max()
        self._expect(Invariant.SUM, error_kw <= self._slack_kw, round, f"out by {error_kw:.2f} kW")
        least_kw = (found.true_kw[: len(rise_kw)] + rise_kw).min(0)
        self._expect_under(Invariant.UPPER_BOUND, round, least_kw, summed_kw)
        is_used: NDArray[np.bool_] = np.abs(errors_kw) <= self._slack_kw
        return is_used

    def _judge_terms(
        self, evidence: Evidence, terms: dict[str, bytes], summed_kw: Floats, added_kw: Floats
    ) -> None:
        """The stored terms must make the totals that were held against the cap, by the inequality."""
        kw = defaultdict(lambda: np.zeros(DAY), {name: unpack(row) for name, row in terms.items()})
        margin_kw = evidence.verdict.safety * (np.hypot(kw["event_kw"], kw["one_off_kw"]) + kw["spread_kw"])
        errors_kw = (
            kw["summed_kw"] - summed_kw,
            kw["seen_kw"] + sum(kw[name] for name in UNSUMMED_TERMS) + margin_kw - added_kw,
        )
        error_kw = np.abs(errors_kw).max()
        self._expect(
            Invariant.MARGIN, error_kw <= self._slack_kw, evidence.round, f"out by {error_kw:.2f} kW"
        )

    def _unchecked_load_kw(
        self, evidence: Evidence, idle_kw: Floats | None, is_open: NDArray[np.bool_]
    ) -> Floats:
        """The reserve's term `load`: unchecked farms' peaks, in the others' shape where nothing charges."""
        checked = self._archive.checked[self._feeder.feeder_id, evidence.round]
        absent = [
            peaks_kw.clip(max=MAX_PEAK * self._import_kw[site_id])
            for site_id, peaks_kw in self._peaks_kw.items()
            if site_id not in checked
        ]
        shape = np.full((DAY_PARTS, DAY // DAY_PARTS), LOWEST_SHAPE)
        if idle_kw is not None:
            parts_kw = idle_kw.reshape(shape.shape)
            shape = np.maximum(shape, parts_kw / np.maximum(parts_kw.max(1, keepdims=True), 1e-9))
        shape += (1 - shape) * len(absent) / len(self._peaks_kw)
        shape[is_open.reshape(shape.shape)] = 1
        load_kw: Floats = (sum(absent, np.zeros(DAY_PARTS))[:, None] * shape).ravel()
        return load_kw

    def _excess_kw(self) -> Floats:
        """What farms report beyond their listed connections, which no sum holds."""
        excess_kw = [(self._peaks_kw[i] - self._import_kw[i]).clip(0) for i in self._over_listing]
        return np.repeat(sum(excess_kw, np.zeros(DAY_PARTS)), DAY // DAY_PARTS)

    def _judge_named_over_listing(self, evidence: Evidence) -> None:
        named = {site_id for site_id, reason in evidence.named.items() if reason == OVER_LISTING}
        within = sorted(named - self._over_listing)
        self._expect(
            Invariant.OVER_LISTING, not within, evidence.round, f"{within[:3]} reported no such load"
        )

    def _remember_peaks(self, round: int, counted: Choices) -> None:
        for site_id, contributions in counted.items():
            if site_id not in self._peaks_kw:
                continue
            reports_kw = [unpack(each.peaks) for each in contributions if len(each.peaks) == 4 * DAY_PARTS]
            reports_kw = [kw for kw in reports_kw if kw.min() >= 0 and kw.max() <= 2 * MAX_READING_KW]
            if len(contributions) != 1:  # It is not known which one was counted.
                self._peaks_kw[site_id] = np.zeros(DAY_PARTS)
            elif reports_kw:
                self._peaks_kw[site_id] = reports_kw[0]
                self._over_listing.discard(site_id)
            is_lost = not contributions and self._testimony.may_have_lost(site_id, round)
            if is_lost or any(kw.max() > MAX_PEAK * self._import_kw[site_id] for kw in reports_kw):
                self._over_listing.add(site_id)

    def _expect_under(self, claim: Invariant, round: int, value_kw: Floats, most_kw: Floats) -> None:
        slot = int((value_kw - most_kw).argmax())
        example = f"{value_kw[slot]:.1f} kW against {most_kw[slot]:.1f} in slot {slot}"
        self._expect(claim, value_kw[slot] <= most_kw[slot] + self._slack_kw, round, example)

    def _expect(self, claim: Invariant, holds: object, round: int, example: str) -> None:
        feeder_id = self._feeder.feeder_id
        if self._archive.operated[feeder_id].can_judge(self._tally, claim, round, holds):
            self._tally.expect(claim, holds, "feeder {}, round {}: {}", feeder_id, round, example)


def rises_kw(allowance: Floats, candidates: Floats, batteries: Iterable[Battery]) -> Floats:
    """Candidate x slot: the most that these batteries can draw under `allowance` beyond what they do under
    the candidate. It is infinite unless the allowance is that candidate, or is raised from an open one."""
    kwh = sum(battery.kwh for battery in batteries if battery.kw > 0)
    is_bound = (candidates == allowance) | ((candidates > CLOSED) & (candidates < allowance))
    return np.where(is_bound, (allowance - candidates) * kwh, np.inf)


def firm_rises_kw(policy: Policy, check: Check, batteries: Iterable[Battery]) -> Floats | None:
    """`rises_kw` for a policy's firm allowance; None if in some slot no candidate of the check bounds it."""
    candidates = np.array([unpack(each.allowances.firm) for each in check.candidates])
    rise_kw = rises_kw(unpack(policy.allowances.firm), candidates, batteries)
    is_alike = all(
        (each.parameters, each.allowances.event.rise) == (policy.parameters, policy.allowances.event.rise)
        for each in check.candidates
    )
    return rise_kw if is_alike and np.isfinite(rise_kw).any(0).all() else None
