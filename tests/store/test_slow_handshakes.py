"""A replica answers at once, but every handshake with it takes longer than a request may."""

import asyncio
import contextlib
import itertools
import ssl
from types import SimpleNamespace

import aiohttp
import pytest

from lowmere.runtime.pki.authority import Authority, write_certificate
from lowmere.runtime.pki.keyed_response import KeyedResponse
from lowmere.runtime.pki.tls import TlsFiles
from lowmere.store.client import Client, StoreUnavailable
from lowmere.store.etcd.status import SupervisorClient
from tests.store.fake_etcd import converse

DEADLINE_S = 0.2


class SlowToShakeHands(asyncio.Protocol):
    def __init__(self, tls: TlsFiles, requests: list[bytes], tasks: list[asyncio.Task]) -> None:
        self._tls, self._requests, self._tasks = tls, requests, tasks

    def connection_made(self, transport) -> None:
        transport.pause_reading()
        self._tasks.append(asyncio.create_task(self._serve(transport)))

    async def _answer(self, request) -> None:
        self._requests.append(f"{request.headers[':path']} ".encode())
        request.answer(b"{}")

    async def _serve(self, transport) -> None:
        with contextlib.closing(transport), contextlib.suppress(OSError, EOFError):
            await asyncio.sleep(3 * DEADLINE_S)
            protocol = asyncio.StreamReaderProtocol(reader := asyncio.StreamReader())
            loop = asyncio.get_running_loop()
            (tls := self._tls.server()).set_alpn_protocols(["h2", "http/1.1"])
            secure = await loop.start_tls(transport, protocol, tls, server_side=True)
            if secure.get_extra_info("ssl_object").selected_alpn_protocol() == "h2":
                await converse(reader, secure, self._answer)
                return
            while secure:
                self._requests.append(await reader.readuntil(b"\r\n\r\n"))
                secure.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")


@pytest.mark.parametrize("asked", ["etcd", "supervisor"])
async def test_requests_get_through_in_the_end_and_a_late_one_is_never_sent(tmp_path, asked):
    authority = Authority.create("replicas")
    write_certificate(tmp_path / "ca.crt", authority.certificate)
    authority.issue("replica", tmp_path / "replica", ["127.0.0.1"])
    tls = TlsFiles(*(str(tmp_path / name) for name in ("replica.crt", "replica.key", "ca.crt")))
    requests, tasks, loop = [], [], asyncio.get_running_loop()
    server = await loop.create_server(lambda: SlowToShakeHands(tls, requests, tasks), "127.0.0.1", 0)
    url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    client = Client(url, tls.client(), DEADLINE_S)
    try:
        async with asyncio.timeout(30), SupervisorClient(tls, DEADLINE_S) as link:
            for number in itertools.count():
                with contextlib.suppress(StoreUnavailable):
                    path = f"try-{number}"
                    await (client.call(path, {}, dict) if asked == "etcd" else link.fetch(f"{url}/{path}"))
                    break
    finally:
        await client.close()
        server.close()
        for task in tasks:
            task.cancel()
    assert requests and not any(b"try-0 " in each for each in requests)


async def test_a_connection_that_tls_has_ended_before_its_answer_is_an_ordinary_failure():
    """After the server's alert, as before a handshake, `ssl` raises ValueError for its certificate."""
    ended = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_hostname="a")
    connection = SimpleNamespace(transport=asyncio.Transport({"ssl_object": ended}))
    with pytest.raises(aiohttp.ClientConnectionError):
        await KeyedResponse.start(SimpleNamespace(), connection)
