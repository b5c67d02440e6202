"""A revoked replica's member stays in etcd until its replacement runs, and its thief may answer there."""

import contextlib

import pytest
from aiohttp import web
from msgspec.structs import replace

from lowmere.core.protocol.settings import Settings
from lowmere.lab.cluster.local import cluster_folders
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.store.catalogue import Bootstrap
from lowmere.store.client import Client, Get, StoreUnavailable
from tests.hostile.api import FEEDER

NOTHING = '{"header": {}, "succeeded": true, "responses": [{"response_range": {}}]}'


@contextlib.asynccontextmanager
async def answering(member, answer):
    runner = web.ServerRunner(web.Server(answer))
    await runner.setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=member.tls.server()).start()
        yield f"https://127.0.0.1:{runner.addresses[0][1]}"
    finally:
        await runner.cleanup()


async def read_with_a_witness(folder, is_revoked: bool, status: int, body: str):
    async def as_witness(_):
        return web.Response(status=status, text=body, headers={"Location": f"{own_url}/v3/kv/txn"})

    async def as_own(request):
        members = [{"ID": 0}, {"ID": 1, "clientURLs": [url]}]
        listed = web.json_response({"header": {}, "members": members})
        return listed if request.path.endswith("list") else web.Response(text=NOTHING)

    with cluster_folders(folder, CoopKeys.create(), Bootstrap(Settings(0.0), (FEEDER,)), "abc") as configs:
        own, other, _ = (read_replica_config(each).member for each in configs.values())
    kept = own.replica_list_cache()
    if is_revoked:
        rest = tuple(each for each in kept.replicas.replicas if each.name != other.name)
        kept.replicas = replace(kept.replicas, replicas=rest)
    async with answering(other, as_witness) as url, answering(own, as_own) as own_url:
        client = Client(own_url, own.tls.client(), 0.5 if is_revoked else 600, kept)
        try:
            return await client.read(Get("k"))
        finally:
            await client.close()


async def test_a_listed_replica_confirms_a_read(tmp_path):
    assert await read_with_a_witness(tmp_path, False, 200, NOTHING) == [[]]


@pytest.mark.parametrize(
    ("status", "body"), [(200, NOTHING), (200, "rubbish"), (400, '{"code": 3, "message": ""}'), (307, "")]
)
async def test_whatever_a_revoked_one_answers_it_counts_as_down(tmp_path, status, body):
    with pytest.raises(StoreUnavailable):
        await read_with_a_witness(tmp_path, True, status, body)
