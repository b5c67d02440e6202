"""Remote names that never resolve hold up nothing on the farm's own network."""

import asyncio
import socket
import ssl
import threading

import pytest

from lowmere.runtime.pki.websocket import open_websocket
from lowmere.runtime.resolver import RemoteResolver


async def test_dials_to_names_that_hang_take_one_thread_for_each_name_and_none_of_the_loops(monkeypatch):
    loop, asked, line_is_back = asyncio.get_running_loop(), asyncio.Queue(), threading.Event()

    def look_up(host, *_):
        loop.call_soon_threadsafe(asked.put_nowait, host)
        line_is_back.wait()
        raise socket.gaierror(socket.EAI_AGAIN, "no answer")

    async def dial(host):
        async with open_websocket(f"{host}:7404", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), 100):
            pass

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    monkeypatch.setattr(loop, "getaddrinfo", lambda *_, **__: pytest.fail("the loop's own pool was used"))
    dials = [asyncio.create_task(dial(host)) for host in ("a.test", "b.test") * 50]
    assert {await asked.get(), await asked.get()} == {"a.test", "b.test"}
    dials.pop(0).cancel()
    line_is_back.set()
    failures = await asyncio.gather(*dials, return_exceptions=True)
    assert all(isinstance(failure, ConnectionError) for failure in failures)


async def test_a_name_is_looked_up_again_after_a_failure(monkeypatch):
    answers = [[(socket.AF_INET, socket.SOCK_STREAM, 6, "", ("127.0.0.1", 7404))], None]

    def look_up(*_):
        if not (answer := answers.pop()):
            raise socket.gaierror
        return answer

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    with pytest.raises(OSError):
        await RemoteResolver().resolve("a.test", 7404)
    assert [found["host"] for found in await RemoteResolver().resolve("a.test", 7404)] == ["127.0.0.1"]
