"""The page's HTTPS server. It shares a process with the control loop, so visitors' use of it is bounded."""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable
from datetime import date, datetime
from pathlib import Path
from urllib.parse import parse_qsl
from zoneinfo import ZoneInfo

from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from lowmere.core.grid.time import checked_timezone
from lowmere.errors import UserError
from lowmere.farm.config import FarmConfig, PageConfig
from lowmere.farm.database import FarmDatabase
from lowmere.farm.farmer_view import FarmerView, days_of_month, peaks_of_month
from lowmere.farm.keep_full import set_keep_full
from lowmere.farm.page import render
from lowmere.farm.page.login import CERTIFICATE, SESSION_S, Login
from lowmere.runtime.clock import Clock
from lowmere.runtime.sessions import Sessions

log = logging.getLogger(__name__)

CONNECTIONS, CONNECTION_S = 32, 20.0
RETRY_S = 30.0
COOKIE = "__Host-lowmere-farm"
_LARGEST_BODY = 4096
_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; "
        "connect-src 'self'; form-action 'self'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
}


class FarmPage:
    """Serves the page, its switch and its statements to whoever has the password."""

    def __init__(
        self, farm: FarmConfig, page: PageConfig, clock: Clock, view: Callable[[], Awaitable[FarmerView]]
    ) -> None:
        self.trouble = ""  # why it is not served
        self._page, self._clock, self._view = page, clock, view
        self._site_id, self._data_dir, self._folder = (
            farm.site.site_id,
            Path(farm.data_dir),
            Path(page.folder),
        )
        self._sessions = Sessions(self._data_dir / "sessions")

    async def run(self) -> None:
        """Serve until cancelled. If it can't, the farm runs without it."""
        app = web.Application(middlewares=[self._guard], client_max_size=_LARGEST_BODY)
        app.add_routes(
            [
                web.get("/", self._home),
                web.get("/page.css", self._style),
                web.get(r"/statement/{month:20[0-9]{2}-(0[1-9]|1[0-2])}.csv", self._statement),
                web.get("/refresh.js", self._script),
                web.get("/login", self._to_home),
                web.post("/login", self._log_in),
                web.post("/logout", self._log_out),
                web.post("/keep-full", self._keep_full),
            ]
        )
        await (runner := web.AppRunner(app, access_log=None, shutdown_timeout=0.1)).setup()
        try:
            while True:
                try:
                    await self._listen(runner)
                except OSError as error:
                    self.trouble = f"can't serve {self._folder} on port {self._page.port}: {error}"
                await asyncio.sleep(RETRY_S)
        finally:
            await runner.cleanup()

    async def _listen(self, runner: web.AppRunner) -> None:
        """Accepts by hand, since asyncio's servers can't limit their connections."""
        tls, loop = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH), asyncio.get_running_loop()
        tls.load_cert_chain(self._folder / CERTIFICATE, password="")
        family = socket.AF_INET6 if ":" in self._page.host else socket.AF_INET
        serving: set[asyncio.Task[None]] = set()
        with socket.create_server((self._page.host, self._page.port), family=family) as listener:
            listener.setblocking(False)
            self.trouble = ""
            try:
                while True:
                    if len(serving) >= CONNECTIONS:
                        serving = (await asyncio.wait(serving, return_when=asyncio.FIRST_COMPLETED))[1]
                    visitor, _ = await loop.sock_accept(listener)
                    serving.add(asyncio.create_task(_serve(runner, visitor, tls)))
            finally:
                for task in serving:
                    task.cancel()

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Refuse forms from other sites, and show the login to whoever has no session."""
        own, response = f"https://{request.host}", web.StreamResponse()
        try:
            cookie = request.cookies.get(COOKIE, "")
            is_known = (
                Login(self._folder).has_session(cookie, self._clock.now_s()) and cookie in self._sessions
            )
            if request.method == "POST" and request.headers.get("Origin", own) != own:
                response = _html(render.notice("That form came from another site, so it was ignored."), 403)
            elif is_known or request.path in ("/login", "/page.css"):
                response = await handler(request)
            else:
                complaint = "Nothing was changed. Log in, and try again." * (request.path == "/keep-full")
                response = _html(render.login(complaint), 200 if request.path == "/" else 403)
        except UserError as error:
            response = _html(render.notice(f"Nothing was changed: {error}."), 400)
        except OSError as error:
            log.warning("the page can't answer: %s", error)
            response = _html(render.notice("The controller can't read its files. Its log says which."), 503)
        response.headers.update(_HEADERS)
        response.force_close()
        return response

    async def _home(self, request: web.Request) -> web.Response:
        return _html(render.home(self._site_id, await self._view()))

    async def _style(self, request: web.Request) -> web.Response:
        return web.Response(text=Path(__file__).with_name("page.css").read_text(), content_type="text/css")

    async def _script(self, request: web.Request) -> web.Response:
        text = Path(__file__).with_name("refresh.js").read_text()
        return web.Response(text=text, content_type="text/javascript")

    async def _to_home(self, request: web.Request) -> web.Response:
        return _back_home()

    async def _statement(self, request: web.Request) -> web.Response:
        month, live = date.fromisoformat(f"{request.match_info['month']}-01"), (await self._view()).live
        live = replace(live, shadow=live.shadow and request.query.get("mode") != "live")
        days = await asyncio.to_thread(days_of_month, live, FarmDatabase(self._data_dir), month)
        peaks = await asyncio.to_thread(peaks_of_month, live, FarmDatabase(self._data_dir), month)
        headers = {"Content-Disposition": f'attachment; filename="lowmere-{month:%Y-%m}.csv"'}
        return web.Response(
            text=render.statement(self._site_id, live, days, peaks), content_type="text/csv", headers=headers
        )

    async def _log_in(self, request: web.Request) -> web.Response:
        if not (login := Login(self._folder)).accepts(await _field(request, "password")):
            return _html(render.login("That is not the password."))
        response, session = _back_home(), login.new_session(self._clock.now_s())
        self._sessions.begin(session)
        response.set_cookie(COOKIE, session, max_age=SESSION_S, secure=True, httponly=True, samesite="Lax")
        return response

    async def _log_out(self, request: web.Request) -> web.Response:
        self._sessions.end(request.cookies[COOKIE])
        (response := _back_home()).del_cookie(COOKIE, secure=True)
        return response

    async def _keep_full(self, request: web.Request) -> web.Response:
        """The time is in the zone that the form showed, which is UTC until the co-op has been heard."""
        text = await _field(request, "until")
        zone_name = await _field(request, "zone") or (await self._view()).live.timezone
        try:
            zone = ZoneInfo(checked_timezone(zone_name))
            until = None if text == "off" else datetime.strptime(text, render.FORM_TIME).replace(tzinfo=zone)
        except ValueError:
            raise UserError("give a date and a time") from None
        await asyncio.to_thread(
            set_keep_full, self._data_dir, self._clock.now_s(), until.timestamp() if until else None
        )
        return _back_home()


async def _serve(runner: web.AppRunner, visitor: socket.socket, tls: ssl.SSLContext) -> None:
    """Answer one connection's one request, or hang up after CONNECTION_S."""
    assert runner.server
    handler, loop = runner.server(), asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        async with asyncio.timeout(CONNECTION_S):
            # With TLS, the protocol that uvloop returns is its own, and not the handler.
            transport, _ = await loop.connect_accepted_socket(lambda: handler, visitor, ssl=tls)
            try:
                while handler.transport:
                    await asyncio.sleep(0.1)
            finally:
                transport.abort()


async def _field(request: web.Request, name: str) -> str:
    return dict(parse_qsl((await request.read()).decode(errors="replace"))).get(name, "")


def _html(text: str, status: int = 200) -> web.Response:
    return web.Response(text=text, status=status, content_type="text/html")


def _back_home() -> web.Response:
    return web.Response(status=303, headers={"Location": "/"})
