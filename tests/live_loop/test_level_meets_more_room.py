"""Ways in which a level could come to release more than the feeder has room for (SIG-4)."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.live.controller import Broadcast
from lowmere.core.live.interface import FeedbackInputs, RoundChecked
from lowmere.core.protocol.farm.machine import Clocks
from lowmere.core.protocol.records import Opened
from lowmere.core.protocol.signal import LIFE_S
from tests.live_loop.test_unchecked_load import BOLD_KW, BOTH, CAP_KW, FIRM_KW, LOAD_KW, USUAL_KW, Night
from tests.protocol.world import World, of_type


def checked(firm_kw, bold_kw):
    rows = (kw * np.ones(DAY) for kw in (USUAL_KW, bold_kw, bold_kw - firm_kw, firm_kw))
    return RoundChecked(FeedbackInputs(*rows, 1.0, True))


@pytest.mark.parametrize("is_new_owner", [False, True])
def test_a_late_outcome_frees_farms_within_the_unused_headroom(is_new_owner):
    night = Night(BOTH)
    night.decide(1.0, missed_s=night.now_s + 200)
    night.run(200)
    night.on_shares = True  # By their own clocks they have missed the round, and its owner orders nothing.
    night.run(30)
    if is_new_owner:  # It finds the outcome stored.
        last = night.live.status(night.now_s)
        night.change_owner()
        room_kw = last.firm_room_kw, last.bold_room_kw
        night.live.resume(night.now_s + LIFE_S, Broadcast(last.level), room_kw, last.on_fallback)
        night.run(5)  # The last owner's signal is for the round before, so they wait for this one's.
    night.on_shares = False
    night.decide(1.0)
    night.fills_the_feeder_without_passing_the_cap()


def test_the_live_loop_is_told_when_farms_take_fallbacks_allowance_by_themselves():
    world = World()
    world.play(1)
    told = of_type(world.owner.news(), RoundChecked)[-1]
    world.run(2, until=Opened)
    world.deliver()
    limits = world.farms["farm-00"].limits
    times_s = told.missed_s + MAX_SKEW_S + np.array([-1.0, 0.0])
    assert [limits.active_limits(Clocks(each, each)).has_missed_round for each in times_s] == [False, True]
    assert told.checked_cap_kw == pytest.approx(world.terms.feeder.cap_kw, rel=1e-5)
    assert (told.checked_cap_kw <= world.terms.feeder.cap_kw).all()


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_the_end_of_a_cut_that_no_round_checked_frees_farms_within_the_unused_headroom(is_cancelled):
    night = Night(BOTH)
    night.run(200)
    night.set_caps(np.where(np.arange(DAY) == 0, 0.8 * CAP_KW, CAP_KW))
    night.on_shares = True  # Under such a cap they have only fallback's allowance.
    night.run(300 if is_cancelled else 695)
    night.on_shares = False
    if is_cancelled:
        night.set_caps(np.full(DAY, CAP_KW))
        night.renew_signal()
    night.fills_the_feeder_without_passing_the_cap()


def test_the_last_level_of_a_quarter_hour_fits_the_allowance_of_the_next():
    night, parts = Night(BOTH, part=0.3), np.where(np.arange(DAY) == 0, 0.3, 1.0)
    night.live.follow(checked(parts * FIRM_KW, parts * BOLD_KW))
    night.now_s += 4  # So the last tick is 1 s before the edge, and farms go by it for 4 s after.
    night.run(895)
    assert LOAD_KW + night.live.status(night.now_s).level * BOLD_KW < CAP_KW


def test_so_does_the_level_at_which_farms_leave_fallback_just_before_it():
    night, parts = Night(BOTH, part=0.5), np.where(np.arange(DAY) == 0, 0.5, 1.0)
    night.on_shares = True
    night.run(895)
    night.now_s += 4
    night.live.follow(checked(parts * FIRM_KW, parts * BOLD_KW)._replace(ends_fallback=True))
    assert LOAD_KW + night.live.tick(night.now_s).level * BOLD_KW < CAP_KW


def test_a_resumed_firm_level_is_lowered_if_only_the_firm_allowance_rose():
    night = Night(BOTH[:1], part=0.3)
    night.live.follow(checked(0.3 * FIRM_KW, BOLD_KW))
    night.run(200)
    last = night.live.status(night.now_s)
    night.part, night.meters = 1.0, BOTH
    night.change_owner()
    sent, room_kw = Broadcast(last.level, last.firm_only), (last.firm_room_kw, last.bold_room_kw)
    night.live.resume(night.now_s + LIFE_S, sent, room_kw)
    night.fills_the_feeder_without_passing_the_cap()


@pytest.mark.parametrize("is_new_owner", [False, True])
def test_the_outcome_after_a_round_with_no_sum_does_not_rest_on_its_estimated_room(is_new_owner):
    night = Night(BOTH, part=0.5)
    news = checked(np.full(DAY, BOLD_KW), np.full(DAY, BOLD_KW))  # twice what farms really have
    night.live.follow(news._replace(inputs=news.inputs._replace(is_estimated=True)))
    night.run(200)
    if is_new_owner:
        last = night.live.status(night.now_s)
        night.change_owner()
        night.live.resume(night.now_s + LIFE_S, Broadcast(last.level), (BOLD_KW, BOLD_KW), last.on_fallback)
    night.decide(1.0)
    night.fills_the_feeder_without_passing_the_cap()
