"""Seeded hours of random faults. In none may a quarter-hour's mean be over the cap, or an overload last."""

import numpy as np
import pytest

from tests.live_loop.feeder_model import BOTH, CAP_KW, CARRYING, FeederModel, longest_over_s

FARMS, HOURS = 30, 20
STATES = "is_stalled", "is_deaf", "is_cut_off", "is_off"
SOURCES = pytest.mark.parametrize("meters", [BOTH, ()], ids=["meters", "live sum"])


def uneven_feeder(seed, meters, slow_s):
    """Its fallback allowances fit its highest load and its lowest cap, as the hourly check sees to."""
    feeder = FeederModel(400.0, 100.0, 1100.0, meters, farms=FARMS, response_s=slow_s + 4, seed=seed)
    rng = feeder.rng
    feeder.battery_kw *= rng.lognormal(-0.18, 0.6, FARMS)
    feeder.award_kw[:], feeder.import_kw[:] = feeder.battery_kw, 2 * feeder.load_kw + feeder.battery_kw
    feeder.delay_s[rng.random(FARMS) < rng.random()] = slow_s
    feeder.late_reports, feeder.usual_rise = 0.05, 1.2
    return feeder.change_owner()


def play(feeder, kinds, seconds=3600):
    """The draw in each second, and the load, as parts of the cap. Something happens every 50 s or so."""
    rng, usual_kw, draws, loads = feeder.rng, feeder.load_kw.copy(), [], []
    ends_s, owner_s, surge, is_on = np.zeros((len(STATES), FARMS)), 0.0, 1.0, rng.random(FARMS) < 0.5
    for _ in range(seconds // 5):
        kind = rng.choice(kinds) if rng.random() < 0.1 else None
        some, until_s = rng.random(FARMS) < rng.random(), feeder.now_s + rng.integers(5, 200)
        if kind in STATES:
            ends_s[STATES.index(kind), some] = until_s
        elif kind == "want":
            feeder.want[some] = rng.choice([1.0, 1.0, rng.random(), 0.0, CARRYING])
        elif kind == "outcome":
            feeder.decide(sold_kw=rng.choice([0.0, 300.0, 600.0, 1200.0]))
        elif kind == "owner":
            owner_s = feeder.now_s + rng.integers(1, 60)
        elif kind == "cap":
            feeder.set_cap(0.7 * CAP_KW if feeder.cap_kw[0] == CAP_KW else CAP_KW)
        elif kind == "surge":
            surge = rng.uniform(0.8, 1.2)
        feeder.boot(feeder.is_off & (ends_s[-1] <= feeder.now_s))
        for state, until_s in zip(STATES, ends_s, strict=True):
            getattr(feeder, state)[:] = feeder.now_s < until_s
        if not feeder.has_owner and feeder.now_s >= owner_s:
            feeder.change_owner(inherits=rng.random() < 0.5)
        feeder.has_owner = feeder.now_s >= owner_s
        if "surge" in kinds:  # Each farm's load also switches by 40%, every two minutes or so.
            is_on ^= rng.random(FARMS) < 1 / 24
            feeder.load_kw[:] = surge * usual_kw * np.where(is_on, 1.2, 0.8)
        draws += [*feeder.run(5)]
        loads += [feeder.load_kw.sum() / feeder.caps_kw[-1]] * 5
    return np.array(draws), np.array(loads)


@SOURCES
@pytest.mark.parametrize(("slow_s", "longest_s"), [(1, 60), (30, 90)], ids=["prompt", "30 s batteries"])
def test_no_mix_of_faults_and_changes_breaches_the_cap(meters, slow_s, longest_s):
    kinds, used, found = [*STATES, "want", "want", "outcome", "owner", "cap", "surge"], [], []
    for seed in range(HOURS):
        feeder = uneven_feeder(seed, meters, slow_s)
        draws, loads = play(feeder, kinds)
        found.append((feeder.worst_mean, longest_over_s(draws, 1.02)))
        used.append((draws - loads).mean())
    means, overs_s = np.transpose(found)
    assert means.max() < 1, f"seed {means.argmax()}"
    assert overs_s.max() <= longest_s, f"seed {overs_s.argmax()}"
    assert np.mean(used) > 0.05, "a loop that grants nothing proves nothing"


@SOURCES
@pytest.mark.parametrize("slow_s", [1, 30])
def test_with_steady_load_no_stop_restart_owner_or_outcome_takes_the_draw_over_the_cap_at_all(meters, slow_s):
    found = []
    for seed in range(HOURS):
        feeder = uneven_feeder(seed, meters, slow_s)
        feeder.noise = 0.001
        draws, _ = play(feeder, ["is_off", "outcome", "owner"], 1800)
        found.append(draws.max())
    assert max(found) < 1
