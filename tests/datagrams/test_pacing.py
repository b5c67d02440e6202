"""When farms connect again, or greet a new owner, after a failure."""

import asyncio
import contextlib
import math
from types import SimpleNamespace

import pytest

from lowmere.client.connection import Connection
from lowmere.client.session import Session
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.messages import OwnerChanged, Ping, Pong, TryAnother, Welcome
from lowmere.replica.ownership.placement import redial_within_s

FAILS_S, WITHIN_S, FARMS = 5.0, 120.0, 60
FAILURES = pytest.mark.parametrize(
    "failure", [OwnerChanged(), ConnectionResetError()], ids=["owner", "relay"]
)


async def farm_through(failure, spare_until_s=math.inf, lapses_s=math.inf, within_s=WITHIN_S, answers=False):
    """How long after the failure a farm says `Hello` again, and how many datagrams it takes meanwhile."""
    loop, inbox, greeted_s, datagrams = asyncio.get_running_loop(), asyncio.Queue(), asyncio.Queue(), []
    failed_s = loop.time() + FAILS_S

    async def send(message):
        if isinstance(message, Ping):
            inbox.put_nowait(Pong())
        elif message == "hello":
            greeted_s.put_nowait(loop.time())
            inbox.put_nowait(Welcome(1, 5.0, (), within_s))

    async def receive():
        if isinstance(message := await inbox.get(), OSError):
            raise message
        return message

    def spare_s(has_connection):
        return 0.0 if loop.time() > failed_s + lapses_s else failed_s + spare_until_s - loop.time()

    farm = SimpleNamespace(hello=lambda: "hello", hear=lambda _: None, is_owed_a_message=bool)
    session = Session("abc", lambda _: contextlib.nullcontext(Connection(send, receive)), farm, 5.0)
    session.pacing.spare_s, session.on_datagram = spare_s, lambda _: datagrams.append(session.owner)
    session.pacing.ask_relay = lambda address: lambda: answers
    running = asyncio.create_task(session.run())
    await greeted_s.get()
    loop.call_at(failed_s, inbox.put_nowait, failure)
    loop.call_at(failed_s + 0.01, inbox.put_nowait, Sealed(b""))
    waited_s = await greeted_s.get() - failed_s
    running.cancel()
    return waited_s, len(datagrams)


async def waits_s(failure, **how) -> list[float]:
    farms = await asyncio.gather(*(farm_through(failure, **how) for _ in range(FARMS)))
    return sorted(waited_s for waited_s, _ in farms)


@FAILURES
async def test_farms_that_still_get_signals_spread_their_greetings_over_the_owners_figure(failure):
    waited_s = await waits_s(failure)
    assert waited_s[FARMS // 4] > WITHIN_S / 10 and WITHIN_S / 2 < waited_s[-1] < WITHIN_S + 1


@FAILURES
async def test_farms_spread_their_greetings_over_the_later_half_of_the_time_that_their_round_leaves(failure):
    waited_s = await waits_s(failure, spare_until_s=30)
    assert 15 <= waited_s[0] < 20 and 25 < waited_s[-1] < 31


@FAILURES
async def test_a_farm_whose_grant_lapses_waits_no_longer(failure):
    assert (await waits_s(failure, lapses_s=10))[-1] < 12


@FAILURES
async def test_the_farms_of_a_small_co_op_do_not_wait(failure):
    assert (await waits_s(failure, within_s=redial_within_s(900, 5.0)))[-1] < 1


async def test_a_farm_that_alone_has_lost_its_connection_to_a_relay_that_answers_does_not_wait():
    assert (await waits_s(ConnectionResetError(), answers=True))[-1] < 0.3


async def test_farms_that_a_relay_sends_away_together_wait_though_it_answers():
    assert (await waits_s(TryAnother(), answers=True))[0] >= WITHIN_S / 2


async def test_datagrams_pass_over_the_connection_while_a_farm_waits_to_greet():
    waited_s, datagrams = await farm_through(OwnerChanged())
    assert waited_s > 0.01 and datagrams == 1


def test_the_spread_grows_with_the_cluster_up_to_five_minutes():
    assert [redial_within_s(farms, 5.0) for farms in (10_000, 100_000, 1_000_000)] == [12, 120, 300]


@pytest.mark.parametrize("has_failed", [True, False])
async def test_a_farm_leaves_a_failed_relay_before_its_deadline_and_pings_no_sound_one(has_failed):
    loop, said = asyncio.get_running_loop(), []
    deadline_s = loop.time() + 30

    def dial(address):
        inbox = asyncio.Queue()

        async def send(message):
            said.append((address, type(message)))
            if message == "hello":
                inbox.put_nowait(Welcome(1, 5.0, (), WITHIN_S))

        return contextlib.nullcontext(Connection(send, inbox.get))

    farm = SimpleNamespace(hello=lambda: "hello", hear=lambda _: None, is_owed_a_message=bool)
    session = Session("ab", dial, farm, 5.0)
    session.until_deadline_s = lambda: deadline_s - loop.time()
    session.probe = lambda address: lambda: not (has_failed and address == said[0][0])
    session.find_better = lambda address: [other for other in "ab" if other != address]
    running = asyncio.create_task(session.run())
    await asyncio.sleep(30)
    assert [kind for _, kind in said] == ([str, Ping, str] if has_failed else [str])
    assert session.owner == said[-1][0] and (session.owner != said[0][0]) == has_failed
    running.cancel()


@pytest.mark.parametrize(("check_s", "pings"), [(0.45, 0), (1.05, 1)])
async def test_a_farm_pings_after_its_deadline_only_once_the_check_is_late(check_s, pings):
    async def pings_of(deadline_s):
        inbox, said = asyncio.Queue(), []

        async def send(message):
            said.append(type(message))
            inbox.put_nowait(Welcome(1, 5.0) if message == "hello" else Pong())

        farm = SimpleNamespace(hello=lambda: "hello", hear=lambda _: None)
        farm.is_owed_a_message = lambda: loop.time() >= deadline_s
        session = Session("a", lambda _: contextlib.nullcontext(Connection(send, inbox.get)), farm, 5.0)
        session.until_deadline_s, session.probe = lambda: deadline_s - loop.time(), lambda _: lambda: True
        running = asyncio.create_task(session.run())
        await asyncio.sleep(deadline_s + check_s - loop.time())
        running.cancel()
        return said.count(Ping)

    loop = asyncio.get_running_loop()
    deadlines_s = [loop.time() + 20 + number / 10 for number in range(10)]
    assert await asyncio.gather(*map(pings_of, deadlines_s)) == [pings] * 10


async def test_a_farm_that_has_long_been_waiting_pings_often_again_at_its_deadline():
    loop, inbox, pinged_s = asyncio.get_running_loop(), asyncio.Queue(), []
    deadline_s = loop.time() + 60

    async def send(message):
        pinged_s.append(loop.time() - deadline_s)
        inbox.put_nowait(Welcome(1, 5.0) if message == "hello" else Pong())

    farm = SimpleNamespace(hello=lambda: "hello", hear=lambda _: None, is_owed_a_message=lambda: True)
    session = Session("a", lambda _: contextlib.nullcontext(Connection(send, inbox.get)), farm, 5.0)
    session.until_deadline_s, session.probe = lambda: deadline_s - loop.time(), lambda _: lambda: True
    running = asyncio.create_task(session.run())
    await asyncio.sleep(63)
    running.cancel()
    assert sum(-20 < at_s < -5 for at_s in pinged_s) == 3 <= sum(at_s > -3 for at_s in pinged_s)
