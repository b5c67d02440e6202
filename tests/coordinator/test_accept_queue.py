"""The queue for handshakes, when each of a large fleet's farms dials from an address of its own."""

import asyncio
from collections import Counter
from unittest.mock import AsyncMock, Mock

import pytest

from lowmere.replica.link.admission import STALLED_BATCH_S, HandshakeLimiter
from lowmere.runtime.pki.connection_limiter import PREFERRED_WAITING, AcceptQueue

REPLICA, CAPACITY = "192.0.2.1", 200


class Address(str):
    """It counts how often it is looked up."""

    lookups = 0

    def __hash__(self) -> int:
        Address.lookups += 1
        return super().__hash__()


def dial(queue: AcceptQueue, addresses) -> list[Mock]:
    sockets = [Mock() for _ in addresses]
    for accepted, address in zip(sockets, addresses, strict=True):
        queue._add(accepted, (address, 0))
    return sockets


def farms(first: int, count: int) -> list[Address]:
    return [Address(f"farm-{number}") for number in range(first, first + count)]


@pytest.fixture
def full() -> AcceptQueue:
    queue = AcceptQueue(CAPACITY)
    queue.preferred = [REPLICA]
    dial(queue, farms(0, CAPACITY))
    return queue


def test_a_replicas_workers_keep_their_places_in_a_full_queue_and_get_every_other_turn(full):
    workers = dial(full, [REPLICA] * 3)
    dial(full, farms(CAPACITY, 2 * CAPACITY))
    assert [full.take()[1] for _ in range(6)][::2] == workers
    assert not any(each.close.called for each in workers)


def test_a_flood_from_a_replicas_address_leaves_farms_most_places_and_half_the_turns(full):
    dial(full, [REPLICA] * 10 * CAPACITY)
    assert len(full.addresses) == CAPACITY - PREFERRED_WAITING + 1
    assert Counter(full.take()[0] for _ in range(40))[REPLICA] == 20


def test_another_address_that_floods_a_full_queue_takes_one_place(full):
    dial(full, ["192.0.2.9"] * CAPACITY)
    assert len(full.addresses) == CAPACITY


def test_a_dial_to_a_full_queue_does_not_go_through_all_that_wait(full):
    before = Address.lookups
    dial(full, farms(CAPACITY, 100))
    assert Address.lookups - before < 100 * 20


async def test_a_relay_keeps_its_replicas_addresses_while_their_names_cannot_be_looked_up(monkeypatch):
    resolve = AsyncMock(side_effect=[[{"host": "192.0.2.2"}], *[OSError()] * 9])
    monkeypatch.setattr("lowmere.runtime.resolver.RemoteResolver.resolve", resolve)
    limiter = HandshakeLimiter(None, None, None, None, None)
    preferring = asyncio.create_task(limiter.keep_preferring(lambda: [REPLICA, "second.example"]))
    await asyncio.sleep(200)
    preferring.cancel()
    assert resolve.await_count > 1 and limiter._queue.preferred == [REPLICA, "192.0.2.2"]


@pytest.mark.parametrize(
    ("waiting", "is_stalled", "is_slowed"), [(1000, True, True), (1000, False, False), (100, True, False)]
)
async def test_a_long_queues_handshakes_wait_while_the_store_is_stalled(waiting, is_stalled, is_slowed):
    limiter, loop = HandshakeLimiter(None, None, None, None, None), asyncio.get_running_loop()
    limiter.is_store_stalled, limiter._queue, began_s = lambda: is_stalled, AcceptQueue(waiting), loop.time()
    for accepted in dial(limiter._queue, farms(0, waiting)):
        accepted.getsockopt.return_value = b"\1"
    await limiter._make_room()
    assert (loop.time() - began_s >= STALLED_BATCH_S - 1e-6) == is_slowed
