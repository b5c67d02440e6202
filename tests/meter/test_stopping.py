"""A meter's session is stopped just as its connection fails."""

import asyncio
import contextlib

from lowmere.client.meter_session import MeterSession
from lowmere.runtime.clock import WallClock


async def test_it_does_not_dial_again(monkeypatch):
    session, dials = MeterSession(["a:1"], None, WallClock()), []

    async def hear(worker):
        if session._workers:
            await asyncio.Event().wait()

    async def keep_sending(address, worker):
        dials.append(address)
        running.cancel()
        if len(dials) == 1:
            raise ConnectionResetError

    monkeypatch.setattr("lowmere.client.meter_session.open_websocket", lambda *_: contextlib.nullcontext())
    monkeypatch.setattr(session, "_hear", hear)
    monkeypatch.setattr(session, "_keep_sending", keep_sending)
    running = asyncio.create_task(session._keep_dialling("a:1"))
    await asyncio.wait([running])
    assert dials == ["a:1"]
