import time

import pytest

from lowmere.farm.config import check_farm, read_farm_config
from lowmere.grid.site import Battery, Site
from lowmere.protocol.settings import Settings
from lowmere.provision.folders import Server, write_farm
from lowmere.provision.keys import CoopKeys


@pytest.mark.parametrize("now_s", [0.0, 4e9])
def test_a_farm_that_boots_with_a_wrong_clock_is_not_refused_for_good(tmp_path, monkeypatch, now_s):
    site, servers = Site("farm", 50, Battery(10, 5, 0.95, 0.03)), [Server("a", "a", 7100, 1)]
    path = write_farm(tmp_path / "farm", CoopKeys.create(), "feeder", site, servers, bytes(32), Settings(2e9))
    monkeypatch.setattr(time, "time", lambda: now_s)
    check_farm(path, read_farm_config(path))
