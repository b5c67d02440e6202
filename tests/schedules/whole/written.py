"""Scenarios that are written out. Round 1 opens at 5 s, and by default another every minute."""

from math import inf

from tests.schedules.whole.scenario import ENTRIES, Fault, Scenario

MONTH_S = 30 * 86400


def _of(*faults: Fault, **rest: object) -> Scenario:
    return Scenario(faults, **{"beat_s": 2.0, "lost_rounds": ()} | rest)


SCENARIOS = {
    "owner_dies_after_each_entry": _of(
        *(Fault(60 * n, "power_cut", "owner", "same", 20, entry) for n, entry in enumerate(ENTRIES, 1))
    ),
    "owner_is_paused_or_cut_off_with_a_round_checked": _of(
        Fault(60, "pause", "owner", "", 40, "Verified"),
        Fault(120, "partition", "owner", "replicas", 40, "Verified"),
        kind="two meters",
    ),
    "every_replica_is_down_for_three_rounds": _of(
        Fault(40, "power_cut", "replicas", "same", 180), lost_rounds=(2, 3)
    ),
    "farms_lose_their_disks_and_get_old_ones": _of(
        Fault(80, "power_cut", "farm-00", "empty"),
        Fault(80, "power_cut", "farm-02", "old"),
        Fault(120, "power_cut", "farm", "old", after="Summed"),
        lost_rounds=None,
    ),
    "every_farm_loses_its_disk": _of(Fault(80, "power_cut", "farm", "empty"), lost_rounds=None),
    "a_farm_is_cut_off_for_three_rounds": _of(Fault(20, "partition", "farm-00", "everything", 180)),
    "farms_are_cut_off_and_then_die_one_by_one": _of(
        Fault(100, "partition", "farm", "everything", 50),
        *(Fault(113 + 1.3 * n, "power_cut", f"farm-0{n}", "same", 30) for n in range(10)),
        kind="two meters",
        lost_rounds=None,
    ),
    "no_farm_or_relay_can_reach_the_owner": _of(
        Fault(0, "partition", "owner", "farms", inf),
        Fault(0, "partition", "owner", "relays", inf),
        lost_rounds=None,
    ),
    "every_disk_stays_slow": _of(Fault(20, "slow_store", "", 1.2, inf), beat_s=0.5),
    "workers_start_while_every_disk_is_slow": _of(
        Fault(20, "slow_store", "", 1.2, inf), Fault(21, "kill", "replicas", "worker"), beat_s=0.5
    ),
    "a_farm_is_revoked": _of(Fault(20, "revoke", "", "farm-00")),
    "a_cap_is_lowered_between_rounds": _of(Fault(15, "cap", "", 0.8, inf)),
    "a_farm_is_paused_across_an_opening": _of(Fault(150, "pause", "farm-00", "", 140), round_s=150),
    "a_replicas_clock_is_slow_under_a_cap": _of(
        Fault(10, "cap", "", 0.9, 100), Fault(25, "wrong_clock", "bystander", -MONTH_S, 80)
    ),
    "a_replicas_clock_is_past_the_end_of_a_cap": _of(
        Fault(10, "cap_for_a_day", "", 0.9, 100), Fault(25, "wrong_clock", "bystander", MONTH_S, 80)
    ),
    "one_of_two_survivors_has_its_clock_ahead": _of(
        Fault(20, "power_cut", "c", "same", inf), Fault(40, "wrong_clock", "a", MONTH_S, inf)
    ),
    "one_of_two_survivors_has_its_clock_slow": _of(
        Fault(20, "power_cut", "c", "same", inf), Fault(40, "wrong_clock", "b", -600, 140), lost_rounds=None
    ),
    "an_order_comes_while_a_round_is_unsigned": _of(
        Fault(60, "kill", "replicas", "signer", 55), Fault(70, "order", "", "to-share", 45), lost_rounds=None
    ),
    "the_sun_comes_out_under_an_export_cap": _of(
        Fault(0, "cloud", "", 0.1, 40), kind="export cap", least_s=400
    ),
    "a_large_farm_loses_its_disk_under_a_cap_that_only_the_others_fit": _of(
        Fault(20, "power_cut", "farm-51", "empty"),
        Fault(30, "cap", "", 0.5, 130),
        kind="unlike farms",
        lost_rounds=None,
    ),
    "the_first_rounds_under_a_new_cap_have_no_sum": _of(
        Fault(30, "cap", "", 0.5, 130),
        *(Fault(45, "partition", f"farm-4{n}", "everything", 115) for n in range(5)),
        kind="unlike farms",
        lost_rounds=None,
    ),
    "load_passes_the_cap_beside_a_large_connection": _of(
        Fault(30, "overload", "", 0.63, 200), kind="unlike farms", lost_rounds=None
    ),
    "load_passes_the_cap_by_more_than_a_large_farms_floor": _of(
        Fault(30, "overload", "", 0.8, 200), kind="unlike farms", lost_rounds=None
    ),
    "a_meter_is_silent_while_load_lives_on_the_sun": _of(
        Fault(30, "pumps", "", 0.95, 200),
        Fault(20, "cap", "", 0.3, 210),
        Fault(90, "pause", "meter-main", "", 140),
        kind="metered export",
        lost_rounds=None,
    ),
    "a_branch_is_overloaded_beyond_its_batteries": _of(
        Fault(20, "branch_cap", "", 0.6, 200),
        Fault(20, "cloud", "", 0.0, 200),
        Fault(20, "overload", "", 0.95, 200),
        kind="every cap",
        lost_rounds=None,
    ),
    "a_cap_is_lowered_while_a_farm_is_off": _of(
        Fault(20, "power_cut", "farm-00", "same", 60), Fault(30, "cap", "", 0.8, 110), lost_rounds=None
    ),
}

# Each is told from the start of round 2 until its outcome has been acknowledged.
TOLD = {
    "An ordinary round": _of(least_s=70),
    "The owner loses power in the middle of the check": _of(
        Fault(60, "power_cut", "owner", "same", 40, "Summed")
    ),
    "The owner dies with the outcome stored, but not sent": _of(
        Fault(60, "power_cut", "owner", "same", 40, "Decided")
    ),
    "A farm is cut off": _of(Fault(30, "partition", "farm-03", "everything", 80)),
    "The operator has paused publishing": _of(Fault(60, "order", "", "pause", 40), lost_rounds=(2,)),
}
