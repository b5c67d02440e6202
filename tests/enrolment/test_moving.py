"""`lowmere export` and `apply` on real replicas, with running farms."""

import asyncio
import contextlib
import os
from pathlib import Path

import pytest

from lowmere.errors import UserError
from lowmere.farm.config import check_farm, read_farm_config
from lowmere.farm.joining import join
from lowmere.farm.status import claim
from tests.deployment.coop import until

pytestmark = pytest.mark.cluster
REPLICAS, FEEDERS = 1, ["old", "new"]


async def test_a_farm_moves_to_a_feeder_that_makes_room_for_it_and_its_old_feeder_goes(coop):
    moving, staying = coop.join("old-1"), coop.join("new-1")
    config, rosters = coop.folder / "old-1/farm.toml", coop.folder / "rosters"
    config.write_text(config.read_text().replace("patience_s = 5.0", "patience_s = 7.0"))
    (history := Path(moving.data_dir) / "history").write_text("kept")
    assert coop.ask("export", "rosters")["farms"] == 4
    (rosters / "feeders.csv").write_text("feeder_id,cap_kw\nnew,100\n")
    header, *rows = (
        (rosters / "sites.csv").read_text().replace(",old,50,", ",new,30,").splitlines(keepends=True)
    )
    rows = [row.replace("new-1,new,50,", "new-1,new,20,") for row in rows if not row.startswith("old-2")]
    (rosters / "sites.csv").write_text("".join([header, *rows]))

    await until(lambda: coop.ask("rounds", "old"))
    last_round = coop.ask("rounds", "old")[0]["round"]
    refused = coop.run("apply", "rosters")
    assert refused.returncode == 2 and "! move farm old-1 to new" in refused.stderr
    async with coop.running(moving) as mover, coop.running(staying) as stayer:
        await asyncio.to_thread(coop.ask, "apply", "rosters", "--yes", "--wait-s=120")
        assert (mover.machine.site.share_kw, stayer.machine.site.share_kw) == (30, 20)
        await until(lambda: not mover.link.owner)
    assert {name: each["share_kw"] for name, each in coop.farms("").items()} == {
        "new-1": 20,
        "new-2": 50,
        "old-1": 30,
    }
    assert [each["feeder_id"] for each in coop.ask("status")["feeders"]] == ["new"]

    token = coop.token("old-1")
    with claim_of(moving), pytest.raises(UserError, match="stop it"):
        join(token, config.parent)
    join(token, config.parent)
    check_farm(config, moved := read_farm_config(config))
    assert (moved.feeder_id, moved.patience_s, history.read_text()) == ("new", 7, "kept")
    async with coop.running(moved) as mover:
        assert (mover.machine.trust.outcome.feeder_id, mover.machine.site.share_kw) == ("new", 30)
        await until(lambda: not coop.farms("new")["old-1"]["held_kw"])

    coop.ask("feeders", "add", "old", 100)  # It goes on from its history, and so uses no round twice (P1).
    rounds = [each["round"] for each in coop.ask("rounds", "old", "--last=720")]
    await until(lambda: coop.ask("rounds", "old")[0]["round"] > rounds[0])
    assert not coop.farms("old") and rounds[-1] <= last_round


@contextlib.contextmanager
def claim_of(farm):
    """As if its controller were running."""
    held = claim(Path(farm.data_dir))
    yield
    os.close(held)
