"""Limits that farms hold by themselves, when a controller dies and its battery charges on for a minute."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY, Branch
from lowmere.core.grid.tariff import ChargeLimit, SiteLimit
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.overrun import LARGEST_STEP
from lowmere.core.protocol.messages import NewRoundInputs
from tests.farm.rig import NOW, SITE, USUAL_KW, Rig
from tests.limits.coop import changed, steady_kw
from tests.limits.test_tree import limits_kw
from tests.limits.trees import TreeCoop, with_tree

TIMEOUT_S, OVERRUN_S = 60, 55


def own_limit(span):
    return {"site_limits": (SiteLimit(((SITE.site_id, 1.0),), "import", (span,)),)}


def branchs_limit(span):
    return {"charge_limits": (ChargeLimit("pole", "", 1000.0, (span,), ((SITE.site_id, 0.0, 1.0),)),)}


async def charging(folder, limits, seconds):
    rig = Rig(folder, site=replace(SITE, timeout_s=TIMEOUT_S))
    await rig.boot()
    rig.publish(1)
    client = rig.program.round_client
    client.hear(NewRoundInputs(replace(client.machine.limits.outlook, **limits), 2))
    await rig.run(seconds)
    return np.array(rig.draws_kw)


async def test_a_sites_limit_holds_if_its_controller_dies_as_load_steps_up_late_in_a_quarter_hour(tmp_path):
    limit_kw = 55.0
    draws_kw = await charging(tmp_path, own_limit((NOW, NOW + 4, limit_kw)), INTERVAL_S)
    assert 0.95 * limit_kw < draws_kw.mean() <= limit_kw * (1.0001 - LARGEST_STEP * OVERRUN_S / INTERVAL_S)


@pytest.mark.parametrize("limit", [own_limit, branchs_limit])
async def test_a_battery_stops_charging_a_timeout_before_a_lower_limit_begins(tmp_path, limit):
    draws_kw = await charging(tmp_path, limit((NOW + 1, NOW + 4, USUAL_KW)), INTERVAL_S)
    last = round(len(draws_kw) * OVERRUN_S / INTERVAL_S)
    assert draws_kw[-last:].max() <= USUAL_KW + 0.01 and draws_kw[-2 * last] > USUAL_KW + 20


def test_a_branch_with_no_sum_holds_if_its_controllers_die_as_load_steps_up_late_in_a_quarter_hour():
    cap_kw, demand_kw = 160.0, steady_kw()
    demand_kw[:, 7 * DAY :] /= 10  # a quiet night
    feeder = changed(range(4), with_tree((Branch("pole", cap_kw), 4)), import_kw=39, timeout_s=TIMEOUT_S)
    draw_kw = 1.03 * sum(np.minimum(limits_kw(TreeCoop(feeder, demand_kw).run(hours=3), range(4)), 39))
    assert 0.8 * cap_kw < draw_kw <= cap_kw * (1 - LARGEST_STEP * OVERRUN_S / INTERVAL_S)
