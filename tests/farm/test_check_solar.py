"""The limit at which `lowmere farm check` leaves a solar inverter."""

import asyncio
import math

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from lowmere.cli.farm import farm
from lowmere.core.grid.tariff import SiteLimit
from lowmere.core.grid.time import NO_END
from lowmere.farm.state_file import StateFile
from tests.farm.rig import NOW, SITE, Rig
from tests.farm.test_check import Curtailing
from tests.farm.test_untried import row


@pytest.mark.slow
@pytest.mark.parametrize(
    ("is_shadow", "limited_id", "left_kw"),
    [(False, SITE.site_id, 2.0), (True, SITE.site_id, math.inf), (False, "neighbour", math.inf)],
    ids=["live", "in shadow mode", "with no limit of its own"],
)
async def test_a_check_at_dusk_leaves_solar_limited_only_where_rounds_count_on_that(
    tmp_path, monkeypatch, is_shadow, limited_id, left_kw
):
    rig, installation = Rig(tmp_path), Curtailing(solar_kw=2.0)
    installation.time_s = 900.0 * NOW
    await rig.boot()
    rig.open(1)
    saved = (file := StateFile(rig.logbook.path.parent)).load()
    limit = SiteLimit(((limited_id, 1.0),), "export", ((0, NO_END, 30.0),))
    file.save(replace(saved, outlook=replace(saved.outlook, site_limits=(limit,))))
    rig.logbook.write([row(each, shadow=is_shadow) for each in range(NOW - 8, NOW)], [])
    rig.path.write_text(f'{rig.path.read_text()}[driver]\nkind = "sunspec"')
    monkeypatch.setattr("lowmere.runtime.clock.WallClock", lambda: installation)
    monkeypatch.setattr("lowmere.devices.batteries.open_driver", lambda *_: installation)
    said = await asyncio.to_thread(CliRunner().invoke, farm, ["check", str(rig.path), "--percent", "50"])
    assert said.exit_code == 0, said.output
    assert installation.fallback_kw == left_kw
