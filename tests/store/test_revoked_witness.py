"""A revoked replica's member stays in etcd until its replacement runs, and its thief may answer there."""

import json

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.settings import Settings
from lowmere.lab.cluster.local import cluster_folders
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.store.catalogue import Bootstrap
from lowmere.store.client import Client, Get, StoreUnavailable
from tests.hostile.api import FEEDER
from tests.store.fake_etcd import fake_etcd, message

NOTHING = message("TxnReply", succeeded=True, responses=[{"response_range": {}}])


async def read_with_a_witness(folder, is_revoked: bool, status: int, body: bytes):
    async def as_witness(request):
        request.answer(body, status, ("location", f"{own_url}{request.headers[':path']}"))

    async def as_own(request):
        listed = {"header": {}, "members": [{"ID": 0}, {"ID": 1, "clientURLs": [url]}]}
        request.answer(json.dumps(listed).encode() if request.headers[":path"].endswith("list") else NOTHING)

    with cluster_folders(folder, CoopKeys.create(), Bootstrap(Settings(0.0), (FEEDER,)), "abc") as configs:
        own, other, _ = (read_replica_config(each).member for each in configs.values())
    kept = own.replica_list_cache()
    if is_revoked:
        rest = tuple(each for each in kept.replicas.replicas if each.name != other.name)
        kept.replicas = replace(kept.replicas, replicas=rest)
    async with (
        fake_etcd(as_witness, other.tls.server()) as url,
        fake_etcd(as_own, own.tls.server()) as own_url,
    ):
        client = Client(own_url, own.tls.client(), 0.5 if is_revoked else 600, kept)
        try:
            return await client.read(Get("k"))
        finally:
            await client.close()


async def test_a_listed_replica_confirms_a_read(tmp_path):
    assert await read_with_a_witness(tmp_path, False, 200, NOTHING) == [[]]


@pytest.mark.parametrize(
    ("status", "body"), [(200, NOTHING), (200, b"rubbish"), (400, b'{"code": 3, "message": ""}'), (307, b"")]
)
async def test_whatever_a_revoked_one_answers_it_counts_as_down(tmp_path, status, body):
    with pytest.raises(StoreUnavailable):
        await read_with_a_witness(tmp_path, True, status, body)
