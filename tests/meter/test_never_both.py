"""Replicas never hold a sum of draws and a meter's readings together, however the meters change (P5)."""

import asyncio
import itertools
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Battery, Branch, Feeder, Site
from lowmere.core.live.interface import CapsInForce
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.core.protocol.meter_messages import Excess, answer_to
from lowmere.core.protocol.settings import outlook_at
from lowmere.core.secagg.live.values import PlainSum, Quantity
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.store.credentials import MeterEnrolment, Meters

SITES = tuple(Site(f"farm-{n:02}", 80.0, Battery(100, 50, 0.95, 0), 100.0, 0.0) for n in range(12))
FEEDER, NOW_S = Feeder("f", 1000.0, SITES, metered=True), 900.0 * 2_000_000
STANDINGS = {
    "none": None,
    "invited": MeterEnrolment(key=b""),
    "joined": MeterEnrolment(key=b"1"),
    "posts": MeterEnrolment(key=b"2", posts_to_api=True),
    "revoked": MeterEnrolment(key=b"3", posts_to_api=True, revoked=True),
}


class Rig:
    """A real owner's live sum and controller, with no store and no farms."""

    def __init__(self) -> None:
        self.told, self.revisions = [], itertools.count(1)
        self.owner = Owner("f", 1, None, None, SimulatedClock(NOW_S), None, tell_meters=self._tell)
        self.live_loop, self.live_sum = self.owner.live_loop, self.owner.live_sum
        self.set(("none", "none"), True)
        excess = lambda *answer: self.live_loop.read_excess(NOW_S, *answer)  # noqa: E731
        self.live_sum.begin(SimpleNamespace(read_sum=self._steer, read_excess=excess))

    @property
    def quantity(self) -> Quantity | None:
        plan = self.live_sum.machine.plan
        return plan.ranges.quantity if plan else None

    def set(self, standings: tuple[str, ...], metered: bool) -> None:
        news = [CapsInForce(replace(FEEDER, metered=metered), outlook_at(int(NOW_S // 900), 1000.0, (), ()))]
        self.owner._flush(
            SimpleNamespace(
                news=lambda: news,
                outbox=list,
                relay_outbox=list,
                yet_to_be_named=(),
                config=SimpleNamespace(noise_kw=0.0),
            )
        )
        enrolments = {str(n): STANDINGS[each] for n, each in enumerate(standings) if each != "none"}
        self.owner.follow_meters(Meters("f", enrolments, next(self.revisions)))

    def _tell(self, compare) -> None:
        assert not (self.live_sum.wants_readings and self.quantity == Quantity.DRAW)
        self.told.append(compare or self.live_sum.wants_readings)

    def _steer(self, reading) -> None:
        self.live_loop.read_sum(NOW_S, reading)
        self.live_loop.decisions(NOW_S, np.ones(12, bool))


def test_draws_are_summed_only_while_no_meter_can_send_a_reading():
    states, rig = list(itertools.product(itertools.product(STANDINGS, repeat=2), [True, False])), Rig()
    for before, (standings, metered) in zip(states[::-1] + states[7:] + states[:7], states * 2, strict=True):
        rig.set(*before)
        rig.set(standings, metered)
        is_steered = metered and set(standings) <= {"joined", "posts"}
        expected = Quantity.BATTERY if is_steered else None if "posts" in standings else Quantity.DRAW
        assert (rig.quantity, rig.told[-1]) == (expected, is_steered), (standings, metered)


def test_an_older_list_of_meters_does_not_undo_a_revocation():
    rig = Rig()
    rig.set(("joined", "revoked"), True)
    rig.owner.follow_meters(Meters("f", dict.fromkeys("01", STANDINGS["joined"]), 1))
    assert (rig.quantity, rig.live_sum.wants_readings) == (Quantity.DRAW, False)


def test_a_lone_meter_is_asked_about_the_sum_with_its_reserves_and_its_excess_is_reserved():
    rig = Rig()
    rig.set(("joined", "none"), True)
    assert not rig.live_sum.read_excess(Excess(3))
    summing, kw = (
        PlainSum(rig.live_loop.ranges, 0.0, np.random.default_rng(0)),
        np.r_[np.nan, np.full(11, 60.0)],
    )
    for tick, steps in enumerate((3, 0, 0)):
        rig.live_sum.on_reading(summing.tick(tick, NOW_S, kw, np.zeros(12)))
        status = rig.live_loop.status(NOW_S)
        excess_kw = status.reserves_kw.pop("meter_excess_kw")
        assert excess_kw == pytest.approx(60 * (tick >= 1), abs=1e-6)
        assert rig.told[-1].allowed_kw == pytest.approx(status.draw_kw + sum(status.reserves_kw.values()))
        assert rig.told[-1].allowed_kw > 660 + 100, "the absent farm is hidden under its reserve"
        assert rig.live_sum.read_excess(Excess(steps))


def test_a_branchs_meters_send_no_reading_and_say_nothing_of_a_farm_that_its_sum_lacks():
    sites = tuple(replace(site, branch_id="mill", import_kw=300.0) for site in FEEDER.sites)
    feeder, rig = replace(FEEDER, cap_kw=9000.0, sites=sites, branches=(Branch("mill", 2000.0),)), Rig()
    rig.live_loop.follow(CapsInForce(feeder, outlook_at(int(NOW_S // 900), 9000.0, (), ())))
    enrolments = dict.fromkeys("ab", MeterEnrolment(key=b"1", branch_id="mill"))
    rig.owner.follow_meters(Meters("f", enrolments, next(rig.revisions)))
    summing, ticks = PlainSum(rig.live_loop.ranges, 0.0, np.random.default_rng(0)), itertools.count()

    def reserved_kw():
        rig.live_sum.on_reading(summing.tick(next(ticks), NOW_S, np.r_[np.nan, np.full(11, 150.0)]))
        return rig.live_loop.status(NOW_S).constraints[1].reserved_kw

    guarded_kw, asked = reserved_kw(), rig.told[-1]
    assert not rig.live_sum.wants_readings and (asked.branch_id, asked.cap_kw) == ("mill", 2000)
    assert {answer_to(asked, 11 * 150 + absent_kw) for absent_kw in (0, 100, 300)} == {Excess(0, True)}
    assert rig.live_sum.read_excess(Excess(0, True), "a") and reserved_kw() < guarded_kw - 150
    assert rig.live_sum.read_excess(Excess(0, False), "b") and reserved_kw() == guarded_kw
    assert rig.told[-1].unguarded_kw is None, "more answers would trace the hidden load"


async def test_with_no_sum_a_meter_is_asked_only_whether_it_reads_over_the_cap():
    rig = Rig()
    rig.set(("joined", "none"), True)
    rig.live_loop.begin(NOW_S - 20)
    running = asyncio.create_task(rig.live_sum.run())
    await asyncio.sleep(0)
    running.cancel()
    answers = {answer_to(rig.told[-1], kw) for kw in (0, 500, 999, 1001, 5000)}
    assert answers == {Excess(0), Excess(0, None, 1)}
    assert (
        rig.live_sum.read_excess(Excess(0, None, 1), "0")
        and rig.live_loop.state.constraints["import"].log.over_s is not None
    )


def test_a_farm_that_was_listed_between_two_owners_is_told_that_every_sum_has_lacked_it():
    last, new = Rig(), Rig()
    last.live_sum.absences.record.began_s = NOW_S - 9000
    sites = (*FEEDER.sites, replace(FEEDER.sites[0], site_id="new"))
    new.live_sum.machine.follow(NOW_S, None)
    new.live_loop.follow(
        CapsInForce(replace(FEEDER, sites=sites), outlook_at(int(NOW_S // 900), 1000.0, (), ()))
    )
    new.live_sum.absences.record = decode(encode(last.live_sum.absences.record), Absences)
    new.live_sum.follow()
    assert new.live_sum.absences.record.lacked_since_s == {"new": NOW_S - 9000}
