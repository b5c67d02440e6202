"""A supervisor's port: its status and its orders, for the listed replicas only."""

from collections.abc import Awaitable, Callable
from typing import cast

from aiohttp import web
from aiohttp.typedefs import Handler

from lowmere.etcd.config import MemberConfig, SetupError
from lowmere.etcd.listed_keys import ListedKeys
from lowmere.etcd.recovery import SupervisorCommand
from lowmere.etcd.status import Status
from lowmere.pki.authority import fingerprint
from lowmere.pki.tls import peer_key
from lowmere.protocol.codec import Malformed, decode_json, encode_json


async def serve(
    config: MemberConfig,
    keys: ListedKeys,
    status: Callable[[], Status],
    obey: Callable[[SupervisorCommand], Awaitable[None]],
) -> web.AppRunner:
    """The running server. Each request is checked, so a connection that is already open gains nothing."""

    def is_admitted(request: web.Request) -> bool:
        if not keys.kept or not request.transport:
            return not keys.kept
        keys.kept.hear(request.headers)
        key = fingerprint(peer_key(request.transport))
        return key == keys.own_key or (keys.has_asked and keys.kept.name_of(key) is not None)

    @web.middleware
    async def listed_only(request: web.Request, handler: Handler) -> web.StreamResponse:
        await request.read()  # first, or an order could be begun before a revocation and finished after it
        if is_admitted(request):
            response = await handler(request)
        else:  # The list is no secret, and tells an old machine that it was replaced.
            response = web.Response(status=403, text="this key is not known to be in the replica list")
        response.headers.update(keys.kept.headers() if keys.kept else {})
        return response

    async def answer(_: web.Request) -> web.Response:
        return web.Response(body=encode_json(status()), content_type="application/json")

    async def take_order(request: web.Request) -> web.Response:
        try:
            await obey(decode_json(await request.read(), cast(type[SupervisorCommand], SupervisorCommand)))
        except (Malformed, SetupError, OSError) as error:
            return web.Response(status=400, text=str(error))
        return await answer(request)

    app = web.Application(middlewares=[listed_only])
    app.add_routes([web.get("/status", answer), web.post("/order", take_order)])
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    tls = config.tls.server()
    await web.TCPSite(runner, config.listen_host, config.supervisor_port, ssl_context=tls).start()
    return runner
