from collections import Counter
from pathlib import Path

from lowmere.farm.config import read_farm_config
from lowmere.grid.site import Battery, Site
from lowmere.protocol.settings import Settings
from lowmere.provision.folders import Server, write_farm
from lowmere.provision.keys import CoopKeys


def test_farms_first_connections_are_spread_over_every_worker(tmp_path: Path) -> None:
    keys, servers = CoopKeys.create(), [Server(name, name, 7100, workers=4) for name in "abc"]
    doors: Counter[str] = Counter()
    for number in range(80):
        site = Site(f"farm-{number}", 50.0, Battery(10.0, 5.0, 0.95, 0.03))
        config = read_farm_config(
            write_farm(tmp_path / site.site_id, keys, "f", site, servers, bytes(32), Settings(0))
        )
        assert [address.partition(":")[0] for address in config.replicas] == ["a", "b", "c"]
        doors.update(config.replicas)
    assert doors.keys() == {f"{name}:{port}" for name in "abc" for port in range(7104, 7108)}
    assert max(doors.values()) <= 30
