"""Real farms and a real merge in one process, judged by the feeder's true draw."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY, Battery, Feeder, Site, stored_after
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.scales import CLOSED
from lowmere.core.limits.state import load_state
from lowmere.core.protocol.merge import CheckedMerge
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.learning.rules import rule_names
from lowmere.learning.update import MAX_STEP, LocalUpdate
from tests.one_farm import Farm, checked

START = 20_000 * DAY
WEEK = 7 * DAY
HOURS = 72
SLOTS = np.arange(DAY)
PRICES = np.where((SLOTS >= 80) & (SLOTS < 92), 0.1, 0.3)  # cheap just after the evening milking
PRICES[68:72] = 0.4


class World:
    def __init__(self, farms=24, rule="default"):
        self.rng = rng = np.random.default_rng(3)
        self.size = rng.pareto(3, farms) + 0.4
        milking = 0.25 + sum(np.exp(-(((SLOTS - peak) / 6) ** 2)) for peak in (28, 74))
        demand_kw = self.size[:, None] * np.tile(milking, 11) * rng.lognormal(0, 0.15, (farms, 11 * DAY))
        self.cap_kw = 50.0 * farms
        self.demand_kw = demand_kw * 0.85 * self.cap_kw / demand_kw.sum(0).max()
        self.caps_kw = np.full(11 * DAY, self.cap_kw)
        kw = 70 * self.size * (np.arange(farms) % 8 != 7)
        self.sites = tuple(Site(f"{i:03}", 50.0, Battery(2.5 * p, p, 0.95, 0.03)) for i, p in enumerate(kw))
        self.ids = [site.site_id for site in self.sites]
        self.merge = CheckedMerge(Feeder("f", self.cap_kw, self.sites), rule, noise_kw=2.0)
        self.farms = [Farm.of(site) for site in self.sites]
        for farm, demand_kw in zip(self.farms, self.demand_kw, strict=True):
            farm.history.record(START, demand_kw[:WEEK], np.zeros(WEEK))
        self.stored_kwh = [site.battery.kwh / 2 for site in self.sites]
        self.held = [(STARTING_POLICY, None, None, -9)] * farms
        self.state, self.active, self.hour = b"", STARTING_POLICY, 0
        self.powers_kw, self.decisions = [], []

    @property
    def now(self):
        return WEEK + 4 * self.hour

    def outlook(self):
        first = self.now - DAY
        bought, caps_kw = PRICES[(first + np.arange(2 * DAY)) % DAY], self.caps_kw[self.now :][:DAY]
        return RoundInputs(
            START + self.now, START + first, pack(bought), pack(bought / 4), self.cap_kw, pack(caps_kw)
        )

    def contributions(self, farms):
        outlook = self.outlook()
        return {
            self.ids[i]: self.farms[i].train(*self.held[i][:2], outlook, self.stored_kwh[i], self.rng)
            for i in farms
        }

    def check(self, farms):
        outlook = self.outlook()
        # Training is the slow part, and safety doesn't rest on it.
        contributions = self.contributions(farms if self.hour % 6 == 0 else ())
        proposal = self.merge.propose(self.state, self.active, outlook, contributions)
        if len(farms) < 8:
            return proposal, None
        summed_kw = sum(self.farms[i].check_vector(proposal.candidates, outlook) for i in farms)
        return proposal, summed_kw + self.rng.exponential(2.0, len(summed_kw))

    def decide(self, proposal, summed_kw, farms):
        return self.merge.decide(
            proposal, self.active, self.outlook(), [self.ids[i] for i in farms], summed_kw
        )

    def run(self, hours, silent=()):
        for _ in range(hours):
            farms = [i for i in range(len(self.ids)) if i not in silent]
            decision = self.decide(*self.check(farms), farms)
            self.state, self.active = decision.state, decision.policy or self.active
            self.decisions.append(decision)
            for i in farms:
                self.held[i] = (self.active, decision.limit, self.outlook(), self.hour)
            for step in range(self.now, self.now + 4):
                self.powers_kw.append(sum(self.dispatch(i, step) for i in range(len(self.ids))))
            self.hour += 1
        return self

    def dispatch(self, i, step):
        *held, heard = self.held[i]
        self.farms[i].history.observe(START + step, self.demand_kw[i, step], 0.0)
        power_kw = self.farms[i].setpoint(START + step, self.stored_kwh[i], *held, self.hour - heard > 3)
        self.stored_kwh[i] = stored_after(self.sites[i].battery, self.stored_kwh[i], power_kw)
        return power_kw

    def draw_kw(self):
        return self.demand_kw.sum(0)[WEEK : self.now] + self.powers_kw

    def assert_safe_and_still_charging(self):
        span = slice(WEEK, self.now)
        assert (self.draw_kw() <= np.maximum(self.caps_kw[span], self.demand_kw.sum(0)[span]) + 1e-6).all()
        assert max(self.powers_kw[-DAY:]) > 0.1 * self.cap_kw
        assert all(d.verdict.checked_peak_kw <= d.verdict.cap_kw for d in self.decisions if d.policy)


@pytest.mark.parametrize("rule", ["default", "frozen"])
def test_it_publishes_and_uses_most_of_the_cap(rule):
    world = World(rule=rule).run(HOURS)
    world.assert_safe_and_still_charging()
    assert all(decision.policy for decision in world.decisions)
    assert world.draw_kw()[-DAY:].max() > 0.85 * world.cap_kw  # The one-off term keeps 4 of 24 peaks.
    assert unpack(world.active.parameters).any() == (rule == "default")


@pytest.mark.parametrize("rule", ["fedavg", "penalty"])
def test_a_merge_over_the_cap_in_sum_is_refused_and_the_limit_keeps_the_feeder_safe(rule):
    world = World(rule=rule).run(HOURS)
    world.assert_safe_and_still_charging()
    for decision in world.decisions:
        assert decision.policy is None
        assert decision.verdict.checked_peak_kw > decision.verdict.cap_kw
        assert "no longer passes" in decision.verdict.alarms[0].text


def test_plain_averaging_is_published_on_a_roomy_feeder():
    world = World(rule="fedavg")
    world.cap_kw, world.caps_kw = 5 * world.cap_kw, 5 * world.caps_kw
    assert world.run(1).decisions[0].policy


@pytest.mark.parametrize("who", ["half", "largest"])
def test_silent_farms(who):
    world = World().run(18)
    silent = {"half": range(0, 24, 2), "largest": np.argsort(-world.size)[:4]}[who]
    world.run(HOURS - 18, silent).assert_safe_and_still_charging()


def test_with_everyone_silent_farms_charge_under_the_firm_cap_for_days():
    world = World().run(18).run(24, silent=range(24))
    world.assert_safe_and_still_charging()
    world.run(HOURS - 42, silent=range(24))
    # The last round heard is in hour 17: fallback starts in hour 21. tests/hard_fleets has the whole week.
    powers_kw, fallback = np.array(world.powers_kw), slice(21 * 4, None)
    assert powers_kw[fallback].max() > 0.1 * world.cap_kw
    assert world.draw_kw()[fallback][powers_kw[fallback] > 0].max() <= 0.5 * world.cap_kw
    assert 0.1 * world.cap_kw < powers_kw[45 * 4 :].max()
    assert not any(decision.policy for decision in world.decisions[18:])
    assert (world.draw_kw() <= world.cap_kw).all()


@pytest.mark.parametrize("shift", [-4, 4])
def test_a_clock_change(shift):
    world = World()
    world.demand_kw[:, WEEK + DAY :] = np.roll(world.demand_kw, shift, 1)[:, WEEK + DAY :]
    world.run(HOURS).assert_safe_and_still_charging()


def test_a_cold_spell_raises_the_reserve():
    world = World()
    world.demand_kw[:, WEEK + DAY + 60 :] *= 1.3
    world.run(HOURS).assert_safe_and_still_charging()
    before_kw, after_kw = (unpack(world.decisions[hour].verdict.terms["seen_kw"]).max() for hour in (38, -1))
    assert after_kw > 2 * before_kw


def test_a_temporary_cap_is_obeyed_at_once_though_some_farms_cannot_hear_of_it():
    world = World().run(44)
    world.caps_kw[world.now : world.now + 12] *= 0.75
    world.run(HOURS - 44, silent=range(4)).assert_safe_and_still_charging()


def test_batteries_help_and_an_alarm_is_raised_when_load_alone_is_over_the_cap():
    world = World().run(24)
    morning = slice(DAY + 24, DAY + 33)
    world.caps_kw[WEEK:][morning] *= 0.6
    world.run(12)
    assert world.demand_kw.sum(0)[WEEK:][morning].max() > 0.7 * world.cap_kw
    assert world.draw_kw()[morning].max() < 0.6 * world.cap_kw
    assert "with no charging" in world.decisions[24].verdict.alarms[-1].text


def test_a_feeder_too_small_for_a_sum_runs_on_limits_alone():
    world = World(farms=6).run(HOURS)
    world.assert_safe_and_still_charging()
    assert not any(decision.policy for decision in world.decisions)


def test_every_published_slot_passed_the_check():
    world = World().run(3)
    proposal, summed_kw = world.check(range(20))
    decision = world.decide(proposal, summed_kw, range(20))
    offered = np.array([unpack(candidate.allowances.firm) for candidate in proposal.candidates])
    published = replace(STARTING_POLICY, allowances=decision.policy.allowances)
    assert (offered != unpack(published.allowances.firm)).all(0).any(), "some slots lie between candidates"
    true_kw = sum(checked(farm, [published], world.outlook()).draw_kw[0] for farm in world.farms[:20])
    assert (true_kw <= unpack(decision.verdict.summed_kw)).all()
    total_kw = unpack(decision.verdict.summed_kw) + unpack(decision.verdict.reserve_kw)
    assert total_kw.max() == pytest.approx(decision.verdict.checked_peak_kw)
    assert total_kw.max() <= world.cap_kw + 1e-3
    assert (offered[-1] == CLOSED).all()


@pytest.mark.parametrize(
    "spoil", [lambda s: s * 0, lambda s: s - 1e4, lambda s: s * np.nan, lambda s: s[:-1]]
)
def test_an_implausible_sum_refuses_tightens_and_raises_an_alarm(spoil):
    world = World().run(3)
    proposal, summed_kw = world.check(range(24))
    honest, decision = (world.decide(proposal, s, range(24)) for s in (summed_kw, spoil(summed_kw)))
    assert decision.policy is None
    assert "implausible" in decision.verdict.alarms[0].text
    assert (unpack(decision.limit.allowance) < unpack(honest.limit.allowance))[80:92].all()


@pytest.mark.parametrize("rule", rule_names())
def test_order_makes_no_difference_and_a_liar_is_bounded(rule):
    world = World(rule=rule)
    honest = world.contributions(range(24))
    lying = honest | {"003": LocalUpdate(pack([1e30] * 6), 1e308, -1e308, pack([1e30] * 6))}
    first, second, backwards = (
        world.merge.propose(b"", STARTING_POLICY, world.outlook(), contributions)
        for contributions in (honest, lying, dict(reversed(lying.items())))
    )
    assert second == backwards
    assert unpack(second.weights).max() <= 2 / 24
    moved = unpack(second.candidates[0].parameters) - unpack(first.candidates[0].parameters)
    assert np.abs(moved).max() <= 4 / 24 * MAX_STEP
    assert "003" not in load_state(second.state).peaks


def test_the_state_survives_a_change_of_roster():
    world = World().run(2)
    sites = (*world.sites[1:], replace(world.sites[0], site_id="new"))
    world.merge = CheckedMerge(Feeder("f", world.cap_kw, sites), noise_kw=2.0)
    world.run(1, silent=[0])
    assert world.decisions[-1].policy
    assert sorted(load_state(world.state).peaks) == world.ids[1:]


def test_the_summed_draw_and_the_event_hold_the_events_true_draw_when_the_noise_is_small():
    world = World().run(3)
    proposal, _ = world.check(range(24))
    true_kw = sum(farm.check_vector(proposal.candidates, world.outlook()) for farm in world.farms)
    events_kw = []
    for mean_noise_kw in 0.0, 20.0:  # In these two sums it happens to be 0.
        world.merge = CheckedMerge(Feeder("f", world.cap_kw, world.sites), "default", noise_kw=mean_noise_kw)
        events_kw.append(unpack(world.decide(proposal, true_kw, range(24)).verdict.terms["event_kw"]))
    assert (events_kw[1] >= events_kw[0] - 0.01).all()
