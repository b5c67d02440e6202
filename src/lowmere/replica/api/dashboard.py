"""The dashboard's files and its login. The files hold no data: the page asks the API like any client."""

import asyncio
import contextlib
from html import escape
from importlib.resources import files

from aiohttp import web
from msgspec import Struct

from lowmere.core.protocol.codec import Malformed
from lowmere.replica.api.login import LOGINS, begin_session, cookie_name
from lowmere.replica.api.manual import MANUAL_PAGES, manual_page
from lowmere.replica.api.routes import NotFound, RequestContext, Routes
from lowmere.replica.api.status import MONITOR

routes = Routes()

LOOK_S = 1.0
_FILES = {each.name: each for each in (files("lowmere.replica") / "page").iterdir()}
_TYPES = {
    "html": "text/html",
    "css": "text/css",
    "js": "text/javascript",
    "svg": "image/svg+xml",
    "md": "text/plain",
}
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; "
        "connect-src 'self'"
    ),
    "Cache-Control": "no-cache",
    "X-Content-Type-Options": "nosniff",
}


class LoginSession(Struct, frozen=True):
    """Whose token or cookie a request carries."""

    name: str


@routes.get("/", role=None)
async def page(call: RequestContext) -> web.Response:
    """The operator's page."""
    response, monitor = await page_file(call, "index.html"), call.request.app[MONITOR]
    assert response.text
    response.text = response.text.replace("{replica}", escape(call.config.member.name))
    with contextlib.suppress(TimeoutError, Malformed):
        await asyncio.wait_for(asyncio.shield(monitor.health()), LOOK_S)
    # It may ask the other replicas whether they are ready, so as to move to one.
    response.headers["Content-Security-Policy"] += "".join(f" {url}/readyz" for url in monitor.pages.values())
    return response


@routes.get("/page/{name}", role=None)
async def page_file(call: RequestContext, name: str) -> web.Response:
    """One of the page's own files."""
    return file_response(name)


def file_response(name: str) -> web.Response:
    """A file of the page, or a page of the manual that is made from one. Raises NotFound."""
    if name in MANUAL_PAGES:
        body = manual_page(name).encode()
    elif name in _FILES:
        body = _FILES[name].read_bytes()
    else:
        raise NotFound("the page has no such file")
    kind = _TYPES[name.rpartition(".")[2]]
    return web.Response(body=body, content_type=kind, charset="utf-8", headers=_HEADERS)


@routes.get("/api/v1/session", role="viewer", for_networks=True)
async def session(call: RequestContext) -> LoginSession:
    """Who is asking."""
    return LoginSession(call.who)


@routes.post("/api/v1/session", role="viewer")
async def log_in(call: RequestContext) -> web.Response:
    """Set the page's cookie. It can only read, at this replica, until logout or the token's end."""
    response, name, cookie = web.Response(), cookie_name(call.request), begin_session(call.request)
    response.set_cookie(name, cookie, httponly=True, samesite="Strict", secure=call.request.secure)
    return response


@routes.delete("/api/v1/session", role=None)
async def log_out(call: RequestContext) -> web.Response:
    """End every session of the cookie's login, at every replica. Its token stays good.

    With no quorum it answers 202: this session has ended, and the others end once the store can be written.
    """
    response = web.Response(status=200 if await call.request.app[LOGINS].log_out(call.request) else 202)
    response.del_cookie(cookie_name(call.request))
    return response
