"""The farms' port, on real sockets and the event loop that a replica runs."""

import asyncio
import contextlib
import gc
import socket
import ssl
from pathlib import Path

import pytest
import uvloop

from lowmere.farm.config import read_farm_config
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.replica.config import read_replica_config
from lowmere.replica.link import admission, gateway
from lowmere.replica.link.admission import CONNECTIONS_PER_FARM, MAX_UNPROVEN, UNPROVEN_PER_NAME
from lowmere.runtime.pki.authority import new_key, write_key
from lowmere.runtime.pki.checks import key_fingerprint
from lowmere.runtime.pki.tls import TlsFiles
from lowmere.store.etcd import server
from lowmere.store.etcd.connections import MAX_ANONYMOUS
from lowmere.store.etcd.status import Status, SupervisorClient
from tests.deployment.coop import SITES, Coop
from tests.hostile.test_ports import UPGRADE

FIN_WAIT_1 = b"\4"


class Port:
    """Hands each connection to the test, and keeps it open."""

    def __init__(self, coop):
        self.coop, self.replica = coop, read_replica_config(coop.configs[0])
        self.farm = read_farm_config(coop.write_farm(SITES[0]))
        self.tls = self.replica.farm_tls.server()

    def run(self, scenario, **options):
        async def converse(connection):
            self._arrived.put_nowait(connection)
            await connection.receive_bytes()

        async def main():
            self._arrived, self._writers = asyncio.Queue(), []
            where = LOOPBACK, self.replica.farm_port, self.tls
            serving = asyncio.create_task(gateway.serve(*where, converse, lambda *_: None, None, **options))
            await asyncio.sleep(0)
            try:
                async with asyncio.timeout(60):
                    await scenario()
            finally:
                for writer in self._writers:
                    writer.transport.abort()
                serving.cancel()

        uvloop.run(main())

    def minted(self, name):
        """TLS with a new key, as `Renew` certifies for a farm, and a replica's folder for any name."""
        key, files = new_key(), TlsFiles("new.crt", "new.key", self.farm.tls.trusted).within(self.coop.folder)
        write_key(Path(files.key), key)
        Path(files.certificate).write_bytes(self.replica.farm_authority().renew(name, key.public_key()))
        return files.client()

    async def dial(self, tls=None, source=LOOPBACK):
        """A stream that has shaken hands, over a line that holds little."""
        line = socket.socket()
        line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**15)
        line.bind((source, 0))
        line.connect((LOOPBACK, self.replica.farm_port))
        tls = tls or self.farm.tls.client()
        reader, writer = await asyncio.open_connection(sock=line, ssl=tls, server_hostname=LOOPBACK)
        self._writers.append(writer)
        return reader, writer

    async def connect(self, tls=None, source=LOOPBACK):
        """Both ends of a WebSocket."""
        reader, writer = await self.dial(tls, source)
        writer.write(UPGRADE)
        await reader.readuntil(b"\r\n\r\n")
        return reader, await self._arrived.get()


@pytest.fixture
def port(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Port(Coop(tmp_path, stack))


def is_open(connection):
    return not connection._transport.is_closing()


def test_a_keeper_gets_all_that_is_sent_to_it_in_one_go_and_what_follows(port):
    parts = [bytes(2**17)] * 100

    async def scenario():
        reader, connection = await port.connect()
        for part in parts:
            connection.write(part)
        await asyncio.sleep(0)
        connection.write(b"signal")
        assert (await reader.readexactly(sum(map(len, parts)) + 6)).endswith(b"signal")

    port.run(scenario)


@pytest.mark.parametrize("size", [2**12, 2**17])
def test_a_farm_that_does_not_read_is_dropped(port, size):
    async def scenario():
        _, connection = await port.connect()
        while is_open(connection):
            assert connection._transport.get_write_buffer_size() <= gateway.MAX_UNSENT_BYTES + 2 * size
            connection.write(bytes(size))
            await asyncio.sleep(0)

    port.run(scenario)


@pytest.mark.parametrize("names", [1, 1000], ids=["one farm", "a replica's folder"])
def test_any_number_of_keys_hold_few_connections_and_close_none_of_the_farms(port, names):
    most = UNPROVEN_PER_NAME if names == 1 else MAX_UNPROVEN

    async def scenario():
        _, admitted = await port.connect()
        admitted.admit()
        _, waiting = await port.connect(source="127.0.0.2")
        flood = []
        for number in range(most + 10):
            name = port.farm.site.site_id if names == 1 else f"name-{number}"
            flood.append((await port.connect(port.minted(name)))[1])
        assert sum(map(is_open, flood)) < most and is_open(admitted) and is_open(waiting)

    port.run(scenario)


def test_old_keys_at_a_farms_own_address_do_not_keep_it_from_greeting_its_owner(port):
    async def scenario():
        _, greeting = await port.connect()
        for _ in range(2 * UNPROVEN_PER_NAME):
            await port.connect(port.minted(port.farm.site.site_id))
        assert is_open(greeting)

    port.run(scenario, is_registered=lambda _, key: key == key_fingerprint(port.farm.tls.certificate))


def test_a_key_that_the_register_has_not_accepted_may_send_little(port):
    async def scenario():
        reader, writer = await port.dial()
        headers = b"".join(b"h%d: %s\r\n" % (number, b"x" * 8000) for number in range(100))
        writer.write(UPGRADE.replace(b"Host", headers + b"Host"))
        with contextlib.suppress(ConnectionError):
            assert await reader.read(12) == b""

    port.run(scenario)


def test_a_crowd_at_one_address_loses_no_handshake_to_itself_but_makes_way_for_another(port, monkeypatch):
    for name, value in (
        ("MAX_HANDSHAKES", 4),
        ("CROWDED_HANDSHAKE_S", 0),
        ("HANDSHAKE_S", 600),
    ):
        monkeypatch.setattr(admission, name, value)

    async def scenario():
        crowd = [port.minted(f"name-{number}") for number in range(40)]
        assert all(is_open(connection) for _, connection in await asyncio.gather(*map(port.connect, crowd)))
        with contextlib.ExitStack() as stack:
            for _ in range(4):
                stack.enter_context(socket.create_connection((LOOPBACK, port.replica.farm_port)))
            for _ in range(5):
                await port.connect(source="127.0.0.2")

    port.run(scenario)


def test_no_handshake_is_spent_on_a_dial_that_was_given_up_while_it_waited(port):
    async def scenario():
        greeting = ssl.MemoryBIO()
        with pytest.raises(ssl.SSLWantReadError):
            port.farm.tls.client().wrap_bio(
                ssl.MemoryBIO(), greeting, server_hostname=LOOPBACK
            ).do_handshake()
        with socket.create_connection((LOOPBACK, port.replica.farm_port)) as line:
            line.sendall(greeting.read())
            line.shutdown(socket.SHUT_WR)
            while line.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == FIN_WAIT_1:
                pass  # The relay must not run until its kernel knows.
        await port.connect()
        assert port.tls.session_stats()["accept"] == 1

    port.run(scenario)


async def test_strangers_hold_few_connections_to_a_supervisor_and_keep_no_replica_out(port):
    member = port.replica.member
    status = Status(member.name, member.cluster_id, "voting")
    runner = await server.serve(member, server.ListedKeys(member), lambda: status, None)
    where = LOOPBACK, member.supervisor_port
    silent = [await asyncio.open_connection(*where) for _ in range(MAX_ANONYMOUS + 10)]
    try:
        async with asyncio.timeout(30), SupervisorClient.of(member, 30) as link:
            await asyncio.gather(*(reader.read() for reader, _ in silent[:10]), return_exceptions=True)
            assert await link.survey([member.me], member.cluster_id) == {member.name: status}
    finally:
        for _, writer in silent:
            writer.transport.abort()
        await runner.cleanup()


def test_a_connection_that_has_ended_frees_its_buffers_without_a_collection(port):
    """Full collections are rare in a worker, and Python counts objects, not the memory that OpenSSL holds."""

    async def scenario():
        for _ in range(5 * CONNECTIONS_PER_FARM):
            _, connection = await port.connect()
            connection.admit()
            port._writers.pop().transport.abort()
            while is_open(connection):
                await asyncio.sleep(0)
        kept = [each for each in gc.get_objects() if type(each) is ssl.SSLSocket and each.context is port.tls]
        assert len(kept) <= CONNECTIONS_PER_FARM + 1

    gc.collect()
    gc.disable()
    try:
        port.run(scenario)
    finally:
        gc.enable()
