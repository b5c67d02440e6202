"""Open bugs of upgrades, tokens, floods, cold starts and clocks. Those of the store's restarts are in
tests/store/test_gate.py, and those of signing in tests/protocol/test_signer.py."""

import contextlib
import select
import socket

import pytest

from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.farm.state import Saved
from lowmere.core.protocol.live_sum.deal_window import DealWindow
from lowmere.core.protocol.messages import FromFarm
from lowmere.farm.state_file import StateFile
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.replica.coordinator.config import read_replica_config
from lowmere.runtime.config import BadConfig
from lowmere.store.etcd.connections import MAX_ANONYMOUS, MAX_WAITING
from tests.deployment.coop import running_coop
from tests.farm import test_vouching
from tests.hostile.api import serving
from tests.open_bugs import still_open
from tests.protocol.test_formats import released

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


@still_open("each worker paces only its own deals")
def test_a_cold_start_of_40_workers_asks_for_no_more_than_100_mbit_carries_in_a_tick():
    asked = []

    class Feeder:
        def awaited_stocks(self, now_s):
            return 0

        def send_deals(self, now_s, most):
            asked.append(most)
            return most

    for _ in range(40):
        DealWindow().serve(0.0, Feeder())
    assert sum(asked) * 15_000 <= PERIOD_S * 100e6 / 8  # A stock is 15 KB.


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
