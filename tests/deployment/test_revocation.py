"""What a copy of a replica's folder can do on a real cluster, before and after its keys are revoked."""

import asyncio
import contextlib
import shutil
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest
from aiohttp import web
from msgspec.structs import replace

from lowmere.client.meter_session import MeterSession
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.meter.config import read_meter_config
from lowmere.provision.folders import write_meter
from lowmere.replica.config import ReplicaConfig, read_replica_config
from lowmere.runtime.clock import WallClock
from lowmere.runtime.pki.websocket import keep_asking_for_lists, open_websocket
from lowmere.store.client import Client, StoreUnavailable
from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.status import SupervisorClient
from tests.deployment.coop import FEEDER, SITES, Coop, eventually, running_coop
from tests.deployment.farms import running_farms
from tests.deployment.test_replicas import await_a_version, refused, settled, start

pytestmark = pytest.mark.cluster
ALL_PORTS = {"client", "peer", "supervisor"}


@pytest.fixture
def three(tmp_path: Path) -> Iterator[Coop]:
    with running_coop(tmp_path, replicas=3) as coop:
        coop.keys.save(tmp_path / "keys")
        settled(coop)
        yield coop


@pytest.fixture
def port() -> Iterator[int]:
    """For a replica's new address. No other test can take it before that replica has started."""
    with claim_ports() as first:
        yield first


def steal(coop: Coop, number: int) -> ReplicaConfig:
    copy = coop.folder / f"copy-{number}"
    shutil.copytree(coop.configs[number].parent, copy, ignore=shutil.ignore_patterns("data"))
    return read_replica_config(copy / "replica.toml")


@contextlib.asynccontextmanager
async def probing(stolen: ReplicaConfig, peer: Peer) -> AsyncIterator:
    """A function that says which of a replica's ports answer. It keeps its connections open."""
    client = Client(peer.client_url, stolen.member.tls.client(), 10)
    async with SupervisorClient(stolen.member.tls, 10) as link, contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(client.close)

        async def open_ports() -> set[str]:
            asked = {
                "client": client.call("maintenance/status", {}, dict),  # which needs no quorum
                "peer": link.fetch(f"{peer.peer_url}/members"),
                "supervisor": link.ask(peer),
            }
            found = set()
            for port, request in asked.items():
                with contextlib.suppress(StoreUnavailable):
                    await request
                    found.add(port)
            return found

        yield open_ports


def ports_open_to(stolen: ReplicaConfig, coop: Coop, *numbers: int) -> set[str]:
    async def probe(number: int) -> set[str]:
        async with probing(stolen, coop.servers[number].peer()) as open_ports:
            return await open_ports()

    return set().union(*(asyncio.run(probe(number)) for number in numbers))


@contextlib.asynccontextmanager
async def impostor(stolen: ReplicaConfig, port: int, *, for_farms: bool) -> AsyncIterator[list]:
    """A server with the stolen keys. The list holds each request from etcd, or each message from a farm."""
    heard, kept = [], stolen.replica_list_cache()

    async def handle(request: web.BaseRequest) -> web.StreamResponse:
        if not for_farms:
            heard.append(request.path)
            return web.Response(status=503)
        websocket = web.WebSocketResponse()
        websocket.headers.update(kept.headers())
        await websocket.prepare(request)
        async for message in websocket:
            heard.append(message)
        return websocket

    runner = web.ServerRunner(web.Server(handle), shutdown_timeout=0.1)
    await runner.setup()
    tls = (stolen.farm_tls if for_farms else stolen.member.tls).server()
    await web.TCPSite(runner, LOOPBACK, port, ssl_context=tls).start()
    try:
        yield heard
    finally:
        await runner.cleanup()


async def until(condition) -> None:
    await asyncio.to_thread(eventually, condition)


async def test_a_running_replica_is_removed_and_its_open_connections_are_worth_nothing(three: Coop) -> None:
    stolen = steal(three, 0)
    with running_farms(three) as farms:
        await_a_version(farms)
        async with probing(stolen, three.servers[1].peer()) as open_ports:
            assert await open_ports() == ALL_PORTS
            assert "revoked" in three.ask("replicas", "remove", "replica-0")["message"]
            assert settled(three).keys() == {"replica-1", "replica-2"}
            assert await open_ports() == set()
        assert await asyncio.to_thread(ports_open_to, stolen, three, 1, 2) == set()
        await_a_version(farms)
        assert "no majority" in refused(three, "remove", "replica-1")

        member = read_replica_config(three.configs[0]).member
        async with SupervisorClient(member.tls, 10) as link:
            while "replaced or removed" not in (await link.ask(member.me)).sentence:
                await asyncio.sleep(0.1)

        # Two that restart need each other, and nobody else.
        for number in (1, 2):
            three.replicas[number].stop()
            three.replicas[number].start()
        await_a_version(farms)


async def test_a_thief_at_a_replaced_replicas_address_hears_from_nobody(three: Coop, port: int) -> None:
    stolen, old = steal(three, 2), three.servers[2]
    with running_farms(three) as farms:
        await_a_version(farms)
    three.replicas[2].stop()
    farm = read_farm_config(three.folder / SITES[0].site_id / "farm.toml")
    meter_toml = write_meter(three.folder / "meter", three.keys, "feeder", FEEDER.cap_kw, "m", three.servers)
    meter, door = read_meter_config(meter_toml), f"{LOOPBACK}:{old.farm_port}"

    async with (
        impostor(stolen, old.port, for_farms=False) as from_etcd,
        impostor(stolen, old.farm_port, for_farms=True) as from_farms,
    ):
        await until(lambda: from_etcd)
        kept, tls = farm.replica_list_cache(), farm.tls.client()
        async with open_websocket(door, tls, 2**16, kept) as held:
            await held.send_bytes(b"heard")
            await until(lambda: from_farms)
            await asyncio.to_thread(three.await_quorum)
            await asyncio.to_thread(three.ask, "replicas", "replace", f"replica-2={LOOPBACK}:{port}")

            # The thief would keep this farm for ever, but the farm asks the others.
            asking = asyncio.create_task(keep_asking_for_lists(lambda: farm.replicas, tls, kept, 0.2))
            async with asyncio.timeout(120):
                await held.receive()
            asking.cancel()
            assert kept.replicas.number > 1

        # Its member is still in the store, so the others go on dialling that address.
        await until(lambda: not ports_open_to(stolen, three, 0, 1) and three.run("changes").returncode == 0)
        own = read_replica_config(three.configs[0]).member
        await until(lambda: own.replica_list_cache().replicas.number > 1)
        await asyncio.sleep(1)
        from_etcd.clear()
        from_farms.clear()

        meter_link = MeterSession(meter.replicas, meter.tls.client(), WallClock(), meter.replica_list_cache())
        running = asyncio.create_task(meter_link.run())
        await until(lambda: meter.replica_list_cache().replicas.number > 1)
        running.cancel()
        meter_link = MeterSession([door], meter.tls.client(), WallClock(), meter.replica_list_cache())
        farm_link = RoundClient(
            replace(farm, replicas=(door,), data_dir=f"{farm.data_dir}-2"), WallClock()
        ).link
        tasks = [asyncio.create_task(each.run()) for each in (meter_link, farm_link)]
        await until(lambda: all("not in replica list" in each.trouble for each in (meter_link, farm_link)))
        await asyncio.sleep(2)
        for task in tasks:
            task.cancel()
        assert from_etcd == from_farms == []

    start(three, "replica-2")
    assert len(settled(three)) == 3
    with running_farms(three) as farms:  # All but one have missed the change.
        await_a_version(farms)


def test_revoked_keys_do_not_come_back_with_an_old_machine_a_recovery_or_a_restore(three: Coop) -> None:
    stolen = steal(three, 2)
    three.ask("backup", "before")
    three.replicas[1].stop()
    shutil.copytree(folder := three.configs[1].parent, image := three.folder / "image")
    three.replicas[1].start()
    settled(three)
    assert ports_open_to(stolen, three, 1) == ALL_PORTS

    with claim_ports() as port:
        moved = f"replica-2={LOOPBACK}:{port}"
        assert "--stolen" in refused(three, "replace", moved)
        three.ask("replicas", "replace", moved, "--stolen")
        new = start(three, "replica-2")
        settled(three)
        three.replicas[2].stop()

        three.replicas[1].stop()
        shutil.rmtree(folder)
        shutil.copytree(image, folder)
        three.replicas[1].start()
        own, deadline_s = read_replica_config(three.configs[1]), time.monotonic() + 120
        while ports_open_to(own, three, 1) != ALL_PORTS:
            assert ports_open_to(stolen, three, 1) == set() and time.monotonic() < deadline_s
        settled(three)
        assert ports_open_to(stolen, three, 0, 1) == set()

        replicas, config = [*three.replicas[:2], new], three.configs[0]
        restore = ("restore", "before", "--replica", config, "--yes")
        for lost, command in ((replicas[1:], ("recover", config, "--yes")), (replicas, restore)):
            for replica in replicas:
                replica.stop()
            for replica in lost:
                replica.wipe()
            for replica in replicas:
                replica.start()
            eventually(lambda command=command: three.run(*command).returncode == 0)
            assert len(settled(three)) == 3
            assert ports_open_to(stolen, three, 0, 1) == set()
