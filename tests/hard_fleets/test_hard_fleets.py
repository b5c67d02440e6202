"""Small hostile fleets through the real farm and round machines, judged by the feeder's true draw."""

import dataclasses

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from lowmere.lab.fleet.faults import Chances, Faults
from lowmere.lab.fleet.folder import with_connections
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.study.study import Study, StudyOptions
from tests.hard_fleets.cases import CUT_OFF, HOSTILE, ROOMY, Case, at
from tests.seeding import drawn

pytestmark = pytest.mark.slow

FARMS = 24


class Result:
    def __init__(self, case, out, must_charge=True):
        summary = Study(
            with_connections(case.fleet), out, StudyOptions(processes=1, seed=drawn(0)), case.faults
        ).run()
        dispatch = pq.read_table(out / "dispatch.parquet")
        self.battery_kw = dispatch["battery_kw"].to_numpy().reshape(len(case.everyone), -1)
        self.ledger = Accounting(case.fleet, self.battery_kw.shape[1])
        self.draw_kw = self.ledger.draw_kw(self.battery_kw)
        self.savings = self.ledger.savings(self.ledger.limited(self.battery_kw)).sum(1)
        self.published = summary.published / (summary.published + summary.refused)
        self.rounds = pq.read_table(out / "rounds.parquet").to_pylist()
        assert not self.ledger.breaches(self.ledger.limited(self.battery_kw))
        assert summary.breaches == 0
        assert not (self.battery_kw > 0)[~self.ledger.metered].any()
        assert self.battery_kw.max() > 0 or not must_charge, "a fleet that never charges proves nothing"


def ordinary(farms=FARMS, feeders=1, meter=False):
    return Case(generate(farms, feeders, days=10, seed=1, meter=meter))


@pytest.mark.parametrize("name", ROOMY)
def test_it_keeps_publishing_under_the_cap_where_load_leaves_room(name, tmp_path):
    result = Result(ROOMY[name](ordinary()), tmp_path)
    assert result.published >= 0.8
    assert result.savings.min() > -1


# With no meters, their guard and floors are more than the cap.
NEED_METERS = "few-batteries-half-cut-off", "meters-wake-from-a-dead-week"


@pytest.mark.parametrize("name", HOSTILE)
def test_no_breach(name, tmp_path):
    Result(HOSTILE[name](ordinary()), tmp_path, must_charge=name not in NEED_METERS)


@pytest.mark.parametrize("name", NEED_METERS)
def test_no_breach_where_only_meters_leave_room_to_charge_from_the_grid(name, tmp_path):
    result = Result(HOSTILE[name](ordinary(meter=True)), tmp_path)
    assert (result.draw_kw - result.ledger.idle_kw.clip(0)).max() > 0.05 * 50 * FARMS


@pytest.mark.parametrize("name", CUT_OFF)
def test_no_breach_by_farms_that_charge_on_their_fallback_allowance(name, tmp_path):
    """A smaller feeder has no such allowance, and this one has it only in the small hours."""
    case = CUT_OFF[name](ordinary(120).cheap(0, 3, 0.05))
    stated = tuple(replace(each, firm_cap_kw=each.cap_kw / 2) for each in case.fleet.feeders)
    case.fleet = dataclasses.replace(case.fleet, feeders=stated)
    (cut,) = case.faults.site_events
    rows = [case.fleet.row(site_id) for site_id in cut.sites]
    assert Result(case, tmp_path).battery_kw[rows, 4 * cut.round :].sum(0).max() > 0.01 * 50 * 120


@pytest.mark.parametrize("name", CUT_OFF)
def test_no_breach_on_a_small_feeder_whose_farms_are_cut_off(name, tmp_path):
    Result(CUT_OFF[name](ordinary()), tmp_path, must_charge=False)


@pytest.mark.parametrize("is_listed", [False, True])
def test_a_spike_on_every_meter_refuses_no_round(is_listed, tmp_path):
    """If it is listed, each connection is four times the cap, and the guard leaves no room."""
    case = ordinary()
    case.fleet = case.fleet if is_listed else with_connections(case.fleet)
    case.meters(case.everyone, at(-1, 18), at(-1, 18.25), 5000.0)
    result = Result(case, tmp_path, must_charge=not is_listed)
    assert result.published >= 0.8 and result.savings.min() > -1


SPIKY = {
    "as-it-is": lambda c: c,
    "few-batteries": lambda c: c.batteries(3, without=c.everyone[c.everyone % 4 > 0]),
    "half-cut-off": lambda c: c.cut_off(c.half, at(0, 12)),
    "cap-at-short-notice": lambda c: c.cap(0.7, at(1, 20), 4, notice_h=1),
}


@pytest.mark.parametrize("meter", [False, True])
@pytest.mark.parametrize("name", SPIKY)
def test_no_breach_with_spiky_loads(name, meter, tmp_path):
    Result(SPIKY[name](Case(generate(FARMS, days=10, seed=1, spiky=True, meter=meter))), tmp_path)


@pytest.mark.parametrize("meter", [False, True])
def test_uneven_and_tiny_feeders(meter, tmp_path):
    """They are too small for a live sum, so they charge only with meters."""
    case = ordinary(22, 5, meter).cheap(16, 20, 0.05).weather(at(1), demand=1.15)
    assert Result(case.cap(0.6, at(2, 2.25), 19, notice_h=1), tmp_path, must_charge=meter).savings.min() > -1


@pytest.mark.parametrize(("farms", "meter"), [(6, True), (FARMS, False)])
def test_batteries_help_and_the_operator_is_told_when_load_alone_is_over_the_cap(farms, meter, tmp_path):
    # With a flat tariff by day, only relief gives a reason to discharge at this milking.
    result = Result(ordinary(farms, meter=meter).cap(0.5, at(2, 4), 6, notice_h=20), tmp_path)
    idle_kw, cap_kw = result.ledger.idle_kw, result.ledger.cap_kw
    excess_kw, left_kw = (np.maximum(kw - cap_kw, 0).sum() for kw in (idle_kw, result.draw_kw))
    assert left_kw < 0.25 * excess_kw
    # A sum's forecast is a notice. A cap that no sum could check is an alarm.
    told = result.rounds[2 * 24 + 2]["notices" if farms == FARMS else "alarms"]
    assert any("over the cap, by" in text for text in told)


def test_loads_that_the_week_before_never_showed_on_a_small_feeder(tmp_path):
    case = Case(generate(40, 1, 14, 5, drift=True))
    faults = Faults(
        5, Chances(0.04, 0.04, 0.05, 0.02), case.cut_off(case.everyone[::4], at(0, 17), 6).faults.site_events
    )
    assert (
        Study(with_connections(case.fleet), tmp_path, StudyOptions(rounds=72, processes=1), faults)
        .run()
        .breaches
        == 0
    )
