"""Seeded properties of the live loop on random trees of limits, with absent farms and changes of owner."""

import copy
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.reserve import summed_under
from lowmere.core.live.constraint_log import overload_alarm
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce
from lowmere.core.live.record import Handover
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.settings import outlook_at
from lowmere.core.secagg.live.values import NOT_COUNTED, Quantity, SumReading, summable_ages
from tests.limits.trees import random_tree
from tests.live_loop.feeder_model import FIRST
from tests.seeding import drawn

SEEDS, TICKS = range(6), 100
EVERY_SEED = pytest.mark.parametrize("seed", SEEDS)


class Owners:
    """A feeder's owners in turn, each given exact sums."""

    def __init__(self, feeder):
        self.feeder, self.loop, self.now_s = feeder, None, FIRST * INTERVAL_S
        self.change_owner()

    def change_owner(self):
        last, self.loop = self.loop, FeederLoop()
        self.loop.follow(CapsInForce(self.feeder, outlook_at(FIRST, self.feeder.cap_kw, (), ())))
        if last:
            self.loop.inherit(self.now_s, decode(encode(last.handover(self.now_s)), Handover))

    def tick(self, true_kw, absent):
        """The signals, and each constraint's status by name."""
        self.now_s += 10
        ranges, ages = self.loop.ranges, np.where(absent, NOT_COUNTED, 0).astype(np.uint8)
        totals_kw = np.bincount(ranges.sections, true_kw * ~absent) if len(ranges.sections) else ()
        figures = (
            int(self.now_s) // 10,
            self.now_s,
            float(true_kw @ ~absent),
            0.0,
            ages,
            ranges.low_kw * ~absent,
        )
        sections_kw = tuple((float(kw), 0.0) for kw in totals_kw)
        self.loop.read_sum(self.now_s, SumReading(Quantity.DRAW, *figures, absent & False, sections_kw))
        signals = self.loop.decisions(self.now_s)
        return signals, {each.name: each for each in self.loop.status(self.now_s).constraints}


@cache
def scenario(seed):
    """A tree, and at each tick its farms' draws, who is absent, and whether the owner changes."""
    rng = np.random.default_rng(drawn(seed))
    trees = (random_tree(rng) for _ in range(99))
    feeder = next(tree for tree in trees if any(each.parent_id for each in tree.summed_branches))
    sections, moments = np.array(feeder.sections), []
    for tick in range(TICKS):
        if tick % 10 == 0:  # Whole numbers, so that sums in any order are equal.
            level_kw = rng.choice([-140, -60, 20, 60, 100, 140], feeder.section_count)[sections]
            level_kw = level_kw if tick % 30 else np.full(len(sections), (140, 20, -140, 20)[tick // 30])
            ages = np.where(
                rng.random(len(sections)) < rng.choice([0, 0.03, 0.3]) * (tick % 30 > 0), NOT_COUNTED, 0
            )
            absent = summable_ages(ages.astype(np.uint8), sections) == NOT_COUNTED
        moments.append((level_kw + rng.integers(-9, 10, len(sections)) * 1.0, absent, rng.random() < 0.06))
    return feeder, moments


def played(feeder, moments, rows=slice(None), sign=1):
    owners, found = Owners(feeder), []
    for true_kw, absent, has_new_owner in moments:
        if has_new_owner:
            owners.change_owner()
        found.append(owners.tick(sign * true_kw[rows], absent[rows]))
    return found


@cache
def whole_run(seed):
    return played(*scenario(seed))


def under(feeder, branch_id):
    return np.array([branch_id in ("", *feeder.tree.path(site.branch_id)) for site in feeder.sites])


def said(run, name, ticks):
    return [(run[n][1][name].verdict, bool(overload_alarm(run[n][1][name]))) for n in ticks]


@EVERY_SEED
def test_the_truth_is_between_the_least_and_the_most_at_every_node_in_either_direction(seed):
    (feeder, moments), verdicts = scenario(seed), set()
    for tick, (_, statuses) in enumerate(whole_run(seed)):
        assert len(statuses) == 2 * feeder.section_count
        for each in (each for each in statuses.values() if each.kw is not None):
            summed = summed_under(feeder, each.branch_id)
            true_kw = moments[tick - moments[tick][1][summed].all()][0]  # A sum is shown for one tick more.
            flow_kw = (-1 if each.kind == "export" else 1) * true_kw @ under(feeder, each.branch_id)
            assert each.least_kw <= flow_kw <= each.most_kw
            assert each.verdict != "under" or flow_kw <= each.cap_kw
            verdicts.add((each.kind, each.verdict))
    assert verdicts >= {(kind, verdict) for kind in ("branch", "export") for verdict in ("under", "over")}


@EVERY_SEED
def test_the_same_overload_gets_the_same_verdict_at_any_node_and_in_either_direction(seed):
    feeder, moments = scenario(seed)
    mirrored = played(feeder, moments, sign=-1)
    for branch in feeder.summed_branches:
        own, name = feeder.summed_on(branch), f"branch {branch.branch_id}"
        rows = np.isin(
            [site.site_id for site in feeder.sites], [site.site_id for site in own.installed_sites]
        )
        ticks = range(next((n for n, each in enumerate(moments) if each[1][rows].all()), TICKS))
        alone = played(replace(own, export_cap_kw=own.cap_kw), moments[: len(ticks)], rows)
        assert said(whole_run(seed), name, ticks) == said(alone, "import", ticks)
        assert said(whole_run(seed), name, ticks) == said(mirrored, f"export {name}", ticks)


def by_farm(signals, farms):
    """Farm x figure: what its signal allows, or -inf if it gets none. A higher figure is looser."""
    allowed = np.full((farms, 7), -np.inf)
    for recipients, each in signals:
        assert np.isinf(allowed[recipients]).all(), "a farm is sent one signal at most"
        on_import = -each.cut, each.increment, -each.discharge, -each.pause_s
        allowed[recipients] = *on_import, -each.export_cut, each.export_increment, -each.export_shed
    return allowed


@EVERY_SEED
def test_a_takeover_loosens_nothing_for_any_farm(seed):
    feeder, moments = scenario(seed)
    owners = Owners(feeder)
    for tick, (true_kw, absent, _) in enumerate(moments):
        if taken := tick % 7 == 3 and copy.copy(owners):
            taken.change_owner()
        signals, statuses = owners.tick(true_kw, absent)
        if taken:
            new_signals, new = taken.tick(true_kw, absent)
            assert (by_farm(new_signals, len(absent)) <= by_farm(signals, len(absent)) + 1e-9).all()
            assert all(
                each.verdict == "under" for name, each in statuses.items() if new[name].verdict == "under"
            )


@EVERY_SEED
def test_a_farms_one_signal_is_within_every_cap_above_it_and_a_section_with_no_sum_gets_none(seed):
    feeder, moments = scenario(seed)
    owners, cuts = Owners(feeder), 0
    for true_kw, absent, _ in moments:
        allowed = by_farm(owners.tick(true_kw, absent)[0], len(absent))
        assert np.isinf(allowed[absent]).all() and (absent.any() or np.isfinite(allowed).all())
        for each in (each for each in owners.loop.constraints if each.side > 0):
            rows, sent = under(feeder, each.branch_id), owners.loop.state.constraints[each.name].sent
            is_fresh = sent and sent.at_s == owners.now_s
            most = (-sent.decision.cut, sent.decision.increment) if is_fresh else -np.inf
            assert (allowed[rows, :2] <= most).all()
            cuts += bool(is_fresh and sent.decision.cut)
    assert cuts
