"""An emergency cap, a new meter and a restore on real replicas, with the next round most of an hour away.

That they act within 30 s is tested on simulated time, in schedules/whole/test_sudden_caps.py.
"""

import math
import time

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.farm.machine import SiteReading
from lowmere.runtime.clock import INTERVAL_S
from tests.deployment.control_system import posting_readings
from tests.deployment.coop import FEEDER, QUICK, eventually, running_coop
from tests.deployment.farms import in_fallback, running_farms

pytestmark = pytest.mark.cluster
PATIENT = replace(QUICK, upload_window_s=60, grace_s=60)  # so that the one round waits for the farms


def shares_kw(farms) -> set[float]:
    now = int(time.time() // INTERVAL_S)
    for farm in farms:
        farm.machine.battery.observe(now, SiteReading(20.0, 0.0, 50.0))
    return {farm.machine.battery.plan(farm.moment(), now).bounds.share_kw for farm in farms}


def is_asked_to_discharge(farm) -> bool:
    signal = farm.machine.battery.fresh_signal(farm.moment().uptime_s)
    return bool(signal and signal.discharge > 0)


def feeder(coop) -> dict:
    return (coop.status()[1].get("feeders") or [{}])[0]


def live(coop) -> dict:
    return (feeder(coop).get("live") or {}).get("now") or {}


def measures_against(coop, cap_kw: float) -> bool:
    """A new owner shows the cap before its first reading, while farms still hold the last one's signal."""
    now = live(coop)
    return now.get("cap_kw") == cap_kw and now["draw_kw"] is not None


def test_a_cap_waits_for_no_round_and_outlives_the_owner(tmp_path):
    metered = (replace(FEEDER, metered=True),)
    with (
        running_coop(tmp_path, 3, metered, 3600, PATIENT) as coop,
        running_farms(coop, has_ticks=True) as farms,
        posting_readings(coop, 400),
    ):
        eventually(lambda: in_fallback(farms) == {False} and live(coop).get("draw_kw"))
        coop.ask("caps", "add", "feeder", 300)
        for is_last in False, True:
            eventually(lambda: measures_against(coop, 300) and shares_kw(farms) == {25})
            eventually(lambda: all(map(is_asked_to_discharge, farms)))
            shown = coop.run("status")
            assert shown.returncode == 1 and "of 300 kW, OVER the cap" in shown.stdout
            assert "cap: 300 kW, cut from 600 kW" in shown.stdout
            if not is_last:
                owner = feeder(coop)["owner"]
                coop.replicas[int(owner.removeprefix("replica-")[0])].process.kill()
                eventually(lambda was=owner: feeder(coop).get("owner") not in (None, was))
        coop.ask("caps", "cancel", "feeder", coop.ask("caps", "list", "feeder")[0]["id"])
        eventually(lambda: measures_against(coop, 600) and shares_kw(farms) == {math.inf})


def test_a_lower_cap_for_good_a_new_meter_and_a_restore_wait_for_no_round(tmp_path):
    with running_coop(tmp_path, round_s=3600, timings=PATIENT) as coop, running_farms(coop) as farms:
        eventually(lambda: in_fallback(farms) == {False})
        coop.ask("feeders", "set-cap", "feeder", 500)
        eventually(lambda: in_fallback(farms) == {True})
        eventually(lambda: "cap: 500 kW; farms keep to their shares" in coop.run("status").stdout)
        with posting_readings(coop, 400) as posting:
            eventually(lambda: "draw: 400 of 500 kW" in coop.run("status").stdout)
            assert coop.run("backup", "saved").returncode == 0
            assert coop.run("restore", "saved", "--yes").returncode == 0
            posting.kw = 450
            eventually(lambda: "draw: 450 of 500 kW" in coop.run("status").stdout)
