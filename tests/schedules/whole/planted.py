"""Bugs of the journal, to plant again. Each has the scenario that finds it."""

import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.client.session import Session
from lowmere.core.control import decide
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.tariff import caps_kw
from lowmere.core.limits import check, summed
from lowmere.core.limits.gaps import Gaps
from lowmere.core.live.checked_sum import CheckedSum
from lowmere.core.live.export import ExportLease
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.protocol.farm import active_limits
from lowmere.core.protocol.farm.trust import Trust
from lowmere.farm import round_client
from lowmere.farm.state_file import StateFile
from lowmere.replica.api import caps
from lowmere.replica.monitoring import draw_records
from lowmere.replica.owner import operator_changes
from lowmere.replica.owner.round_driver import RoundDriver
from lowmere.replica.ownership import heartbeat, store_pace
from lowmere.replica.worker import resignations
from tests.schedules.whole.plant import Yard


class Bug(NamedTuple):
    scenario: str
    breach: str  # the invariant that the checker must name
    patch: tuple[object, str, Callable | float]  # what has an attribute replaced, its name, and by what


async def _nothing(*arguments: object) -> None:
    pass


def _read_no_caps(*arguments, read=operator_changes.prices_and_caps_in) -> tuple:
    return read(*arguments)[0], ()


def _take_refusal_lightly(session, address, refusal, take=Session._take_refusal) -> None:
    take(session, address, replace(refusal, is_shut_out=False))


def _trust_the_disk(trust, verify=Trust.verify_saved_outcome) -> None:
    verify(trust)
    trust.heard_uptime_s = 0.0 if trust.outcome else None


def _take_any_round_for_a_check(last, outlook, *rest, standing=check.standing_sum):
    return replace(standing(last, outlook, *rest), checked_cap_kw=pack(caps_kw(outlook)))


def _doubt_floors_twice(checked, now_s, reading, constraint):
    return constraint.sums.lifted_kw(reading) + float(constraint.sums.bounds.lifted_kw.sum())


def _lease_only_by_two_meters(loop, *rest, decisions=FeederLoop.decisions):
    signals, ended = decisions(loop, *rest), ExportLease(1.0, 0.0, 0.0)._asdict()
    meters = loop.state.meters
    return [(to, each._replace(**ended) if meters.reading.meters < 2 else each) for to, each in signals]


def _alarm_only_for_the_import(status, alarm=draw_records.overload_alarm):
    return alarm(status) if status.kind == "import" else None


def _save_no_outlook(file, saved, save=StateFile.save) -> None:
    save(file, replace(saved, outlook=file.load().outlook or saved.outlook))


PLANTED = {
    "inverters_are_sent_no_limit": Bug(
        "the_sun_comes_out_under_an_export_cap", "RELIEF", (Yard, "limit_solar", _nothing)
    ),
    "an_emptied_farm_counts_as_if_it_had_readings": Bug(
        "a_large_farm_loses_its_disk_under_a_cap_that_only_the_others_fit",
        "AWARDS_FIT",
        (summed, "Gaps", lambda *_: Gaps()),
    ),
    "a_round_with_no_sum_frees_farms_from_a_new_cap": Bug(
        "the_first_rounds_under_a_new_cap_have_no_sum",
        "CAP_IN_FORCE",
        (check, "standing_sum", _take_any_round_for_a_check),
    ),
    "floors_hide_an_overload": Bug(
        "load_passes_the_cap_by_more_than_a_large_farms_floor",
        "RELIEF",
        (CheckedSum, "_lifted_kw", _doubt_floors_twice),
    ),
    "a_silent_meter_ends_every_export_lease": Bug(
        "a_meter_is_silent_while_load_lives_on_the_sun",
        "RELIEF",
        (FeederLoop, "decisions", _lease_only_by_two_meters),
    ),
    "an_overloaded_branch_raises_no_alarm": Bug(
        "a_branch_is_overloaded_beyond_its_batteries",
        "ALARM",
        (draw_records, "overload_alarm", _alarm_only_for_the_import),
    ),
    "a_restart_forgets_a_cap_that_was_heard": Bug(
        "a_cap_is_lowered_while_a_farm_is_off", "CAP_IN_FORCE", (StateFile, "save", _save_no_outlook)
    ),
    "a_farm_runs_the_version_on_an_old_disk": Bug(
        "farms_lose_their_disks_and_get_old_ones",
        "RUNS_ACKNOWLEDGED",
        (Trust, "verify_saved_outcome", _trust_the_disk),
    ),
    "a_cut_off_farm_falls_back_after_three_and_a_half_rounds": Bug(
        "a_farm_is_cut_off_for_three_rounds", "FALLBACK", (active_limits, "CONTACT_ROUNDS", 3.5)
    ),
    "a_dead_computers_command_outlasts_its_signal": Bug(
        "farms_are_cut_off_and_then_die_one_by_one",
        "ALLOWANCE",
        (decide, "whole_hold_s", lambda *_: decide.COMMAND_TIMEOUT_S),
    ),
    "an_owner_that_no_farm_can_reach_keeps_its_feeder": Bug(
        "no_farm_or_relay_can_reach_the_owner",
        "RECOVERY",
        (resignations, "is_out_of_reach", lambda *_: False),
    ),
    "rounds_stop_while_every_disk_is_slow": Bug(
        "every_disk_stays_slow", "RECOVERY", (store_pace, "SLOW_WRITE_S", store_pace.WRITE_S)
    ),
    "a_revoked_farm_goes_on_for_two_rounds": Bug(
        "a_farm_is_revoked", "SHUT_OUT", (Session, "_take_refusal", _take_refusal_lightly)
    ),
    "a_new_cap_waits_for_the_next_round": Bug(
        "a_cap_is_lowered_between_rounds",
        "CAP_IN_FORCE",
        (operator_changes, "prices_and_caps_in", _read_no_caps),
    ),
    "a_paused_farm_takes_its_clock_for_wrong": Bug(
        "a_farm_is_paused_across_an_opening", "RECOVERY", (round_client, "FRESH_S", math.inf)
    ),
    "a_replica_with_a_wrong_clock_lists_no_cap": Bug(
        "a_replicas_clock_is_past_the_end_of_a_cap", "CURRENT_READS", (caps, "refuse_if_outvoted", _nothing)
    ),
    "two_survivors_whose_clocks_differ_leave_no_owner": Bug(
        "one_of_two_survivors_has_its_clock_ahead", "RECOVERY", (heartbeat, "_are_split", lambda alive: False)
    ),
    "orders_wait_while_a_round_is_unsigned": Bug(
        "an_order_comes_while_a_round_is_unsigned",
        "TO_SHARE",
        (RoundDriver, "_take_news_until", lambda self, counting, machine: counting),
    ),
}
