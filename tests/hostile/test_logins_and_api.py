"""Attacks on a real replica by someone with no login: with revoked keys, a backup, or only a connection."""

import asyncio
import contextlib
import hashlib
import re
import ssl
from pathlib import Path

import aiohttp
import psutil
import pytest

from lowmere.client.connection import dialler
from lowmere.core.protocol.messages import Hello, Ping, Pong, Welcome
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.operator.connection import ask
from lowmere.provision.operator import read_operator_config
from lowmere.replica.api.connections import ANONYMOUS_S, CONNECTIONS_PER_LOGIN, MAX_ANONYMOUS_BYTES
from lowmere.replica.config import read_replica_config
from lowmere.replica.link.admission import CONNECTIONS_PER_FARM
from lowmere.runtime.files import raise_open_file_limit
from lowmere.store.backup import unpack
from lowmere.store.credentials import login_digest
from tests.deployment.coop import until
from tests.enrolment.conftest import InitialisedCoop, coop_of_pairs

pytestmark = pytest.mark.cluster

ATTACKS = {
    "headers": b"GET / HTTP/1.1\r\nHost: x\r\n" + (b"a" * 8000 + b": " + b"b" * 8000 + b"\r\n") * 120,
    "body": b"POST /api/v1/join HTTP/1.1\r\nHost: x\r\nContent-Length: 65000\r\n\r\n" + bytes(64000),
    "unread": b"GET /api/v1/openapi.json HTTP/1.1\r\nHost: x\r\n\r\n" * 20_000,
    "handshake": b"\x16\x03\x01\x40\x00" + bytes(8000),
}
ATTACKERS = 1000
MAX_GROWTH_MIB = 150


@pytest.fixture(scope="module")
def coop(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        folder = tmp_path_factory.mktemp("coop")
        yield coop_of_pairs(folder, stack, 1, ["revoked", *ATTACKS], log=folder / "log")


def api_of(coop: InitialisedCoop) -> tuple[int, ssl.SSLContext, psutil.Process]:
    port = read_replica_config(coop.configs["r0"]).api.port
    (process,) = (
        child
        for child in psutil.Process(coop.replicas["r0"].process.pid).children()
        if any(each.status == "LISTEN" and each.laddr.port == port for each in child.net_connections())
    )
    return port, ssl.create_default_context(cafile=read_operator_config(coop.operator).trusted), process


async def test_a_revoked_certificate_cannot_close_the_connections_of_the_farm_that_joined_again(coop):
    stolen = coop.join("revoked-1")
    coop.ask("farms", "revoke", "revoked-1")
    farm = coop.join("revoked-1", "again")
    assert await coop.admits(farm)
    host, port = farm.replicas[0].split(":")
    async with asyncio.timeout(60), dialler(farm.tls.client())(farm.replicas[0]) as wire:
        await wire.send(Hello(farm.identity().card, False, farm.site))
        assert isinstance(await wire.receive(), Welcome)
        tls = stolen.tls.client()
        idle = [await asyncio.open_connection(host, port, ssl=tls) for _ in range(5 * CONNECTIONS_PER_FARM)]
        await asyncio.gather(
            *(each.read() for each, _ in idle[:CONNECTIONS_PER_FARM]), return_exceptions=True
        )
        await wire.send(Ping())
        while not isinstance(await wire.receive(), Pong):
            pass
    for _, writer in idle:
        writer.transport.abort()
    (line,) = (each for each in (coop.folder / "log").read_text().splitlines() if "connections" in each)
    assert "farm revoked-1" in line and "not the key that the farm last joined with" in line


async def test_nothing_in_a_backup_or_on_a_replicas_disk_is_a_login(coop):
    (port, tls, _), token = api_of(coop), read_operator_config(coop.operator).token
    url, jar = f"https://{LOOPBACK}:{port}/api/v1/session", aiohttp.DummyCookieJar()
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls), cookie_jar=jar) as session:

        async def statuses(secret: str) -> list[int]:
            ways = {"Authorization": f"Bearer {secret}"}, {"Cookie": f"{name}={secret}"}
            return [(await session.get(url, headers=headers)).status for headers in ways]

        async with session.post(url, headers={"Authorization": f"Bearer {token}"}) as response:
            (name,) = response.cookies
            cookie = response.cookies[name].value
        assert (await statuses(token), await statuses(cookie)) == ([200, 401], [401, 200])

        backup = unpack(ask(coop.operator, "GET", "/api/v1/backup", into=bytes))
        data_dir = Path(read_replica_config(coop.configs["r0"]).member.data_dir)
        await until((data_dir / "operators").exists)
        files = [each.read_bytes() for each in data_dir.iterdir() if each.is_file()]
        files += [each.name.encode() + each.read_bytes() for each in (data_dir / "sessions").iterdir()]
        stored = b" ".join([*backup.values.values(), *files])
        assert token.encode() not in stored and cookie.encode() not in stored
        digests = set(re.findall(rb"[0-9a-f]{48,64}", stored))
        assert login_digest(token).encode() in digests
        for digest in digests:
            hashed = (hashlib.sha256(prefix + digest).hexdigest() for prefix in (b"", b"page "))
            for guess in digest.decode(), *hashed:
                assert await statuses(guess) == [401, 401]


async def test_a_login_lifts_the_limits_on_time_and_bytes_but_not_on_connections(coop):
    (port, tls, _), token = api_of(coop), read_operator_config(coop.operator).token
    size = MAX_ANONYMOUS_BYTES + 2**20
    head = f"HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(3 * ANONYMOUS_S):

        async def send(text: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
            reader, writer = await asyncio.open_connection(LOOPBACK, port, ssl=tls)
            stack.callback(lambda: writer.transport.abort())  # A writer that is dropped closes itself.
            writer.write(text.encode())
            return reader, writer

        reader, writer = await send(f"POST /api/v1/restore {head}Content-Length: {size + 1}\r\n\r\n")
        writer.write(bytes(size))
        stranger, _ = await send("POST /api/v1/join HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n")
        with contextlib.suppress(OSError):
            assert await stranger.read() == b""
        writer.write(b"0")
        await reader.readuntil(b"this is not a Lowmere backup")

        for _ in range(CONNECTIONS_PER_LOGIN):
            newer, _ = await send(f"GET /api/v1/session {head}\r\n")
            await newer.readuntil(b"engineer")
        with contextlib.suppress(OSError):
            writer.write(f"GET /api/v1/session {head}\r\n".encode())
            assert b"engineer" not in await reader.read()


@pytest.mark.parametrize("attack", ATTACKS)
async def test_a_flood_of_the_api_takes_bounded_memory_and_shuts_nobody_out(coop, attack, record_property):
    raise_open_file_limit()
    api_of(coop)[2].kill()  # A new process has no freed memory to reuse, which would hide its growth.
    coop.await_quorum()
    port, tls, api = api_of(coop)
    before_bytes = peak_bytes = api.memory_info().rss
    sent = 0

    async def flood(source: str) -> None:
        """Each connection is held until it is closed, and then made again."""
        nonlocal sent
        while True:
            with contextlib.suppress(OSError):
                _, writer = await asyncio.open_connection(
                    LOOPBACK, port, ssl=None if attack == "handshake" else tls, local_addr=(source, 0)
                )
                try:
                    writer.write(ATTACKS[attack])
                    sent += 1
                    while not writer.is_closing():
                        await asyncio.sleep(0.2)
                finally:
                    writer.transport.abort()
            await asyncio.sleep(0.2)

    def has_sent(count: int) -> bool:
        nonlocal peak_bytes
        peak_bytes = max(peak_bytes, api.memory_info().rss)
        assert (peak_bytes - before_bytes) / 2**20 < MAX_GROWTH_MIB
        return sent >= count

    def operate_and_join() -> None:
        coop.ask("pause", attack)
        coop.ask("resume", attack)
        for number in 1, 2:
            coop.join(f"{attack}-{number}")

    floods = [asyncio.create_task(flood(f"127.0.0.{2 + number % 4}")) for number in range(ATTACKERS)]
    try:
        await until(lambda: has_sent(ATTACKERS // 2))
        honest = asyncio.create_task(asyncio.to_thread(operate_and_join))
        await until(lambda: has_sent(ATTACKERS) and honest.done())
        await honest
        assert not any(each.done() for each in floods)
    finally:
        record_property("api_grew_mib", round((peak_bytes - before_bytes) / 2**20))
        for each in floods:
            each.cancel()
        await asyncio.wait(floods)
    assert api_of(coop)[2] == api
    assert '"traceback"' not in (coop.folder / "log").read_text()
