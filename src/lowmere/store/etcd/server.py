"""A supervisor's port, and keeping it and its etcd to the keys in the highest replica list.

Each replica's certificates come from an authority of its own, and etcd is told to trust only those of the
listed replicas. Its revocation lists would not do: they are checked only for connections that come in, and a
member gets the leader's messages on connections that it opens itself.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable
from functools import partial
from pathlib import Path
from typing import NoReturn, cast

from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode_json, encode, encode_json
from lowmere.runtime.files import write_atomically
from lowmere.runtime.pki.authority import certificate_pem, fingerprint, replica_authority_name, trust_anchor
from lowmere.runtime.pki.checks import key_fingerprint
from lowmere.runtime.pki.tls import peer_key
from lowmere.store.etcd import wal
from lowmere.store.etcd.config import MemberConfig, Peer, SetupError
from lowmere.store.etcd.connections import ReplicaLimiter
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.recovery import SupervisorCommand
from lowmere.store.etcd.snapshot_copy import send_database, send_snapshot
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.etcd.wal_records import Damaged
from lowmere.store.polling import sleep_to_poll
from lowmere.store.segments import DIGEST, SegmentFolder

SPREAD_S = 1.0


class ListedKeys:
    """One supervisor's view of the replica list. Without a list, all of the authority's keys count."""

    def __init__(self, config: MemberConfig) -> None:
        self._config, self.list_cache = config, config.replica_list_cache()
        if self.list_cache and not self.list_cache.signed:
            raise SetupError(f"{config.replica_list} is not this cluster's replica list; copy another's")
        self.own_key = key_fingerprint(config.tls.certificate)
        self.for_etcd = config.tls
        self.has_asked = self.is_informed = (
            self.list_cache is None
        )  # all the others once; enough have answered
        self._number = 0  # of the list behind `for_etcd`
        self._key_at: dict[str, bytes] = {}  # by address, as this machine sees it after any translation

    def is_outdated(self) -> bool:
        """Whether there is a higher replica list than the one that etcd was started with."""
        return self.list_cache is not None and self.list_cache.refresh().number > self._number

    def update(self) -> int:
        """Write the listed replicas' authorities for etcd's next start, and return the list's number."""
        assert self.list_cache
        replicas, path = self.list_cache.replicas, Path(self._config.member_list_file).with_name("listed.crt")
        anchors = [
            trust_anchor(replica_authority_name(each.name, each.since), each.authority_key)
            for each in replicas.replicas
        ]
        write_atomically(path, b"".join(map(certificate_pem, anchors)))
        self.for_etcd, self._number = replace(self._config.tls, trusted=str(path)), replicas.number
        return self._number

    def is_listed(self) -> bool:
        """Whether this replica's own key is in the list, under its name."""
        return self.list_cache is None or self.list_cache.name_of(self.own_key) == self._config.name

    def note_if_listed(self, key: bytes, address: str) -> bool:
        """Whether a key that has just connected is a replica's. If so, its address is remembered."""
        if is_listed := self._has(key):
            self._key_at[address] = key
        return is_listed

    def addresses(self) -> set[str]:
        """Those from which the replicas that are still listed have connected."""
        return {address for address, key in self._key_at.items() if self._has(key)}

    def _has(self, key: bytes) -> bool:
        return not self.list_cache or self.list_cache.name_of(key) is not None

    def heard_from(self, others: Collection[str]) -> None:
        """Notes which other replicas answered, and sets `is_informed` once enough have.

        A quorum without this replica takes this many others, and one revoked replica is too few.
        """
        if self.list_cache:
            count = len(self.list_cache.replicas.replicas)
            self.is_informed |= len(others) >= min((count + 1) // 2, count - 1)

    async def spread(self, link: SupervisorClient, peers: Callable[[], Iterable[Peer]]) -> NoReturn:
        """Exchange lists with the others directly, since a stolen key could hide it in the store."""
        while True:
            if self._number > 1 or not self.has_asked:
                others = [peer for peer in peers() if peer.name != self._config.name]
                await link.survey(others, self._config.cluster_id)
                self.has_asked = True
            await sleep_to_poll(SPREAD_S)


async def serve(
    config: MemberConfig,
    keys: ListedKeys,
    status: Callable[[], Status],
    obey: Callable[[SupervisorCommand], Awaitable[None]],
) -> web.AppRunner:
    """Starts serving the supervisor's status and taking its commands, for listed replicas only.

    Each request is checked, so a connection that was open before a revocation gains nothing.
    """

    def is_admitted(request: web.Request) -> bool:
        if not keys.list_cache or not request.transport:
            return not keys.list_cache
        keys.list_cache.hear(request.headers)
        key = fingerprint(peer_key(request.transport))
        return key == keys.own_key or (keys.has_asked and keys.list_cache.name_of(key) is not None)

    @web.middleware
    async def listed_only(request: web.Request, handler: Handler) -> web.StreamResponse:
        await request.read()  # first, or an order could be begun before a revocation and finished after it
        if is_admitted(request):
            response = await handler(request)
        else:  # The list is no secret, and tells an old machine that it was replaced.
            response = web.Response(status=403, text="this key is not known to be in the replica list")
        return response

    async def add_list(_: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(keys.list_cache.headers() if keys.list_cache else {})

    async def answer(_: web.Request) -> web.Response:
        return web.Response(body=encode_json(status()), content_type="application/json")

    async def take_order(request: web.Request) -> web.Response:
        try:
            await obey(decode_json(await request.read(), cast(type[SupervisorCommand], SupervisorCommand)))
        except (Malformed, SetupError, OSError) as error:
            return web.Response(status=400, text=str(error))
        return await answer(request)

    async def stop_listening(_: web.Application) -> None:
        listening.cancel()
        await asyncio.wait([listening])

    app = web.Application(middlewares=[listed_only])
    app.add_routes([web.get("/status", answer), web.post("/order", take_order)])
    app.router.add_get("/log/{after}", partial(_send_tail, config))
    app.router.add_get("/snapshot", partial(send_snapshot, MemberDisk(config)))
    app.router.add_get("/database", partial(send_database, MemberDisk(config)))
    app.router.add_get(f"/history/{{kind:[a-z]+}}/{{digest:{DIGEST}}}", partial(_send_segment, config))
    app.on_response_prepare.append(add_list)
    app.on_shutdown.append(stop_listening)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    assert runner.server
    limiter = ReplicaLimiter(config.tls.server(), runner.server, keys.note_if_listed)
    listening = asyncio.create_task(limiter.serve(config.listen_host, config.supervisor_port))
    await asyncio.sleep(0)
    if listening.done():
        listening.result()  # raises why it can't listen
    return runner


async def _send_tail(config: MemberConfig, request: web.Request) -> web.Response:
    try:
        after = int(request.match_info["after"])
        tail = await asyncio.to_thread(wal.entries_after, MemberDisk(config).wal_dir, after)
    except (ValueError, Damaged, OSError) as error:
        return web.Response(status=400, text=str(error))
    return web.Response(body=encode(tail))


async def _send_segment(config: MemberConfig, request: web.Request) -> web.Response:
    file = SegmentFolder.on_disk(config.data_dir).file(**request.match_info)
    try:
        return web.Response(body=await asyncio.to_thread(file.read_bytes))
    except OSError as error:
        return web.Response(status=404, text=error.strerror)
