"""One farm that spoils its part of the secure sum, or is listed wrongly, in a study."""

import json
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from lowmere.core.limits.alarms import OVER_LISTING
from lowmere.core.limits.summed import LAYOUT
from lowmere.core.protocol import merge
from lowmere.core.secagg.masked_sum import OUT_OF_RANGE
from lowmere.lab.fleet.faults import Chances, Faults, SiteEvent, read_faults
from lowmere.lab.fleet.synthetic import generate
from lowmere.runtime.tables.cells import BadInput
from tests.sim.test_study import study

FARMS = 40  # A fifth of the cap is then beyond any one farm's connection.


@pytest.fixture(scope="module")
def fleet():
    return generate(FARMS, 1, 8, 3)


def spoilt(fleet, path, how: str):
    """Four rounds, of which the first farm spoils the middle two."""
    event = {"round": 2, "do": "spoil", "sites": [fleet.site_ids[0]], "how": how, "rounds": 2}
    (path / f"{how}.json").write_text(json.dumps({"events": [event]}))
    return study(fleet, path / how, read_faults(path / f"{how}.json", fleet, None), rounds=4, processes=1)


def column(run, name: str) -> list:
    return [row[name] for row in run.rows("rounds")]


@pytest.mark.parametrize("how", ["garbage", "understate", "overstate"])
def test_a_farm_out_of_range_is_named_and_left_out_for_just_as_long(fleet, tmp_path, how):
    run, bad = spoilt(fleet, tmp_path, how), fleet.site_ids[0]
    assert column(run, "named") == [[], [bad], [bad], []]
    assert column(run, "named_for")[1] == [OUT_OF_RANGE]
    assert [bad in " ".join(alarms) for alarms in column(run, "alarms")] == [False, True, True, False]
    assert column(run, "sites_checked") == [FARMS, FARMS - 1, FARMS - 1, FARMS]
    assert (run.published_rounds(), column(run, "attempts")) == ([1, 2, 3, 4], [1] * 4)
    assert run.manifest["summary"]["breaches"] == 0
    assert {row["mode"] for row in run.rows("dispatch")} == {"policy"}


def test_false_peaks_raise_an_alarm_and_refuse_no_round(fleet, tmp_path):
    run, alarm = spoilt(fleet, tmp_path, "false_peaks"), f"{fleet.site_ids[0]} reports a peak of"
    assert [alarm in " ".join(alarms) for alarms in column(run, "alarms")] == [False, True, True, False]
    assert column(run, "sites_checked") == [FARMS, FARMS - 1, FARMS - 1, FARMS]
    assert run.published_rounds() == [1, 2, 3, 4]
    assert column(run, "named") == [[], [fleet.site_ids[0]], [fleet.site_ids[0]], []]
    assert column(run, "named_for") == [[], [OVER_LISTING], [OVER_LISTING], []]
    assert run.manifest["summary"]["breaches"] == 0


def test_lies_within_range_pass_unnamed_and_move_the_sum_by_at_most_the_connection(
    fleet, tmp_path, monkeypatch
):
    sums_kw, check_round = [], merge.check_round

    def recording(feeder, state, outlook, checked, summed_kw, *more):
        sums_kw.append(LAYOUT.unpack(summed_kw))
        return check_round(feeder, state, outlook, checked, summed_kw, *more)

    monkeypatch.setattr(merge, "check_round", recording)
    monkeypatch.setattr(
        "lowmere.core.secagg.noise.FULL_NOISE_KW", 0.1
    )  # The usual noise is half the connection.
    lowest, highest = (spoilt(fleet, tmp_path, how) for how in ("lowest", "highest"))
    for run in lowest, highest:
        assert (column(run, "named"), column(run, "sites_checked")) == ([[]] * 4, [FARMS] * 4)
        assert run.manifest["summary"]["breaches"] == 0
    low, high = sums_kw[1], sums_kw[5]  # round 2 of each run
    import_kw, export_kw = fleet.site(fleet.site_ids[0]).connection_kw
    assert np.median(high["days_kw"] - low["days_kw"]) == pytest.approx(import_kw, rel=0.03)
    assert np.median(high["load_kw"] - low["load_kw"]) == pytest.approx(import_kw + export_kw, rel=0.03)
    low_kw, high_kw = ([row["measured_kw"] for row in run.rows("signal")[4:12]] for run in (lowest, highest))
    assert 0.5 * import_kw < np.mean(high_kw) - np.mean(low_kw) <= 1.03 * (import_kw + export_kw)


def test_a_farm_listed_with_too_small_a_connection_gets_an_alarm_and_is_named(fleet, tmp_path):
    (feeder,) = fleet.feeders
    small = msgspec.structs.replace(feeder.sites[0], import_kw=2.0)
    listed = replace(fleet, feeders=(msgspec.structs.replace(feeder, sites=(small, *feeder.sites[1:])),))
    silent = SiteEvent(2, "cut_off", frozenset({small.site_id}))
    run = study(listed, tmp_path, Faults(site_events=(silent,)), rounds=3, processes=1)
    for (alarm,) in column(run, "alarms"):
        assert alarm.startswith(f"{small.site_id} reports a peak of")
        assert "listed connection of 2 kW" in alarm and alarm.endswith("check the roster")
    assert column(run, "named") == [[small.site_id]] * 3
    assert column(run, "sites_checked") == [FARMS, FARMS - 1, FARMS]


def test_no_honest_farm_is_named_whatever_its_link_does(fleet, tmp_path):
    garbage = SiteEvent(1, "spoil", frozenset(fleet.site_ids[:1]), rounds=12, how="garbage")
    faults = Faults(1, Chances(0.3, 0.3, 0.3, 0.3), (garbage,))
    run = study(fleet, tmp_path, faults, rounds=12, processes=1)
    assert {site_id for named in column(run, "named") for site_id in named} == garbage.sites
    assert sum(column(run, "messages_rejected")) > 100


@pytest.mark.parametrize(
    "event",
    [
        {"do": "spoil", "sites": 0.1},
        {"do": "spoil", "sites": 0.1, "how": "half"},
        {"do": "meter", "how": "garbage"},
    ],
)
def test_a_how_that_does_not_fit_its_event_is_refused(fleet, tmp_path, event):
    (tmp_path / "faults.json").write_text(json.dumps({"events": [{"round": 1} | event]}))
    with pytest.raises(BadInput, match=r"events\[0\]\.how"):
        read_faults(tmp_path / "faults.json", fleet, None)
