"""One round's merge: a strategy aggregates the parameters, and the cap check settles what is allowed."""

from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Feeder
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.alarms import slot_in_words
from lowmere.core.limits.branch_parts import with_holders
from lowmere.core.limits.check import CheckResult, after_gap, check_round
from lowmere.core.limits.envelope import ALL_CLOSED, SafetyLimits
from lowmere.core.limits.gaps import BLOCKS, NO_GAPS, Gaps, by_slot
from lowmere.core.limits.peaks import ALL_DAY, Declaration
from lowmere.core.limits.scales import CLOSED, OPEN
from lowmere.core.limits.state import CheckState, dump_state, load_state
from lowmere.core.limits.summed import LAYOUT
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.contributors import hide_each_other, savers
from lowmere.core.protocol.policy import STARTING_POLICY, Policy
from lowmere.core.protocol.savings import DaysSaving, known_saving, summed_saving
from lowmere.core.secagg.noise import NOISE_MEAN
from lowmere.learning.feeder_days import feeder_days
from lowmere.learning.price import FADE, MOST, overload
from lowmere.learning.rules import Rule, rule_named
from lowmere.learning.strategies.strategy import aggregated, aggregated_forecaster
from lowmere.learning.update import PARAMETERS, LocalUpdate


class Proposal(msgspec.Struct, frozen=True):
    """The policy that a round checks."""

    candidates: tuple[Policy, ...]  # one, with the highest allowance that the rule would publish
    weights: bytes  # in order of sorted site_id
    state: bytes
    least: bytes = ALL_CLOSED  # the lowest that it would
    wants_saving: bool = True  # as in `Check`


class Decision(msgspec.Struct, frozen=True):
    """What a round publishes, and why."""

    policy: Policy | None  # None: refused
    limit: SafetyLimits
    state: bytes
    verdict: CheckResult
    saving: DaysSaving | None = None  # yesterday's


class CheckedMerge:
    """A rule and the cap check, joined into policies. No rule can get an allowance past the check."""

    def __init__(
        self,
        feeder: Feeder,
        rule: str | Rule = "default",
        noise_kw: float = 100.0,
        check: bool = True,
        parameter_count: int = len(PARAMETERS),
    ) -> None:
        """`check=False` is for studies only: it shows what a rule would do with nothing to refuse it."""
        self._feeder, self._noise_kw, self._is_checked = feeder, noise_kw, check
        self._rule = rule_named(rule) if isinstance(rule, str) else rule
        self.parameter_count = parameter_count  # of the farms' model

    def propose(
        self,
        state: bytes,
        active: Policy,
        outlook: RoundInputs,
        updates: Mapping[str, LocalUpdate],
        earlier: Policy | None = None,
    ) -> Proposal:
        """The candidate for a round. An `earlier` policy's parameters are offered in place of the merged."""
        in_order = [updates[site_id] for site_id in sorted(updates)]
        known = load_state(state)
        before, rule = pack(active.model_parameters(self.parameter_count)), self._rule
        parameters, weights, kept = aggregated(rule.strategy, before, in_order, known.rule_state)
        shared = b""
        if earlier:
            parameters, shared = (
                pack(earlier.model_parameters(self.parameter_count)),
                earlier.extension.weights,
            )
        elif rule.forecaster:
            shared = aggregated_forecaster(
                rule.forecaster, active.extension.weights, in_order, self._penalty()
            )
        declared = {
            site_id: Declaration(
                each.peaks, each.highest_kw, each.has_sun, each.gap_end or 0, each.sun_hours or ALL_DAY
            )
            for site_id, each in updates.items()
        }
        points = np.outer([OPEN, 0.0, CLOSED], np.ones(DAY))
        offered = np.clip(points if earlier else self._rule.propose(points), CLOSED, OPEN)
        candidate = Policy.of(unpack(parameters), pack(offered.max(0)), shared)
        known = replace(known, rule_state={} if earlier else kept).declaring(
            self._feeder, declared, outlook.now
        )
        holders = {site_id for site_id, each in updates.items() if each.holds_parts}
        deaf = outlook.farms_with_parts() - holders
        curtails = {i: each.curtails is True and i not in deaf for i, each in updates.items()}
        known = with_holders(known.with_curtailing(self._feeder, curtails), outlook, holders)
        known = known.with_imports(self._feeder, {i: each.imports or 0 for i, each in updates.items()})
        asked = () if known_saving(known.saving, outlook) else savers(self._feeder, updates)
        known = replace(known, savers=asked)
        return Proposal((candidate,), weights, dump_state(known), pack(offered.min(0)), bool(asked))

    def decide(
        self,
        proposal: Proposal,
        active: Policy,
        outlook: RoundInputs,
        checked: Sequence[str],
        summed_kw: Floats | None,
        noise_factor: float = 1.0,
        gaps: Mapping[str, Gaps] | None = None,
        disproved: Iterable[str] = (),
    ) -> Decision:
        """What to publish, given the sum of the `checked` farms' values, or None if there is none."""
        noise_kw = noise_factor * self._noise_kw
        known, candidate = load_state(proposal.state), proposal.candidates[0]
        passes, limit, known, result = check_round(
            self._feeder, known, outlook, checked, summed_kw, noise_kw, gaps
        )
        price = self._next_price(
            known.learned_price, limit, checked, summed_kw if result.summed_kw else None, noise_kw
        )
        saving, summed = known_saving(known.saving, outlook), set(known.savers).intersection(checked)
        if summed_kw is not None and result.summed_kw and hide_each_other(self._feeder, summed):
            saving = summed_saving(summed_kw, checked, outlook, noise_kw)
        known = replace(known, learned_price=price, saving=encode(saving) if saving else b"", savers=())
        known = replace(known, disproved=tuple(sorted(disproved)))
        limit = replace(limit, learned_price=price, penalty=self._penalty())
        if summed_kw is not None and result.summed_kw and candidate.extension.weights:
            known = self._with_feeder_days(known, active, outlook.now, checked, summed_kw, gaps or {})
            week = replace(candidate.extension, feeder_days=known.feeder_days, feeder_day=outlook.now // DAY)
            candidate = candidate.extended(week)
        state, safe = dump_state(known), unpack(limit.fallback_allowance)
        if not self._is_checked:
            wide_open, caps = STARTING_POLICY.allowance, (limit.nominal_cap_kw, limit.firm_cap_kw)
            limit = SafetyLimits(outlook.now, *caps, limit.share_scale, wide_open, headroom=wide_open)
            result = replace(result, reason="published with the check switched off", alarms=())
            return Decision(candidate, limit, state, result, saving)
        if passes and (is_short := safe < np.minimum(unpack(proposal.least), self._full_power())).any():
            first = slot_in_words(int(is_short.argmax()))
            passes, result = (
                False,
                replace(result, reason=f"no allowance that the rule offers fits at {first}"),
            )
        if passes:
            allowance = pack(np.minimum(unpack(candidate.allowance), safe))
            return Decision(replace(candidate, allowance=allowance), limit, state, result, saving)
        if result.summed_kw and (is_cut := unpack(active.allowance) > safe).any():
            first = slot_in_words(int(is_cut.argmax()))
            text = f"the active version no longer passes, first at {first}, so its allowance is cut there"
            result = replace(result, alarms=(*result.alarms, Alarm(AlarmKind.VERSION_TIGHTENED, text)))
        return Decision(None, limit, state, result, saving)

    def after_gap(self, proposal: Proposal, outlook: RoundInputs) -> Proposal:
        """The proposal, allowing for any limits that farms may hold from outcomes that the store has lost."""
        state = after_gap(self._feeder, load_state(proposal.state), outlook.now)
        return replace(proposal, state=dump_state(state))

    def _penalty(self) -> float:
        return min(max(float(self._rule.penalty), 0.0), 1.0)

    def _with_feeder_days(
        self,
        known: CheckState,
        active: Policy,
        now: int,
        checked: Sequence[str],
        summed_kw: Floats,
        gaps: Mapping[str, Gaps],
    ) -> CheckState:
        """The state with the feeder's last week, as the day's first sum had it.

        With a new one every hour, farms could average the sum's noise away, or see who had left it (P5).
        """
        days, summed_at, inside = known.feeder_days, known.feeder_days_at, set(checked)
        if (
            active.extension.feeder_day > summed_at // DAY
        ):  # The state was lost, or kept by an earlier release.
            days, summed_at = active.extension.feeder_days, (active.extension.feeder_day + 1) * DAY - 1
        if not any(days) or summed_at // DAY != now // DAY:
            sites = [site for site in self._feeder.installed_sites if site.site_id in inside]
            withheld = by_slot(gaps.get(site.site_id, NO_GAPS).withheld for site in sites)
            has_reading = (withheld < 255).reshape(len(sites), BLOCKS, -1).any(2)
            shares_kw = (np.array([site.share_kw for site in sites])[:, None] * has_reading).sum(0)
            days_kw = LAYOUT.unpack(np.atleast_2d(summed_kw).sum(0))["days_kw"]
            days, summed_at = feeder_days(days_kw, shares_kw, now, days, summed_at), now
        return replace(known, feeder_days=days, feeder_days_at=summed_at)

    def _next_price(
        self,
        last: bytes,
        limit: SafetyLimits,
        checked: Sequence[str],
        summed_kw: Floats | None,
        noise_kw: float,
    ) -> bytes:
        """The rule's congestion price, given the checked farms' plans and their part of the room."""
        if not self._rule.price:
            return b""
        if summed_kw is None or not limit.nominal_cap_kw:
            return pack(FADE * unpack(last))
        sections = [LAYOUT.unpack(row)["planned_kw"] for row in np.atleast_2d(summed_kw) if row.any()]
        planned_kw, inside = np.sum(sections, 0) - len(sections) * NOISE_MEAN * noise_kw, set(checked)
        kwh = sum(site.battery.kwh for site in self._feeder.installed_sites if site.site_id in inside)
        over = overload(planned_kw, unpack(limit.headroom).clip(0) * kwh, limit.nominal_cap_kw)
        before = unpack(last) if last else np.zeros(DAY)
        price = np.nan_to_num(self._rule.price(before.copy(), over)).clip(0, MOST)
        sold = slots_from(limit.issued)[:INTERVALS_PER_HOUR]  # The sale shares these out, and not the price.
        price[sold] = before[sold]
        return pack(price)

    def _full_power(self) -> float:
        """The allowance from which no battery is held back, so that a higher one is no different."""
        batteries = [site.battery for site in self._feeder.installed_sites if site.battery.kwh]
        return max((each.kw / each.kwh for each in batteries), default=0.0)
