"""Seeded properties of the live loop, at a feeder's head and on a branch, for import and for export.

A run has random flows, a cap that changes and may be 0, absent farms, gaps in the readings, one faulty
source, and changes of owner.
"""

import copy
from functools import cache
from typing import NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Battery
from lowmere.core.live.checking_meters import JUST_OVER_KW
from lowmere.core.live.constraint_log import overload_alarm
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce
from lowmere.core.live.record import Handover
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.settings import TemporaryCap, outlook_at
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST
from tests.live_loop.test_what_is_said import KINDS, Overload
from tests.seeding import drawn

SEEDS, FARMS, TICKS, CONNECTION_KW = range(6), 12, 90, 150.0  # ticks in a quarter-hour
SOURCES = {"the live sum": (), "a sum and one meter": BOTH[:1], "two meters": BOTH}
EVERY_SOURCE = pytest.mark.parametrize("source", SOURCES)
CONCERN = {"under": 0, "may_be_over": 1, "over": 1, "not_measured": 1}


class Moment(NamedTuple):
    true_kw: np.ndarray  # by farm
    reports_kw: np.ndarray
    meters_kw: tuple[float, ...]
    is_read: bool
    has_new_owner: bool


def moments(seed, meters):
    """Two quarter-hours and a tick. The fault is in one meter if there are any, and otherwise in one farm."""
    rng = np.random.default_rng(drawn(seed))
    # A meter that reads over twice the cap is left out for import, but export goes by the worst.
    gain, told_kw = rng.choice([1.0, 0.5, 1.15]), rng.choice([np.nan, -CONNECTION_KW, CONNECTION_KW])
    level, absent, is_read = 0.5, 0, True
    for tick in range(2 * TICKS + 1):
        level = rng.uniform(0.1, 1.65) if rng.random() < 0.05 else {0: 0.3, 30: 1.5}.get(tick, level)
        absent = rng.integers(3) if rng.random() < 0.05 else absent
        is_read = rng.random() < (0.99 if is_read else 0.15)
        reports_kw = (true_kw := level * CAP_KW / FARMS * rng.uniform(0.97, 1.03, FARMS)).copy()
        reports_kw[-1] = true_kw[-1] if meters or np.isnan(told_kw) else told_kw
        reports_kw[:absent] = np.nan
        meters_kw = float(true_kw.sum()), float(gain * true_kw.sum())
        yield Moment(true_kw, reports_kw, meters_kw, is_read, rng.random() < 0.04)


class Timed(Overload):
    """Its cap is lower in the second quarter-hour, and every owner starts from the stored bytes."""

    def __init__(self, kind, meters, later_cap_kw, battery_kw=0.0):
        self._later_cap_kw, self._battery = later_cap_kw, Battery(4 * battery_kw, battery_kw, 1, 0)
        self.sum = None
        super().__init__(kind, meters)

    def change_owner(self):
        last, summing, self.loop = self.loop, self.sum, FeederLoop()
        feeder = replace(
            self.feeder, sites=tuple(replace(i, battery=self._battery) for i in self.feeder.sites)
        )
        span = FIRST + 1, FIRST + 9, self._later_cap_kw
        caps = [TemporaryCap(*span, FIRST, branch_id="mill" * (self.kind == "branch"))]
        outlook = outlook_at(FIRST, feeder.cap_kw, (), caps * (self.kind != "export"))
        self.loop.follow(CapsInForce(feeder, replace(outlook, export_caps=(span,) * (self.kind == "export"))))
        self.loop.enrol(self.meters)
        self.sum = summing or Overload(self.kind, tuple(self.meters)).sum
        self.sum.ranges = self.loop.ranges
        if last:
            self.loop.inherit(self.now_s, decode(encode(last.handover(self.now_s)), Handover))

    def play(self, moment):
        """The constraint's status after this moment; None if nothing was read."""
        if moment.has_new_owner:
            self.change_owner()
        if moment.is_read:
            return self.tick(moment.reports_kw, moment.meters_kw)
        self.now_s += 10
        return None


def later_cap_kw(seed):
    return (0.0, 0.7 * CAP_KW, CAP_KW)[seed % 3]


def kinds_with(source):
    """Those that this source measures alike. A meter vouches only for import, and a branch's only check."""
    return {"a sum and one meter": ("import", "branch"), "two meters": ("import", "export")}.get(
        source, KINDS
    )


@cache
def played(kind, source, seed):
    """The status at each moment, and the two quarter-hours."""
    case = Timed(kind, SOURCES[source], later_cap_kw(seed))
    statuses = [case.play(moment) for moment in moments(seed, SOURCES[source])]
    intervals = case.loop.state.intervals[next(filter(None, statuses)).name]
    return statuses, [intervals[FIRST], intervals[FIRST + 1]]


@EVERY_SOURCE
@pytest.mark.parametrize("seed", SEEDS)
def test_the_same_overload_gets_the_same_verdict_at_any_constraint_and_in_either_direction(source, seed):
    said = []
    for kind in kinds_with(source):
        statuses, intervals = played(kind, source, seed)
        live = [(i.cap_kw, i.verdict, i.over_cap_s, bool(overload_alarm(i))) for i in statuses if i]
        said.append((live, [(each.verdict, each.is_breach) for each in intervals]))
    assert {cap_kw for cap_kw, *_ in live} == {CAP_KW, later_cap_kw(seed)}
    assert len({verdict for _, verdict, *_ in live}) > 1
    assert all(each == said[0] for each in said)


@EVERY_SOURCE
@pytest.mark.parametrize("seed", SEEDS)
def test_the_truth_is_between_the_least_and_the_most_at_any_constraint(source, seed):
    true_kw = np.array([moment.true_kw.sum() for moment in moments(seed, SOURCES[source])])
    for kind in KINDS:
        statuses, intervals = played(kind, source, seed)
        for tick, status in enumerate(statuses):
            if status and status.kw is not None:
                shown_kw = true_kw[max(tick - 2, 0) : tick + 1]  # A late farm's report is carried so long.
                assert status.least_kw - JUST_OVER_KW <= shown_kw.max()
                assert shown_kw.min() <= status.most_kw + 0.1
        for measured, mean_kw in zip(intervals, true_kw[:-1].reshape(2, TICKS).mean(1), strict=True):
            assert measured.bounds.least <= mean_kw <= measured.bounds.most
            assert measured.verdict != ("under" if mean_kw > measured.cap_kw else "over")
            assert measured.verdict != ("under" if measured.is_breach else "over")


def permissions(case, moment):
    """What the next signals allow, and whether the cap is said to hold. A higher figure is looser."""
    signals, decisions = [], case.loop.decisions
    case.loop.decisions = lambda *given: signals.extend(decisions(*given))
    status = case.tick(moment.reports_kw, moment.meters_kw)
    case.loop.decisions(case.now_s - 10)
    del case.loop.decisions
    for farms, each in signals:
        yield from farms
        yield from (-each.cut, each.increment, -each.discharge, -each.pause_s, each.releases_awards)
        yield from (-each.export_cut, each.export_increment, -each.export_shed)
    yield -CONCERN[status.verdict]


@EVERY_SOURCE
@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", SEEDS[:3])
def test_a_takeover_loosens_nothing(kind, source, seed):
    case, rng, restricted = (
        Timed(kind, SOURCES[source], later_cap_kw(seed), 40.0),
        np.random.default_rng(seed),
        0,
    )
    for moment in moments(seed, SOURCES[source]):
        if not moment.is_read:
            case.play(moment._replace(has_new_owner=False))
            continue
        taken = copy.copy(case) if rng.random() < 0.25 else None
        if taken:
            taken.sum = copy.deepcopy(case.sum)
            taken.change_owner()
        kept = np.array(list(permissions(case, moment)), float)
        if taken:
            assert (np.array(list(permissions(taken, moment)), float) <= kept + 1e-9).all()
            restricted += kept[-1] < 0
    assert restricted
