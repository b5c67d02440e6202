"""What farms can do to a round, on the real cluster."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.faults import Faults, SiteFaults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.fleet.synthetic import generate
from tests.cluster.runs import simulate

pytestmark = pytest.mark.cluster

# Long enough for every farm on a busy machine. A round closes sooner once all are in.
PATIENT_S = 30.0
FARMS = 40  # A fifth of the cap is then beyond any one farm's connection.


def safe_alone_but_not_together() -> Fleet:
    """No battery can take its farm past its 50 kW share, but the farms without one draw 70 kW each."""
    batteries = [Battery(160, 40, 0.95, 0.01)] * 6 + [Battery(0, 0, 0.95, 0)] * 6
    sites = tuple(Site(f"farm-{number:02}", 50.0, battery) for number, battery in enumerate(batteries))
    demand_kw = np.repeat([[5.0]] * 6 + [[70.0]] * 6, 8 * DAY, axis=1)
    price = np.tile(np.where(np.arange(DAY) < 16, 0.05, 0.30), 8)
    site_ids = tuple(site.site_id for site in sites)
    return Fleet(
        (Feeder("lane", 600.0, sites),), site_ids, 20_000 * DAY, demand_kw, 0 * demand_kw, price, 0 * price
    )


@pytest.mark.usefixtures("patient")
def test_a_merge_that_is_safe_at_every_farm_but_over_the_cap_in_sum_is_refused(tmp_path):
    fleet = safe_alone_but_not_together()
    averaged = simulate(fleet, tmp_path / "a", {}, rounds=3, rule="unrestrained", upload_window_s=PATIENT_S)
    assert [(row["outcome"], row["sites_checked"]) for row in averaged.rows("rounds")] == [
        ("refused", 12)
    ] * 3
    assert all("no allowance that the rule offers fits" in row["reason"] for row in averaged.rows("rounds"))
    assert {row["version"] for row in averaged.rows("dispatch")} == {0}
    assert averaged.manifest["summary"]["breaches"] == 0

    steered = simulate(fleet, tmp_path / "b", {}, rounds=3, replicas=1, upload_window_s=PATIENT_S)
    assert steered.published_rounds() == [1, 2, 3]
    steered.assert_promises_kept()


class Scripted(Faults, frozen=True):
    """Every third farm does `some` in every round, and the rest do `others`."""

    some: SiteFaults = SiteFaults()
    others: SiteFaults = SiteFaults()

    def for_site(self, site_id: str, round: int) -> SiteFaults:
        return self.others if int(site_id[-2:]) % 3 else self.some


@pytest.mark.parametrize("rule", ["default", "default-mean"])
@pytest.mark.usefixtures("patient")
def test_duplicate_and_stale_uploads_leave_the_merged_bytes_as_they_would_be_without_them(rule, tmp_path):
    fleet, options = generate(12, days=8, seed=1), {"rounds": 4, "upload_window_s": 10.0, "rule": rule}
    # With room to spare, the live sum's noise changes no grant, so the two runs can be the very same.
    fleet = dataclasses.replace(
        fleet, feeders=(replace(fleet.feeders[0], cap_kw=10 * fleet.feeders[0].cap_kw),)
    )
    # A late farm sends nothing until the merge is over.
    without = simulate(fleet, tmp_path / "a", Scripted(some=SiteFaults(late=True)), **options)
    noisy = Scripted(some=SiteFaults(stale_base=True, duplicate=True), others=SiteFaults(duplicate=True))
    among = simulate(fleet, tmp_path / "b", noisy, **options)

    punctual = tuple(site_id for site_id in fleet.site_ids if not noisy.for_site(site_id, 1).stale_base)
    assert [(each.counted, each.checked) for each in among.evidence] == [(punctual, fleet.site_ids)] * 4
    assert all(each.rejected["stale"] >= 4 for each in among.evidence)
    assert sum(each.rejected.get("duplicate", 0) for each in among.evidence) >= 4
    assert sum(each.rejected.get("late", 0) for each in without.evidence) >= 12
    # A vote of 8 farms moves a parameter only if nearly all agree. A mean shows every update in every round.
    if rule == "default-mean":
        assert len({each.policy.parameters for each in among.evidence}) == 4, "the updates changed nothing"
    assert [each.weights for each in among.evidence] == [each.weights for each in without.evidence]
    assert [each.policy for each in among.evidence] == [each.policy for each in without.evidence]
    assert among.rows("dispatch") == without.rows("dispatch")


def test_a_farm_falls_back_after_two_rounds_with_no_outcome_and_not_sooner(tmp_path):
    fleet = generate(12, days=8, seed=2)
    brief, long = fleet.site_ids[:2]
    events = [
        {"round": 3, "do": "cut_off", "sites": [brief], "rounds": 1},
        {"round": 3, "do": "cut_off", "sites": [long], "rounds": 4},
    ]
    run = simulate(fleet, tmp_path, {"events": events}, rounds=7, farms_per_process=5)

    def by_round(site_id: str, column: str) -> list[set]:
        values = [row[column] for row in run.rows("dispatch") if row["site_id"] == site_id]
        return [set(values[start : start + 4]) for start in range(0, len(values), 4)]

    assert by_round(brief, "mode") == [{"policy"}] * 7
    assert by_round(brief, "version") == [{1}, {2}, {2}, {4}, {5}, {6}, {7}]
    assert by_round(long, "mode") == [{"policy"}] * 3 + [{"fallback"}] * 3 + [{"policy"}]
    assert by_round(long, "version") == [{1}] + [{2}] * 5 + [{7}]
    run.assert_promises_kept()


# Each kind of `spoil`, on the real cluster.


@pytest.mark.parametrize(
    ("how", "is_named", "is_checked"),
    [
        ("garbage", True, False),
        ("understate", True, False),
        ("overstate", True, False),
        ("false_peaks", True, False),
        ("lowest", False, True),
        ("highest", False, True),
    ],
)
@pytest.mark.usefixtures("patient")
def test_one_farm_stops_no_round_and_causes_no_breach(tmp_path, how, is_named, is_checked):
    fleet = generate(FARMS, 1, 8, 3)
    bad = fleet.site_ids[0]
    faults = {"events": [{"round": 2, "do": "spoil", "sites": [bad], "how": how}]}
    run = simulate(fleet, tmp_path, faults, rounds=3, upload_window_s=30, farms_per_process=10)
    run.assert_promises_kept()
    assert run.published_rounds() == [1, 2, 3]
    assert [row["named"] for row in run.rows("rounds")] == [[], [bad] * is_named, []]
    assert [bad in each.checked for each in run.evidence] == [True, is_checked, True]
    assert (f"{bad} reports a peak of" in str(run.evidence[1].verdict.alarms)) == (how == "false_peaks")


# Farms that come back with old disks, on the real cluster.


def test_a_farm_that_loses_its_disk_and_then_gets_an_old_one_neither_runs_nor_saves_an_older_version(
    tmp_path,
):
    fleet = generate(16, 1, days=8, seed=0)
    crash = {"do": "crash", "sites": list(fleet.site_ids[:2])}
    events = [crash | {"round": 5, "disk": "corrupt"}, crash | {"round": 6, "disk": "old", "rounds": 2}]
    run = simulate(fleet, tmp_path, {"events": events}, rounds=8, replicas=1, upload_window_s=2.0)
    run.assert_promises_kept(crashed=crash["sites"])
    for site_id in crash["sites"]:
        hours = [row["version"] for row in run.rows("dispatch") if row["site_id"] == site_id][::4]
        assert hours[3:] == [4, None, None, None, 8]
    assert not verify_run(run.path, fleet, 2).broken
