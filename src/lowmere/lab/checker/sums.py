"""The check of one feeder's hourly sums (P3): all that each round allows, against the farms' traces.

A refusal's limits release power too, so they are judged as a version's are. Arrays are in kW by slot.
"""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from msgspec.structs import asdict, replace

from lowmere.core.grid.arrays import Bools, Floats, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Battery, Feeder
from lowmere.core.protocol.messages import Check
from lowmere.core.protocol.policy import Policy
from lowmere.core.protocol.records import Evidence
from lowmere.lab.checker.bids import NO_SALE, at_step, slots_of_bids
from lowmere.lab.checker.declarations import Declarations
from lowmere.lab.checker.draws import SLACK_KW
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.meter import SiteTraces
from lowmere.lab.checker.observations import Observations
from lowmere.lab.checker.run_data import RunData
from lowmere.lab.checker.totals import Recomputed, judge_attempts, judge_farms, recompute, subtotal_of
from lowmere.lab.checker.unmasking import BIDS, BLOCK, DAYS, LOAD
from lowmere.lab.checker.updates import Choices

FLOAT32 = 1e-6  # of the cap
LOAD_TERMS = "absent_load_kw", "over_listing_kw", "unheard_kw", "uninstalled_kw"

Terms = defaultdict[str, Floats]


class Sums:
    """Judges one feeder's sums, reserves and named farms, round by round."""

    def __init__(
        self, data: RunData, feeder: Feeder, observed: Observations, report: CheckReport, branch_id: str = ""
    ) -> None:
        """With a `branch_id`, `feeder` is that branch."""
        self._data, self._feeder, self._observed, self._report = data, feeder, observed, report
        self._branch_id, self._site_ids = branch_id, {site.site_id for site in feeder.installed_sites}
        self._branches = [
            Sums(data, feeder.summed_on(each), observed, report, each.branch_id)
            for each in feeder.summed_branches
        ]
        self._declared = Declarations(feeder, observed)
        self._traces: dict[str, SiteTraces] = {}  # of farms that have missed a sum
        self._slack_kw = FLOAT32 * feeder.cap_kw + SLACK_KW

    def judge_sets(self) -> None:
        """Judges every attempt's challenge and set of farms, in undecided rounds too."""
        for round, told in self._observed.rounds.items():
            judge_attempts(round, told, self._expect)

    def judge(self, evidence: Evidence, counted: Choices) -> None:
        """Judges one round. Rounds must come in order, since declared peaks are remembered."""
        round = evidence.round
        self._declared.add(round, counted)
        judge_farms(self._data, evidence, self._observed.rounds[round], self._expect)
        within = self._declared.wrongly_named(evidence)
        self._expect(Invariant.OVER_LISTING, not within, round, f"{within[:3]} declared no such load")
        check = self._check_of(evidence)
        is_lost = not check and any(self._observed.may_have_lost(each, round) for each in evidence.checked)
        if evidence.policy and not is_lost:
            is_checked = check and is_candidate(evidence.policy, check, evidence.limit.fallback_allowance)
            self._expect(Invariant.CANDIDATE, is_checked, round, "no farm was asked to check it")
        found = self._recompute(evidence, check) if evidence.policy or evidence.verdict.summed_kw else None
        self._judge_limits(evidence, found)
        for branch in self._branches:
            inside = [
                name for name in self._feeder.tree.summed if branch._branch_id in self._feeder.tree.path(name)
            ]
            branch._judge_branch(evidence, counted, found and found.of_sections(inside))

    def _judge_branch(self, evidence: Evidence, counted: Choices, found: Recomputed | None) -> None:
        """Judges this branch's part of its feeder's evidence, by the same claims."""
        self._declared.add(evidence.round, counted)
        limit, verdict = (
            dict(evidence.limit.branches).get(self._branch_id),
            evidence.verdict.branches.get(self._branch_id),
        )
        self._expect(Invariant.TERMS, limit and verdict, evidence.round, "it was not checked")
        if limit and verdict:
            own = replace(
                evidence,
                limit=replace(evidence.limit, **asdict(limit)),
                verdict=replace(evidence.verdict, **asdict(verdict)),
            )
            self._judge_limits(own, found)

    def _absent_charging_kw(self, evidence: Evidence) -> Floats:
        if not self._branch_id:
            return self._observed.rounds[evidence.round].absent_charging_kw
        checked = self._checked(evidence)
        batteries = [site.battery for site in self._feeder.installed_sites if site.site_id not in checked]
        return charging_kw(batteries, unpack(evidence.limit.fallback_allowance))

    def _judge_limits(self, evidence: Evidence, found: Recomputed | None) -> None:
        cap_kw = self._data.caps_kw(
            self._feeder.feeder_id, self._feeder.cap_kw, evidence.round, self._branch_id
        )
        totals_kw = (
            self._judge_allowance(evidence, found, cap_kw),
            self._judge_awards(evidence, found, cap_kw),
        )
        if evidence.policy:
            self._judge_peak(evidence, np.maximum(*totals_kw), cap_kw)

    def _judge_allowance(self, evidence: Evidence, found: Recomputed | None, cap_kw: Floats) -> Floats:
        """Judges the fallback allowance, and returns its stored total."""
        round, verdict, feeder = evidence.round, evidence.verdict, self._feeder
        allowance, terms = unpack(evidence.limit.fallback_allowance), _terms(verdict.terms)
        is_open, charges = allowance >= 0, allowance > 0
        total_kw = self._judge_terms(round, terms, verdict.summed_kw, verdict.reserve_kw)
        self._expect_under(Invariant.UNDER_CAP, round, total_kw, cap_kw, is_open | bool(evidence.policy))

        checked_kw = charging_kw(self._batteries(evidence), allowance)
        absent_kw = self._absent_charging_kw(evidence)
        reserved_kw = sum(terms[name] for name in LOAD_TERMS)
        least_kw = self._declared.peaks_kw(self._checked(evidence)) + feeder.uninstalled_kw
        self._expect_under(Invariant.RESERVE, round, least_kw, reserved_kw, is_open)
        self._expect_under(Invariant.RESERVE, round, absent_kw, terms["absent_charging_kw"], is_open)
        for margin_kw, name, slots in (
            (feeder.safety * feeder.design_rise * (terms["summed_kw"] - checked_kw), "rise_kw", is_open),
            (feeder.losses * (total_kw - terms["losses_kw"] - terms["cut_kw"]), "losses_kw", is_open),
            (cap_kw - feeder.lowest_cap_kw, "cut_kw", charges),
            (self._declared.largest_connection_kw(), "guard_kw", charges),
        ):
            self._expect_under(Invariant.MARGIN, round, margin_kw, terms[name], slots)
        if found:
            due_kw, true_kw = (
                np.where(is_open, worst_day_kw(kw, shift_of(feeder)) + checked_kw, kw[LOAD])
                for kw in (found.summed_kw, found.true_kw)
            )
            self._expect_equal(Invariant.SUM, round, due_kw, terms["summed_kw"])
            self._expect_under(Invariant.UPPER_BOUND, round, true_kw, terms["summed_kw"], True)
        if is_open.any() and self._is_in_fault_model(evidence, found, most_hostile=1 if charges.any() else 0):
            days_kw = found.risen_kw if found else np.zeros((1, DAY))
            days_kw = days_kw + sum(each.risen_kw(self._now(evidence)) for each in self._unchecked(evidence))
            worst_kw = _within(days_kw.max(0), shift_of(feeder)) + feeder.uninstalled_kw
            draw_kw = (1 + feeder.losses) * (worst_kw + checked_kw + absent_kw)
            firm_kw = np.where(charges, cap_kw.clip(max=feeder.lowest_cap_kw), cap_kw)
            is_covered = charges | (not self._data.hostile_in(feeder.feeder_id, round))  # by the guard
            self._expect_under(Invariant.EACH_DAY, round, draw_kw, firm_kw, is_open & is_covered)
        return total_kw

    def _judge_awards(self, evidence: Evidence, found: Recomputed | None, cap_kw: Floats) -> Floats:
        """Judges the sale, or with no sum the even award, and returns its stored total."""
        round, verdict, limit, now = evidence.round, evidence.verdict, evidence.limit, self._now(evidence)
        terms, slots, is_sold = _terms(verdict.award_terms), slots_of_bids(now), np.zeros(DAY, bool)
        is_sold[slots] = (
            unpack(limit.cleared) < NO_SALE if limit.cleared else unpack(limit.headroom)[slots] > 0
        )
        total_kw = self._judge_terms(round, terms, verdict.award_summed_kw, verdict.award_reserve_kw)
        self._expect_under(
            Invariant.AWARD_UNDER_CAP, round, total_kw, cap_kw, is_sold | bool(evidence.policy)
        )
        if not is_sold.any():
            return total_kw
        absent_kw = self._absent_charging_kw(evidence)
        if not limit.cleared:
            batteries = [site.battery for site in self._feeder.installed_sites]
            absent_kw = np.maximum(absent_kw, charging_kw(batteries, unpack(limit.headroom)))
        # Two meters see what nobody has declared, so their feeder's sale reserves nothing for it.
        is_seen = self._feeder.has_two_meters
        unseen_kw, losses = (0.0, 0.0) if is_seen else (self._feeder.uninstalled_kw, self._feeder.losses)
        least_kw = self._declared.usual_kw(self._checked(evidence), not is_seen) + unseen_kw + absent_kw
        reserved_kw = sum(terms[name] for name in (*LOAD_TERMS, "absent_charging_kw"))
        self._expect_under(Invariant.AWARD_RESERVE, round, least_kw, reserved_kw, is_sold)
        true_kw = np.zeros(DAY)
        if found and limit.cleared:
            limits = dict(limit.branches)
            sales = [
                (part, unpack(limits.get(name, limit).cleared))
                for name, part in (found.parts or {"": found}).items()
            ]
            due_kw = np.sum([sold_kw(part.summed_kw, step, now) for part, step in sales], 0)
            self._expect_equal(Invariant.AWARD_SUM, round, due_kw, terms["summed_kw"])
            true_kw = np.sum([sold_kw(part.noiseless_kw, step, now) for part, step in sales], 0)
        if self._is_in_fault_model(evidence, found, most_hostile=0):
            unchecked = self._unchecked(evidence, heard_only=is_seen)
            true_kw += sum(each.mean_load_kw(now) for each in unchecked) + unseen_kw + absent_kw
            self._expect_under(Invariant.AWARDS_FIT, round, (1 + losses) * true_kw, cap_kw, is_sold)
        return total_kw

    def _judge_terms(self, round: int, terms: Terms, summed: bytes, reserve: bytes) -> Floats:
        """The terms must make the stored sum and reserve, and only the sum may be negative."""
        total_kw: Floats = sum(terms.values(), np.zeros(DAY))
        if len(unpack(summed)) == DAY:
            self._expect_equal(Invariant.TERMS, round, terms["summed_kw"], unpack(summed))
        stored_kw = unpack(reserve) if len(unpack(reserve)) == DAY else np.zeros(DAY)
        self._expect_equal(Invariant.TERMS, round, total_kw - terms["summed_kw"], stored_kw)
        lowest_kw = np.min([np.zeros(DAY), *(kw for name, kw in terms.items() if name != "summed_kw")], 0)
        self._expect_under(Invariant.TERMS, round, 0.0, lowest_kw, True)
        return np.maximum(total_kw, terms["summed_kw"] + stored_kw)

    def _judge_peak(self, evidence: Evidence, total_kw: Floats, cap_kw: Floats) -> None:
        verdict = evidence.verdict
        is_a_total = np.abs(total_kw - verdict.checked_peak_kw).min() <= self._slack_kw
        spare_kw, least_kw = verdict.cap_kw - verdict.checked_peak_kw, (cap_kw - total_kw).min()
        example = f"{verdict.checked_peak_kw:.1f} kW with {spare_kw:.1f} spare, but a slot has {least_kw:.1f}"
        is_nearest = spare_kw <= least_kw + self._slack_kw
        self._expect(Invariant.PEAK, is_a_total and is_nearest, evidence.round, example)

    def _is_in_fault_model(self, evidence: Evidence, found: Recomputed | None, most_hostile: int) -> bool:
        """Whether the farms' true draws are known, and few enough of them lie for a limit to hold."""
        hostile = self._data.hostile_in(self._feeder.feeder_id, evidence.round, since=1)
        return (bool(found) or not evidence.verdict.summed_kw) and len(hostile) <= most_hostile

    def _unchecked(self, evidence: Evidence, heard_only: bool = False) -> list[SiteTraces]:
        checked = self._checked(evidence)
        site_ids = [site.site_id for site in self._feeder.installed_sites if site.site_id not in checked]
        for site_id in set(site_ids) - self._traces.keys():
            self._traces[site_id] = SiteTraces(self._data.fleet, site_id)
        return [self._traces[each] for each in site_ids if not heard_only or self._declared.is_heard(each)]

    def _now(self, evidence: Evidence) -> int:
        return self._data.start_of(evidence.round)

    def _batteries(self, evidence: Evidence) -> list[Battery]:
        return [self._data.fleet.site(site_id).battery for site_id in sorted(self._checked(evidence))]

    def _checked(self, evidence: Evidence) -> frozenset[str]:
        checked = self._data.checked[self._feeder.feeder_id, evidence.round]
        return checked & self._site_ids if self._branch_id else checked

    def _check_of(self, evidence: Evidence) -> Check | None:
        """What farms were asked in the attempt that decided the round."""
        checks = self._observed.rounds[evidence.round].checks
        names = [name for attempt, name in checks if attempt == evidence.attempts]
        check = self._data.large(names[0]) if names else None
        return check if isinstance(check, Check) else None

    def _recompute(self, evidence: Evidence, check: Check | None) -> Recomputed | None:
        """The round's sum; None if the farms' histories don't make one, or some of them are lost."""
        round, told, checked = evidence.round, self._observed.rounds[evidence.round], set(evidence.checked)
        whole = subtotal_of(self._data, told)
        missing = checked - whole.seeds.keys()
        if missing and all(self._observed.may_have_lost(site_id, round) for site_id in missing):
            self._report.notes["sums not recomputed, for a lost history"] += 1
            return None
        is_one_set = all(
            told.queried[attempt] - set(left_out) <= checked and count == len(checked)
            for attempt, left_out, count in told.sets
            if attempt == evidence.attempts
        )
        if missing or not checked or not check or not is_one_set:
            why = f"{len(whole.seeds)} of them drew" if is_one_set else "keepers saw another set"
            self._expect(Invariant.SUM, False, round, f"{len(checked)} farms were checked, but {why}")
            return None
        return recompute(self._data, self._feeder.feeder_id, check, whole, told, self._expect)

    def _expect_equal(self, claim: Invariant, round: int, due_kw: Floats, stored_kw: Floats) -> None:
        error_kw = np.abs(due_kw - stored_kw).max()
        self._expect(claim, error_kw <= self._slack_kw, round, f"out by {error_kw:.2f} kW")

    def _expect_under(
        self, claim: Invariant, round: int, kw: Floats | float, most_kw: Floats | float, where: Bools | bool
    ) -> None:
        kws, mosts_kw, applies = np.broadcast_arrays(kw, most_kw, where)
        if applies.any():
            slot = int(np.where(applies, kws - mosts_kw, -np.inf).argmax())
            example = f"{kws[slot]:.1f} kW against {mosts_kw[slot]:.1f} in slot {slot}"
            self._expect(claim, kws[slot] <= mosts_kw[slot] + self._slack_kw, round, example)

    def _expect(self, claim: Invariant, holds: object, round: int, example: str) -> None:
        feeder_id = self._feeder.feeder_id
        example = f"on branch {self._branch_id}, {example}" if self._branch_id else example
        if self._data.operated[feeder_id].can_judge(self._report, claim, round, holds):
            self._report.expect(claim, holds, "feeder {}, round {}: {}", feeder_id, round, example)


def is_candidate(policy: Policy, check: Check, safe_allowance: bytes) -> bool:
    """Whether farms bid under these parameters, and the allowance is no higher than the check found safe."""
    is_alike = all(each.learned == policy.learned for each in check.candidates)
    return is_alike and bool((unpack(policy.allowance) <= unpack(safe_allowance)).all())


def charging_kw(batteries: Iterable[Battery], allowance: Floats) -> Floats:
    """The most that these batteries charge under an allowance, which is in kW for each kWh."""
    kwh, kw = np.reshape([(each.kwh, each.kw) for each in batteries], (-1, 2)).T[..., None]
    total_kw: Floats = np.minimum(kwh * allowance.clip(0), kw).sum(0)
    return total_kw


def shift_of(feeder: Feeder) -> int:
    """The slots by which farms' routines may move, either way."""
    return round(feeder.design_shift_h * INTERVALS_PER_HOUR)


def worst_day_kw(summed_kw: Floats, shift: int) -> Floats:
    """A sum's highest demand on any day, within `shift` slots."""
    return _within(summed_kw[DAYS].reshape(-1, DAY // BLOCK).max(0).repeat(BLOCK), shift)


def sold_kw(summed_kw: Floats, step: Floats, now: int) -> Floats:
    """A sum's mean draw, with the bids that a sale at `step` awards from interval `now`."""
    draw_kw, slots = summed_kw[LOAD].copy(), slots_of_bids(now)
    draw_kw[slots] = at_step(np.vstack([summed_kw[BIDS].reshape(NO_SALE, -1), draw_kw[slots]]), step)
    return draw_kw


def _within(kw: Floats, shift: int) -> Floats:
    highest_kw: Floats = np.max([np.roll(kw, by) for by in range(-shift, shift + 1)], 0)
    return highest_kw


def _terms(stored: dict[str, bytes]) -> Terms:
    return defaultdict(lambda: np.zeros(DAY), {name: unpack(row) for name, row in stored.items()})
