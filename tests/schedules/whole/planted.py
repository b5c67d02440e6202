"""Bugs of journal/bugs-fixed-up-to-0.4.1.md, to plant again. Each has the scenario that finds it."""

import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.client.session import Session
from lowmere.core.protocol.farm import active_limits
from lowmere.core.protocol.farm.trust import Trust
from lowmere.farm import control_loop, round_client
from lowmere.replica.api import caps
from lowmere.replica.coordinator import heartbeat, operator_changes, ownership, resignations
from lowmere.replica.coordinator.round_driver import RoundDriver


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


PLANTED = {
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
        (control_loop, "_hold_s", lambda *_: control_loop.COMMAND_TIMEOUT_S),
    ),
    "an_owner_that_no_farm_can_reach_keeps_its_feeder": Bug(
        "no_farm_or_relay_can_reach_the_owner",
        "RECOVERY",
        (resignations, "is_out_of_reach", lambda *_: False),
    ),
    "rounds_stop_while_every_disk_is_slow": Bug(
        "every_disk_stays_slow", "RECOVERY", (ownership, "SLOW_WRITE_S", ownership.WRITE_S)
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
        "a_replicas_clock_is_slow_under_a_cap", "CURRENT_READS", (caps, "refuse_if_outvoted", _nothing)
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
