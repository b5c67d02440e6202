"""The network operator's equipment: a meter that answers by Modbus, and an OpenADR 3 server."""

import asyncio
import contextlib
import ssl
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any

from aiohttp import web

from lowmere.runtime.pki.authority import Authority

HOST, MODBUS_PORT, OPENADR_PORT = "10.88.1.1", 5020, 5443  # The host is the router, which no fault cuts off.
METER_SOURCE = f"""
[source]
kind = "modbus"
host = "{HOST}"
port = {MODBUS_PORT}
table = "holding"
address = 0
type = "float32"
word_order = "big"
scale = 1
"""


async def serve_meter(read_kw: Callable[[], float | None], stack: contextlib.AsyncExitStack) -> None:
    """It hangs up while there is no reading."""

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while (asked := await reader.readexactly(12)) and (kw := read_kw()) is not None:
                writer.write(asked[:4] + struct.pack("!HBBBf", 7, asked[6], asked[7], 4, kw))

    stack.callback((await asyncio.start_server(answer, port=MODBUS_PORT)).close)


class OpenAdrServer:
    def __init__(self, folder: Path) -> None:
        self.events: dict[str, dict[str, Any]] = {}
        self.is_down, self._folder = False, folder
        (authority := Authority.create("network operator")).save(folder / "vtn-authority")
        authority.issue("vtn", folder / "vtn", [HOST])
        self.table = f"""
[openadr]
url = "https://{HOST}:{OPENADR_PORT}"
ven_name = "co-op"
program_id = "limits"
trusted = "{folder / "vtn-authority.crt"}"
alarm_after_s = 20
"""

    async def serve(self, stack: contextlib.AsyncExitStack) -> None:
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(self._folder / "vtn.crt", self._folder / "vtn.key")
        (app := web.Application()).add_routes([web.get("/events", self._list)])
        await (runner := web.AppRunner(app, shutdown_timeout=1)).setup()
        stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, port=OPENADR_PORT, ssl_context=tls).start()

    async def _list(self, request: web.Request) -> web.Response:
        if self.is_down:
            raise web.HTTPServiceUnavailable
        page = list(self.events.values())[int(request.query["skip"]) :]
        return web.json_response(page[: int(request.query["limit"])])
