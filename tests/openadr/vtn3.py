"""A stand-in for an OpenADR 3 server, on loopback. It records every request."""

import contextlib
import json

from aiohttp import web
from aiohttp.test_utils import TestServer


class Vtn3:
    def __init__(self, hides_targeted=False):
        """With `hides_targeted`, an event that has targets is listed only to a request that names one.

        It then shows only the targets that were named.
        """
        self.programme = web.HTTPNotFound  # With None, a request for it loses its connection.
        self.events, self.requests, self.url = (
            {},
            [],
            "",
        )  # An event may be given as its JSON and its targets.
        self._hides_targeted = hides_targeted

    @contextlib.asynccontextmanager
    async def serving(self):
        (app := web.Application()).add_routes([web.route("*", "/{path:.*}", self._answer)])
        async with TestServer(app) as server:
            self.url = str(server.make_url("/"))
            yield self

    async def _answer(self, request):
        self.requests.append((request.method, request.path, await request.read()))
        if request.path.startswith("/programs/"):
            if self.programme is None:
                request.transport.abort()
                return web.Response()
            return web.json_response(self.programme) if isinstance(self.programme, dict) else self.programme()
        if (request.method, request.path) != ("GET", "/events"):
            raise web.HTTPNotFound
        asked = set(request.query.getall("targets", ()))

        def is_listed(targets):
            return asked & set(targets) if asked else not (targets and self._hides_targeted)

        events = [
            (e, e.get("targets") or ()) if isinstance(e, dict) else e for e in list(self.events.values())
        ]
        page = [each for each, targets in events if is_listed(targets)][int(request.query["skip"]) :]
        if self._hides_targeted and asked:
            page = [
                e | {"targets": [t for t in e["targets"] if t in asked]} if isinstance(e, dict) else e
                for e in page
            ]
        texts = (json.dumps(e) if isinstance(e, dict) else e for e in page[: int(request.query["limit"])])
        return web.json_response(text=f"[{','.join(texts)}]")
