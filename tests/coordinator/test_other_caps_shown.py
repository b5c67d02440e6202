"""A breach of a branch's cap or of the export cap is told and recorded, though the owner changes."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Branch
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce
from lowmere.core.protocol.settings import outlook_at
from lowmere.core.secagg.live.values import PlainSum
from lowmere.store.credentials import MeterEnrolment
from tests.coordinator.test_live_draw import station  # noqa: F401
from tests.coordinator.test_monitor import ROSTER, scene  # noqa: F401
from tests.coordinator.test_proof import rows

# ruff: noqa: F811
FARM = replace(ROSTER.sites[0], share_kw=1.0, import_kw=100.0, export_kw=100.0)
SITES = tuple(replace(FARM, site_id=f"farm-{n:02}", branch_id="hill" * (n < 10)) for n in range(20))
BRANCHED = replace(ROSTER, cap_kw=5000.0, sites=SITES, branches=(Branch("hill", 400.0),))
EXPORTING = replace(ROSTER, metered=True, export_cap_kw=0.25 * ROSTER.cap_kw)


@pytest.mark.parametrize(
    ("roster", "name", "farm_kw", "verdict"),
    [
        (BRANCHED, "branch hill", 50.0, "possibly"),  # One false report could explain it.
        (BRANCHED, "branch hill", 70.0, "yes"),
        (EXPORTING, "export", 0.0, "yes"),
    ],
)
async def test_a_breach_across_two_owners_is_an_alarm_and_is_in_the_proof(
    station, roster, name, farm_kw, verdict
):
    clock = station.scene.clock
    for is_first in True, False:
        live = station.scene.owner.live_loop
        station.enrol({"one": MeterEnrolment(), "other": MeterEnrolment()})
        live_sum, everyone = (
            PlainSum(live.ranges, 1.0, np.random.default_rng(0)),
            np.ones(len(live.site_ids), bool),
        )
        for tick in range(46):
            now_s = clock.now_s()
            for meter_id in "one", "other":
                live.read(now_s, meter_id, now_s, -0.3 * roster.cap_kw + 0.01 * tick)
            if not roster.metered:
                live.read_sum(now_s, live_sum.tick(tick, now_s, farm_kw * everyone))
            live.decisions(now_s, everyone)
            await station.record()
            clock._now_s += 10
        if is_first:
            await station.change_owner()
    assert len(await station.problems(f"{name}, the cap of")) == 1
    verdicts = {row["constraint"]: row["over_cap"] for row in await rows(station.scene.store)}
    assert verdicts == {"import": "no", name: verdict}
    assert (await station.gauges())["measured_breaches"] == (name != "export"), "the alert rule goes by this"


def test_reports_of_50_kw_from_each_farm_of_that_branch_can_be_those_of_a_branch_under_its_cap():
    """Nine draw that, and one exports 100 kW with a faulty meter. So the proof may not say `yes`."""
    loop, true_kw = FeederLoop(), 9 * 50.0 - FARM.export_kw
    loop.follow(CapsInForce(BRANCHED, outlook_at(0, BRANCHED.cap_kw, (), ())))
    live_sum = PlainSum(loop.ranges, 0.0, np.random.default_rng(0))
    for tick in range(91):
        loop.read_sum(10.0 * tick, live_sum.tick(tick, 10.0 * tick, np.full(len(SITES), 50.0)))
    measured = loop.handover(900.0).state.intervals["branch hill"][0]
    assert measured.bounds.least <= true_kw < measured.cap_kw and measured.is_breach
