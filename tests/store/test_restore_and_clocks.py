"""A restore holds rounds until none of its numbers can have been used, whatever one wrong clock says."""

import copy

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.api.enrolment import revoke_farm
from lowmere.replica.outside_copy import OutsideCopy
from lowmere.replica.start_gate import agreed_lead_s, catch_up
from lowmere.store import layout
from lowmere.store.backup import Backup, read_store
from lowmere.store.client import Get
from lowmere.store.feeder_log import Tip
from lowmere.store.recovery_marker import marker_in
from lowmere.store.restore import restore
from tests.deployment.test_sudden_caps import KEYS, NOW_S, founded
from tests.schedules.etcd import Etcd
from tests.store.test_catching_up import with_copies

DAY_S = 86400


@pytest.fixture
async def call(monkeypatch):
    """A store in round 9."""
    monkeypatch.setattr("time.time", lambda: NOW_S)
    call = await founded()
    call.client.put(KEYS.tip, encode(Tip(round=9)))
    return call


@pytest.mark.parametrize(("copys_error_s", "own_error_s"), [(0, 0), (DAY_S, 0), (0, -DAY_S), (DAY_S, -DAY_S)])
async def test_rounds_go_on_after_the_last_that_a_copy_has(call, copys_error_s, own_error_s):
    backup = Backup("test", NOW_S + copys_error_s, await read_store(call.client))
    assert (await restore(Etcd(), backup, "me", NOW_S + own_error_s, force=False)).first_round == 10


async def test_a_replica_that_boots_a_day_fast_catches_up_by_the_others_time(call, tmp_path):
    config, image = with_copies(tmp_path, 3)[0], copy.deepcopy(call.client)
    await revoke_farm(call, "farm-0")
    await OutsideCopy(config, call.client, call.clock).catch_up()
    lead_s = agreed_lead_s({"a": -0.4, "b": -DAY_S, "c": -DAY_S}, "a")
    await catch_up(config, image, SimulatedClock(NOW_S + DAY_S), 0, lead_s)
    assert marker_in(*await image.read(Get(layout.GAP))).first_round == 10


@pytest.mark.parametrize(
    ("leads_s", "agreed_s"),
    [
        ({}, 0),
        ({"b": DAY_S, "c": 1}, 0),
        ({"b": -DAY_S, "c": 1}, 0),
        ({"b": -DAY_S}, 0),
        ({"b": DAY_S}, DAY_S),
    ],
)
def test_one_other_clock_counts_only_if_it_is_the_only_one_and_later(leads_s, agreed_s):
    assert agreed_lead_s(leads_s, "a") == agreed_s
