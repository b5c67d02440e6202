"""Open bugs of upgrades, tokens, floods, cold starts and clocks. Those of the store's restarts are in
tests/store/test_gate.py, and those of signing in tests/protocol/test_signer.py."""

import contextlib
import select
import socket

import pytest

from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.farm.state import Saved
from lowmere.core.protocol.messages import FromFarm
from lowmere.farm.state_file import StateFile
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.replica.config import read_replica_config
from lowmere.runtime.config import BadConfig
from lowmere.store.etcd.connections import MAX_ANONYMOUS, MAX_WAITING
from tests.deployment.coop import running_coop
from tests.farm import test_vouching
from tests.hostile.api import serving
from tests.open_bugs import still_open
from tests.protocol.test_formats import released
from tests.secagg.live_rig import Feeder
from tests.secagg.test_live_overload import share_one_link

rig = test_vouching.rig


@still_open("replicas speak only the newest wire format")
def test_a_farm_on_0_4_1_takes_part_during_the_upgrade():
    greeting = None
    with contextlib.suppress(Malformed):
        greeting = decode(released("Hello")[0], FromFarm)
    assert greeting


def test_a_farm_starts_after_a_rollback_across_a_change_of_format(tmp_path, monkeypatch):
    StateFile(tmp_path).save(Saved())
    with monkeypatch.context() as later_release:
        later_release.setattr(Saved, "FORMAT", 9, raising=False)
        StateFile(tmp_path).save(Saved())
    starts = False
    with contextlib.suppress(BadConfig):
        StateFile(tmp_path).check_format()
        starts = True
    assert starts


@still_open("every replica takes a token that is not bound")
async def test_a_token_that_a_program_showed_a_thief_as_it_is_lets_nobody_in(tmp_path, monkeypatch):
    async with serving(tmp_path, monkeypatch) as scene:
        assert (await scene.ask("GET session", token=scene.token))[0] == 401


@still_open("a worker asks for 256 stocks at once, however slow the link")
def test_a_cold_start_on_a_slow_link_holds_up_no_reply_for_a_whole_tick():
    waits_s = share_one_link(feeder := Feeder(60), stocks_per_s=3)
    feeder.run(3)
    assert max(waits_s) < PERIOD_S


@still_open("nothing outside the co-op tells the time")
async def test_no_round_opens_a_month_early_when_every_machine_boots_with_that_time(
    monkeypatch, rig, tmp_path
):
    test_vouching.set_clocks(monkeypatch, rig, test_vouching.MONTH_S)
    await test_vouching.reboot(monkeypatch, rig, tmp_path)
    assert not test_vouching.would_open(rig)


@pytest.mark.cluster
@pytest.mark.parametrize(
    "port", ["supervisor_port", pytest.param("client_port", marks=still_open("etcd has no flood limits"))]
)
def test_a_port_of_the_store_drops_some_of_too_many_silent_connections(tmp_path, port):
    with running_coop(tmp_path) as coop, contextlib.ExitStack() as stack:
        address, closed = (
            (LOOPBACK, getattr(read_replica_config(coop.configs[0]).member, port)),
            select.poll(),
        )
        for _ in range(MAX_ANONYMOUS + MAX_WAITING + 100):
            closed.register(stack.enter_context(socket.create_connection(address)), select.POLLIN)
        assert closed.poll(5000)
