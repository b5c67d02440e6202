"""Each rule's own arithmetic, liars against the vote, and a rule from another package."""

import sys

import numpy as np
import pytest

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.protocol.merge import CheckedMerge
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.learning.rules import rule_named, rule_names
from lowmere.learning.strategies.strategy import aggregated
from lowmere.learning.update import ALPHA, MAX_STEP, PARAMETERS, LocalUpdate
from tests.limits.coop import FEEDER, Coop

COUNT = len(PARAMETERS)


def update(step, reward_change=0.01, violation_change=0.0, reward=0.0):
    changes = {"reward_change": reward_change, "violation_change": violation_change}
    return LocalUpdate(pack(step + np.zeros(COUNT)), reward, 0.0, b"", **changes)


def merged(rule, updates, parameters=STARTING_POLICY.parameters):
    return aggregated(rule_named(rule).strategy, parameters, updates, {})


def as_large_as_steps(steps):
    return np.abs(steps).max(1)


def with_the_least_weight(steps):
    """Each gain is a tenth of the last, so a farm that the rule does not give the full weight gets none."""
    return 0.1 ** np.arange(len(steps)).clip(max=300)


HONEST_GAINS = pytest.mark.parametrize("gains", [as_large_as_steps, with_the_least_weight])


def learned(rule, honest_steps, honest_gains, liars, rounds=200):
    """Liars push every parameter up, with the best scores."""
    parameters, lies = STARTING_POLICY.parameters, [update(MAX_STEP, 1e9, reward=1e9)] * liars
    for _ in range(rounds):
        honest = list(map(update, steps := honest_steps(), honest_gains(steps).tolist()))
        parameters = merged(rule, lies + honest, parameters).parameters
    return unpack(parameters)


def test_a_weight_follows_the_change_in_reward_less_violation_and_not_the_level():
    changes = (0.04, 0.0), (0.04, 0.02 / ALPHA), (0.04, 0.04 / ALPHA), (0.04, 0.08 / ALPHA)
    weights = merged("default", [update(0.1, *change, reward=k) for k, change in enumerate(changes)]).weights
    assert 4 * unpack(weights) == pytest.approx([1, 0.5, 0, -1], abs=1e-6)


def test_claiming_the_top_score_earns_no_more_weight_than_the_median_farms():
    honest = [update(0.1, gain) for gain in np.linspace(0.01, 0.2, 20)]
    weights = unpack(merged("default", [update(0.1, 1e308, -1e308, 1e308), *honest]).weights)
    assert weights[0] == np.median(weights) == pytest.approx(1 / 21)


def test_parameters_fade_to_neutral_in_three_days_with_no_evidence():
    parameters = pack(np.resize([1, -1], COUNT))
    for _ in range(72):
        parameters = merged("default", [update(0.0, 0.0)] * 9, parameters).parameters
    assert not unpack(parameters).any()


def test_a_rules_state_survives_a_change_of_owner_and_ends_with_an_order_to_go_back():
    def step(state, earlier=None):
        merge, outlook = CheckedMerge(FEEDER, "fedadam"), Coop().outlook  # as a new owner would make it
        proposal = merge.propose(state, STARTING_POLICY, outlook, {"00": update(0.1)}, earlier)
        decision = merge.decide(proposal, STARTING_POLICY, outlook, (), None)
        return unpack(proposal.candidates[0].parameters)[0], decision.state

    first, state = step(b"")
    assert first == pytest.approx(0.02 * 0.01 / (np.sqrt(0.99e-6 + 1e-4) + 1e-3))
    assert step(state)[0] > 1.3 * first and step(state) == step(state)
    assert step(step(state, STARTING_POLICY)[1])[0] == first


def test_a_rules_state_is_limited_in_size():
    hoarder = rule_named("default").strategy._replace(optimiser=lambda step, _: (step, {"a": np.zeros(5000)}))
    with pytest.raises(ValueError, match="5000 numbers, but may have at most 4096"):
        aggregated(hoarder, STARTING_POLICY.parameters, [update(0.1)], {})


@HONEST_GAINS
def test_a_tenth_of_the_farms_cannot_move_the_default_but_they_capture_a_mean(gains):
    def indifferent():
        return np.zeros((810, COUNT))

    assert not learned("default", indifferent, gains, liars=90).any()
    assert (learned("default-mean", indifferent, gains, liars=90) == 1).all()


@HONEST_GAINS
def test_the_default_follows_clear_evidence_against_liars_and_ignores_noise(gains):
    rng = np.random.default_rng(0)

    def steps():
        drawn = rng.normal(0, 0.01, (135, COUNT))
        drawn[:, 0] -= 0.01
        return drawn

    parameters = learned("default", steps, gains, liars=15)
    assert parameters[0] < -0.9
    assert np.abs(parameters[1:]).max() < 0.1


@pytest.mark.parametrize("rule", ["penalty", "default-mean"])
def test_reward_raises_a_weight_and_violation_lowers_it(rule):
    weigh, rising = rule_named(rule).strategy.weights, np.linspace(0, 1, 20)
    by_reward, by_violation = weigh(rising, np.zeros(20)), weigh(np.zeros(20), rising)
    assert by_reward[5] < by_reward[10] and by_violation[5] > by_violation[10]
    assert by_reward.min() > 0 and by_reward.sum() <= 1 + 1e-9


@pytest.mark.parametrize("rule", rule_names())
def test_order_makes_no_difference_and_a_liar_is_bounded(rule):
    rng, ids = np.random.default_rng(0), [site.site_id for site in FEEDER.sites[:24]]
    honest = {i: update(rng.uniform(-0.1, 0.1, COUNT), *rng.random(3)) for i in ids}
    lying = honest | {
        "03": LocalUpdate(pack([1e30] * 6), 1e308, -1e308, b"", reward_change=1e308, violation_change=-1e308)
    }
    first, second, backwards = (
        CheckedMerge(FEEDER, rule).propose(b"", STARTING_POLICY, Coop().outlook, updates)
        for updates in (honest, lying, dict(reversed(lying.items())))
    )
    assert second == backwards
    assert unpack(second.weights).max() <= 2 / 24
    moved = unpack(second.candidates[0].parameters) - unpack(first.candidates[0].parameters)
    assert np.abs(moved).max() <= 4 / 24 * MAX_STEP


@pytest.fixture
def other_package(tmp_path, monkeypatch):
    """A distribution laid out as an installer leaves it."""
    (tmp_path / "their_rules.py").write_text(
        "from lowmere.learning.rules import rule_named\n"
        "rule = rule_named('default')\n"
        "LEAP = rule._replace(strategy=rule.strategy._replace(aggregate=lambda now, *_: now + 50))\n"
        "JUNK = 3\n"
    )
    (info := tmp_path / "their_rules-1.0.dist-info").mkdir()
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: their-rules\nVersion: 1.0\n")
    (info / "entry_points.txt").write_text(
        "[lowmere.rules]\nleap = their_rules:LEAP\njunk = their_rules:JUNK\nfrozen = their_rules:LEAP\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    yield
    sys.modules.pop("their_rules", None)


def test_another_package_adds_a_rule_and_its_step_is_bounded(other_package):
    assert "leap" in rule_names()
    merge, update = CheckedMerge(FEEDER, "leap"), LocalUpdate(pack(np.zeros(COUNT)), 0.0, 0.0, b"")
    proposal = merge.propose(b"", STARTING_POLICY, Coop().outlook, {"00": update})
    assert unpack(proposal.candidates[0].parameters) == pytest.approx(MAX_STEP)


def test_another_package_cannot_replace_a_rule_or_add_junk(other_package):
    assert not rule_named("frozen").strategy.aggregate(np.zeros(COUNT), np.ones((1, COUNT)), np.ones(1)).any()
    with pytest.raises(ValueError, match="their_rules:JUNK"):
        rule_named("junk")
    with pytest.raises(ValueError, match=r"choose from .*leap"):
        rule_named("missing")
