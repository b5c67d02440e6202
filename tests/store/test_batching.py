"""Transactions that are made together share a request, and each is answered as it could be alone."""

import asyncio
import contextlib
import copy
import itertools
import random
import ssl

import pytest
from msgspec.structs import replace

from lowmere.store.batching import MOST_TOGETHER
from lowmere.store.client import (
    BadRequest,
    Client,
    Delete,
    Get,
    NoneNewer,
    Put,
    RevisionIs,
    StoreUnavailable,
    under,
    without_checksum,
)
from lowmere.store.replies import Header, Pair, Range, Response, TxnReply
from lowmere.store.tables import Table, refresh
from tests.schedules.etcd import Etcd
from tests.store.cluster import started_cluster

KEYS = [f"/{folder}/{name}" for folder in "ab" for name in "xyz"]


class Gateway(Client):
    """The real client, on the model of etcd. It keeps the requests that it was sent."""

    def __init__(self):
        super().__init__("", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), reads_alone=True)
        self.etcd, self.requests, self.is_out = Etcd(), [], False

    async def call(self, path, request, *_):
        self.requests.append(request)
        await asyncio.sleep(0.001)
        if self.is_out:
            raise StoreUnavailable("it is out")
        if any(operation_in(each).key == "/refused" for each in request["success"]):
            raise BadRequest("etcd refuses it")
        branches = ([*map(operation_in, request[each])] for each in ("success", "failure"))
        result = self.etcd.apply([*map(condition_in, request["compare"])], *branches)
        found = (
            [Pair(each.key.encode(), each.revision, value=each.value) for each in items]
            for items in result.items
        )
        return TxnReply(Header(result.revision), result.succeeded, [Response(Range(each)) for each in found])


def condition_in(compare):
    if "result" not in compare:
        return RevisionIs(compare["key"].decode(), compare["mod_revision"])
    return NoneNewer(compare["key"].decode(), compare["range_end"].decode(), compare["mod_revision"] - 1)


def operation_in(request):
    ((name, fields),) = request.items()
    if name == "request_put":
        return Put(fields["key"].decode(), fields["value"])
    return (Get if name == "request_range" else Delete)(fields["key"].decode(), fields["range_end"].decode())


@pytest.fixture
async def client():
    yield (client := Gateway())
    await client.close()


def random_transaction(rng, etcd, number):
    def span(kind):
        return kind(rng.choice(KEYS)) if rng.random() < 0.8 else kind("/a/", "/a0")

    def condition():
        key = rng.choice(KEYS)
        revision = max(etcd.revision_of(key) - (rng.random() < 0.3), 0)
        return RevisionIs(key, revision) if rng.random() < 0.8 else NoneNewer("/b/", "/b0", revision)

    then = rng.choice([[span(Get)], [], [span(Delete)], *[[Put(rng.choice(KEYS), b"%d" % number)]] * 3])
    return [condition() for _ in range(rng.randrange(3))], then, [span(Get) for _ in range(rng.randrange(2))]


def outcome(result, operations):
    found = [[each.key for each in items] for items in result.items] if operations else []
    return result.succeeded, found


@pytest.mark.parametrize("seed", range(3))
async def test_the_answers_and_the_store_are_as_if_the_transactions_had_run_in_some_order(client, seed):
    rng, shared = random.Random(seed), 0
    for turn in range(100):
        made = [random_transaction(rng, client.etcd, 4 * turn + number) for number in range(4)]
        before, client.requests = copy.deepcopy(client.etcd), []
        for key, item in before.items.items():
            before.items[key] = replace(item, value=without_checksum(key.encode(), item.value))
        results = await asyncio.gather(*itertools.starmap(client.txn, made))
        shared += len(client.requests) < len(made)

        def explains(order, made=made, before=before, results=results):
            etcd = copy.deepcopy(before)
            for at in order:
                alone, (_, then, otherwise) = etcd.apply(*made[at]), made[at]
                taken = then if alone.succeeded else otherwise
                if outcome(alone, taken) != outcome(results[at], taken):
                    return False
            after = {
                key: without_checksum(key.encode(), item.value) for key, item in client.etcd.items.items()
            }
            return after == {key: item.value for key, item in etcd.items.items()}

        assert any(map(explains, itertools.permutations(range(4)))), made
    assert shared > 10  # or this would show nothing


async def test_many_feeders_reads_take_few_requests_and_read_a_shared_key_once_in_each(client):
    await asyncio.gather(*(client.read(Get(f"/own/{n}"), Get("/shared")) for n in range(3 * MOST_TOGETHER)))
    assert [len(each["success"]) for each in client.requests] == [MOST_TOGETHER + 1] * 3


async def test_one_lost_fence_costs_the_other_writes_one_more_request(client):
    client.etcd.put("/fence/7", b"")
    writes = (client.txn([RevisionIs(f"/fence/{n}", 0)], [Put(f"/own/{n}", b"")]) for n in range(20))
    assert [n for n, each in enumerate(await asyncio.gather(*writes)) if not each.succeeded] == [7]
    assert len(client.requests) == 2 and len(client.etcd.items) == 20


async def test_a_failed_request_fails_each_of_its_callers_and_one_that_left_is_not_sent(client):
    client.is_out = True
    writes = [asyncio.create_task(client.txn((), [Put(f"/{n}", b"")])) for n in range(3)]
    await asyncio.sleep(0)
    writes[0].cancel()
    _, *failures = await asyncio.gather(*writes, return_exceptions=True)
    assert [type(each) for each in failures] == [StoreUnavailable] * 2
    assert [len(each["success"]) for each in client.requests] == [2]


@pytest.mark.parametrize("operation", [Get, lambda key: Put(key, b"")], ids=["reads", "writes"])
async def test_a_transaction_that_etcd_refuses_fails_no_other(client, operation):
    made = (client.txn((), [operation(key)]) for key in ("/a", "/refused", "/b"))
    first, refused, last = await asyncio.gather(*made, return_exceptions=True)
    assert isinstance(refused, BadRequest) and first.succeeded and last.succeeded


@pytest.mark.cluster
async def test_real_etcd_answers_shared_requests_tables_and_a_change_to_ten_thousand_keys(tmp_path):
    async with started_cluster(tmp_path, 1) as cluster, contextlib.AsyncExitStack() as stack:
        client = Client(cluster.peers[0].client_url, cluster.tls.client(), deadline_s=120)
        stack.push_async_callback(client.close)
        table = Table("/t/", lambda item: item.value)
        keys = [f"/t/{number}" for number in range(10_000)]
        made = await client.txn([RevisionIs(key, 0) for key in keys], [Put(key, b"") for key in keys])
        await refresh(client, table)
        fences = [made.revision, 1, made.revision]
        writes = (
            client.txn([RevisionIs(k, f)], [Put(k, b"new")], [Get(k)])
            for k, f in zip(keys, fences, strict=False)
        )
        first, second, third = await asyncio.gather(*writes)
        assert first.succeeded and first.revision == third.revision  # so they were one transaction
        assert not second.succeeded and second.items[0][0].revision == made.revision
        assert [len(each) for each in await client.read(table.changes, under("/t/"))] == [2, 10_000]
        await client.txn((), [Delete(keys[5])])
        await refresh(client, table)
        assert len(table.rows) == 9999 and (table.rows["0"], table.rows["1"]) == (b"new", b"")


async def test_a_deletion_shares_no_request_with_a_put_that_a_full_store_would_refuse():
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((client := Gateway()).close)
        writes = Put("/a/x", b""), Delete("/a/y"), Put("/b/x", b""), Delete("/b/y")
        await asyncio.gather(*(client.txn((), [each]) for each in writes))
    kinds = [[name for each in request["success"] for name in each] for request in client.requests]
    assert sorted(kinds) == [["request_delete_range"] * 2, ["request_put"] * 2]
