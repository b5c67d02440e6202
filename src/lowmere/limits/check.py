"""One round's two decisions: which candidates to check, and what to publish once they have been."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from lowmere.control.congestion import congestion_price, plan_length, sum_length
from lowmere.grid.feeder import Feeder
from lowmere.grid.site import DAY
from lowmere.learning.rules import Finding, rule_named
from lowmere.limits import candidates as ladder
from lowmere.limits.fleet_bounds import Group, Roster
from lowmere.limits.jump_alarms import jump_alarms, with_peaks
from lowmere.limits.margins import measured, stress
from lowmere.limits.reserve import reserve_kw, unchecked_load_kw
from lowmere.limits.safety_limits import FIRM, caps_kw, checked_limit, expected_load_kw, unchecked_limit
from lowmere.limits.state import State, dump_state, load_state
from lowmere.limits.worst_case import Replay, split_replay
from lowmere.protocol.policy import (
    CLOSED,
    MAX_STEP,
    OPEN,
    Contribution,
    Floats,
    Limit,
    Outlook,
    Policy,
    pack,
    unpack,
)

INFLATED = 2.0  # times the summed demand: honest peaks add up to less, though they don't coincide
NOISE_TAIL = 30  # standard deviations that the sum's noise never reaches


class Proposal(msgspec.Struct, frozen=True):
    candidates: tuple[Policy, ...]  # the rule's own if it has any, the ladder, and last the retreat
    offered: int  # how many of them, from the first, the rule would publish
    weights: bytes  # in order of sorted site_id
    state: bytes


class Verdict(msgspec.Struct, frozen=True):
    """The evidence for an outcome. Arrays are per slot, for the best that the rule offered."""

    reason: str
    checked_peak_kw: float  # sum and reserve, in the slot with the least to spare
    cap_kw: float  # in that slot
    summed_kw: bytes  # empty without a usable sum
    reserve_kw: bytes
    alarms: tuple[str, ...]


class Decision(msgspec.Struct, frozen=True):
    policy: Policy | None  # None: refused
    limit: Limit
    state: bytes
    verdict: Verdict


class Merger:
    def __init__(
        self, feeder: Feeder, rule: str = "default", noise_kw: float = 100.0, check: bool = True
    ) -> None:
        """`check=False` is for studies only: it shows what a rule would do with nothing to refuse it."""
        self._rule, self._roster, self._noise_kw = rule_named(rule), Roster(feeder), noise_kw
        self._kwh, self._check = max(self._roster.kwh, 1.0), check

    def propose(
        self,
        state: bytes,
        active: Policy,
        outlook: Outlook,
        contributions: Mapping[str, Contribution],
        earlier: Policy | None = None,
    ) -> Proposal:
        """An `earlier` policy is offered in place of the rule's, with lower rungs for where it fails."""
        before = load_state(state)
        known = with_peaks(before, self._roster.remember(before.peaks, contributions), outlook)
        parameters, weights = self._merge(active, [contributions[i] for i in sorted(contributions)])
        rungs = ladder.rungs(self._aim(known, outlook), caps_kw(outlook), self._roster.count, self._kwh)
        own, price = self._rule.steer(rungs, _recalled(known))
        priced = b"" if price is None else pack(np.nan_to_num(price, posinf=0, neginf=0))
        if earlier:
            parameters, priced, was = earlier.parameters, earlier.price, unpack(earlier.allowance)
            own = np.array([was, *np.minimum(was, rungs), np.full(DAY, CLOSED)])
        # The ladder is checked under every rule, because the limit is read from it.
        own = np.clip(own, CLOSED, OPEN)  # Farms refuse any other allowance, whatever the rule.
        steered = np.array_equal(own, rungs)
        allowances = [*([] if steered else own), *rungs, np.full(DAY, CLOSED)]
        candidates = tuple(Policy(parameters, pack(row), pack(stress(known)), priced) for row in allowances)
        return Proposal(candidates, len(candidates) if steered else len(own), weights, dump_state(known))

    def decide(
        self,
        proposal: Proposal,
        active: Policy,
        outlook: Outlook,
        checked: Sequence[str],
        summed_kw: Floats | None,
    ) -> Decision:
        decision = self._decide(proposal, active, outlook, checked, summed_kw)
        if self._check:
            alarms = decision.verdict.alarms + jump_alarms(load_state(proposal.state))
            return replace(decision, verdict=replace(decision.verdict, alarms=alarms))
        wide_open = pack(np.full(DAY, OPEN))
        limit = Limit(outlook.now, wide_open, wide_open, decision.limit.share_scale, pack(np.zeros(DAY)))
        verdict = replace(decision.verdict, reason="published with the check switched off", alarms=())
        return Decision(proposal.candidates[0], limit, decision.state, verdict)

    def after_gap(self, proposal: Proposal, outlook: Outlook) -> Proposal:
        """The store has lost outcomes, so farms may hold any limit that could have been issued."""
        fallback = FIRM * outlook.nominal_cap_kw / self._kwh
        lost = Limit(outlook.now, pack(np.full(DAY, OPEN)), pack(np.full(DAY, fallback)), b"", b"")
        return replace(proposal, state=dump_state(load_state(proposal.state).after(lost)))

    def is_plausible(
        self, proposal: Proposal, outlook: Outlook, checked: Sequence[str], summed_kw: Floats
    ) -> bool:
        present, _ = self._roster.split(load_state(proposal.state).peaks, checked)
        return not self._doubt(summed_kw, proposal, present, outlook)

    def _decide(
        self,
        proposal: Proposal,
        active: Policy,
        outlook: Outlook,
        checked: Sequence[str],
        summed_kw: Floats | None,
    ) -> Decision:
        """Slots are checked apart from each other, so the published allowance takes, in each slot, the
        highest candidate that passed there. If none passed in some slot, the round is refused."""
        state, cap_kw = load_state(proposal.state), caps_kw(outlook)
        if summed_kw is None or not checked:
            return self._refuse_unchecked(state, outlook, "no sum could be had", ())
        present, absent = self._roster.split(state.peaks, checked)
        if doubt := self._doubt(summed_kw, proposal, present, outlook):
            alarm = f"the sum is implausible: {doubt}"
            return self._refuse_unchecked(state, outlook, alarm, (alarm,))
        planned_kw, replay_kw = np.split(summed_kw, [plan_length(proposal.candidates)])
        summed, slots = split_replay(replay_kw), np.arange(DAY)
        allowances = np.array([unpack(candidate.allowance) for candidate in proposal.candidates])
        reserves_kw = reserve_kw(allowances, summed, present, absent, state)
        spare_kw = cap_kw - summed.draw_kw - reserves_kw
        passes = summed.draw_kw + reserves_kw <= cap_kw

        safe = allowances[ladder.highest_passing(allowances, passes), slots]
        limit = checked_limit(outlook, safe, summed, reserves_kw[-1], present, absent, state)
        state = self._learn(state, outlook, summed, allowances, cap_kw - spare_kw).after(limit)
        planned_load = (planned_kw + reserves_kw[-1]) / cap_kw if len(planned_kw) else np.zeros(DAY)
        price = congestion_price(proposal.candidates[0])
        finding = Finding(allowances[0], price, spare_kw[0] / self._kwh, planned_load)
        state = replace(state, finding=pack(finding))

        rows = ladder.highest_passing(allowances[: proposal.offered], passes[: proposal.offered])
        verdict = _verdict(summed.draw_kw[rows, slots], reserves_kw[rows, slots], cap_kw)
        alarms = _overload("load alone is", expected_load_kw(summed), cap_kw)
        verdict = replace(verdict, alarms=alarms + _inflated(present, summed, outlook.nominal_cap_kw))
        if passes[rows, slots].all():
            policy = replace(proposal.candidates[0], allowance=pack(allowances[rows, slots]))
            return Decision(policy, limit, dump_state(state), verdict)
        alarms = verdict.alarms + _alarms(unpack(active.allowance), safe, passes[-1])
        return Decision(None, limit, dump_state(state), replace(verdict, alarms=alarms))

    def _merge(self, active: Policy, contributions: Sequence[Contribution]) -> tuple[bytes, bytes]:
        """The new parameters, and each farm's weight in them."""
        if not (count := len(contributions)):
            return active.parameters, b""
        steps = unpack(b"".join(c.step for c in contributions)).reshape(count, -1)
        rewards, violations = np.array([(c.reward, c.violation) for c in contributions], np.float64).T
        weights = self._rule.weigh(rewards, violations)
        before = unpack(active.parameters)
        wanted = self._rule.learn(before.copy(), steps.clip(-MAX_STEP, MAX_STEP), weights)
        # The rule may be another package's, so its step is bounded here too.
        step = np.nan_to_num(wanted - before).clip(-MAX_STEP, MAX_STEP)
        return pack(np.clip(before + step, -1, 1)), pack(weights)

    def _aim(self, state: State, outlook: Outlook) -> Floats:
        if state.aim:
            aim = ladder.Aim(*unpack(state.aim).reshape(-1, DAY))
            return aim.under(unpack(pack(caps_kw(outlook))), self._roster.batteries)
        _, everyone = self._roster.split(state.peaks, ())
        headroom_kw: Floats = caps_kw(outlook) - everyone.peak_kw
        return headroom_kw / self._kwh

    def _learn(
        self, state: State, outlook: Outlook, summed: Replay, allowances: Floats, drawn_kw: Floats
    ) -> State:
        """Move the aim to where this sum met the cap, and the stress to the error that it showed."""
        rungs = slice(-1 - len(ladder.RUNGS), -1)
        aimed, batteries = self._aim(state, outlook), self._roster.batteries
        aim = ladder.next_aim(aimed, allowances[rungs], drawn_kw[rungs], caps_kw(outlook), batteries)
        return measured(replace(state, aim=pack(aim)), summed, outlook.nominal_cap_kw)

    def _doubt(self, summed_kw: Floats, proposal: Proposal, present: Group, outlook: Outlook) -> str | None:
        """Why honest farms can't have made this sum. A careful lie inside a masked draw is not caught."""
        if summed_kw.shape != (sum_length(proposal.candidates),) or not np.isfinite(summed_kw).all():
            return "it is not a row of finite values of the right length"
        summed_kw = summed_kw[plan_length(proposal.candidates) :]
        summed, slack_kw = split_replay(summed_kw), NOISE_TAIL * self._noise_kw + 0.01 * present.count
        if np.abs(summed.draw_kw[-1]).max() > 5 * outlook.nominal_cap_kw + slack_kw:
            return "the load is many times the cap"
        if (summed.draw_kw < summed.draw_kw[-1] - slack_kw).any() or summed_kw[
            -2 - DAY // 2 :
        ].min() < -slack_kw:
            return "it falls as charging rises, or holds a negative amount"
        if summed.draw_kw[-1].max() < 0.1 * min(present.peak_kw.max(), present.scale_kw):
            return "the load is far below the peaks that the same farms reported"
        return None

    def _refuse_unchecked(
        self, state: State, outlook: Outlook, reason: str, alarms: tuple[str, ...]
    ) -> Decision:
        _, everyone = self._roster.split(state.peaks, ())
        cap_kw, load_kw = caps_kw(outlook), unchecked_load_kw(everyone, state)
        limit = unchecked_limit(outlook, everyone, state, alarmed=bool(alarms))
        alarms += _overload("reported peaks are", everyone.peak_kw, cap_kw)
        verdict = _verdict(np.zeros(DAY), load_kw + everyone.charging_kw(unpack(limit.allowance)), cap_kw)
        verdict = replace(verdict, reason=reason, summed_kw=b"", alarms=alarms)
        return Decision(None, limit, dump_state(state.after(limit)), verdict)


def _recalled(state: State) -> Finding | None:
    return Finding(*unpack(state.finding).reshape(-1, DAY)) if state.finding else None


def _verdict(summed_kw: Floats, reserve_kw: Floats, cap_kw: Floats) -> Verdict:
    total_kw = summed_kw + reserve_kw
    slot = int((total_kw - cap_kw).argmax())
    side = "under" if total_kw[slot] <= cap_kw[slot] else "over"
    reason = f"{side} the cap: {total_kw[slot]:.0f} of {cap_kw[slot]:.0f} kW at {_clock(slot)}"
    return Verdict(reason, float(total_kw[slot]), float(cap_kw[slot]), pack(summed_kw), pack(reserve_kw), ())


def _alarms(active: Floats, safe: Floats, retreat_passes: np.ndarray) -> tuple[str, ...]:
    alarms = []
    if (failing := (active > safe) | ~retreat_passes).any():
        alarms.append(f"the active version no longer passes, first at {_clock(int(failing.argmax()))}")
    if not retreat_passes.all():
        slot = int(retreat_passes.argmin())
        alarms.append(f"load and reserve are over the cap with no charging, first at {_clock(slot)}")
    return tuple(alarms)


def _overload(what: str, load_kw: Floats, cap_kw: Floats) -> tuple[str, ...]:
    over_kw = load_kw - cap_kw
    alarm = f"{what} over the cap, by {over_kw.max():.0f} kW at {_clock(int(over_kw.argmax()))}"
    return (alarm,) if over_kw.max() > 0 else ()


def _inflated(present: Group, summed: Replay, cap_kw: float) -> tuple[str, ...]:
    """False peaks swell the reserve. They are not cut down, since a true one can look the same."""
    claimed_kw, demand_kw = present.peak_kw.max(), summed.demand_kw.max()
    alarm = f"some farms overstate their peaks: {claimed_kw:.0f} kW reported, {demand_kw:.0f} kW in the sum"
    return (alarm,) if claimed_kw > max(INFLATED * demand_kw, cap_kw) else ()


def _clock(slot: int) -> str:
    return f"{slot // 4:02}:{slot % 4 * 15:02} UTC"
