"""Ticks wait behind nothing else, and farms add no load to a relay that is only slow."""

import asyncio
import contextlib
import socket
import time
from collections import Counter
from functools import partial
from types import SimpleNamespace

import pytest

from lowmere.client.connection import Connection
from lowmere.client.session import Session
from lowmere.client.silence import LONGEST_WAIT_S
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.datagrams.messages import Replies
from lowmere.core.protocol.datagrams.probes import Probes
from lowmere.core.protocol.messages import Ping, Pong, Welcome
from lowmere.core.protocol.relay.messages import Asking
from lowmere.replica.link import batches
from lowmere.replica.link.batches import SLICE_MESSAGES, Link, Wire
from lowmere.replica.link.messages import ForRelay, Write
from lowmere.runtime.pki.websocket import DialProgress
from lowmere.runtime.read_queue import READS_PER_TURN, ReadQueue
from tests.datagrams.chain import Chain
from tests.open_bugs import still_open


async def heard_by_turn(sent: list, **options) -> list[tuple[int, object]]:
    """What a link hears of these messages, each sent in a batch of its own, with the event loop's turn."""
    inbox, heard, turn = asyncio.Queue(), [], 0
    for message in sent:
        inbox.put_nowait(encode([message]))
    link = Link(Wire(lambda data: asyncio.sleep(0), inbox.get), beat_s=1.0)
    running = asyncio.create_task(link.run(lambda message: heard.append((turn, message)), **options))
    while len(heard) < len(sent):
        await asyncio.sleep(0)
        turn += 1
    running.cancel()
    return heard


@pytest.mark.parametrize(
    "urgent", [Replies("f", 1, b"", True, []), ForRelay("f", 1, Asking(5)), Write([0], b"meter")]
)
async def test_a_ticks_message_overtakes_thousands_for_sessions_which_keep_their_order(urgent):
    frames = [Write([session], b"open") for session in range(1, 2001)]
    heard = await heard_by_turn([*frames, urgent], is_of_meter=Write([0], b"meter").__eq__)
    assert [message for _, message in heard] == [urgent, *frames]
    assert max(Counter(turn for turn, _ in heard[1:]).values()) == SLICE_MESSAGES
    assert heard[-1][0] < 2 * len(frames) / SLICE_MESSAGES


async def test_more_ticks_messages_than_there_is_time_for_leave_the_event_loop_its_turns():
    inbox = asyncio.Queue()
    inbox.put_nowait(encode([Replies("f", 1, b"", True, [])] * 1000))
    link = Link(Wire(lambda data: asyncio.sleep(0), inbox.get), beat_s=1.0)
    running = asyncio.create_task(link.run(lambda message: time.sleep(0.01)))
    began_s = time.monotonic()
    await asyncio.sleep(1)
    assert time.monotonic() < began_s + 1.2
    running.cancel()


async def test_a_link_that_is_far_behind_stops_reading(monkeypatch):
    monkeypatch.setattr(batches, "MOST_UNHEARD_BYTES", 10_000)
    urgent = Replies("f", 1, b"", True, [])
    heard = await heard_by_turn([*[Write([1], bytes(1000))] * 100, urgent])
    assert [message for _, message in heard].index(urgent) >= 90


async def test_sockets_that_are_always_ready_are_read_in_rotation_and_a_few_in_each_turn():
    queue, reads, by_turn = ReadQueue(), Counter[int](), []
    with contextlib.ExitStack() as stack:
        for _ in range(4 * READS_PER_TURN):
            ours, theirs = map(stack.enter_context, socket.socketpair())
            theirs.send(b".")
            queue.add_reader(ours.fileno(), partial(reads.update, [ours.fileno()]))
            stack.callback(queue.remove_reader, ours.fileno())
        while reads.total() < 12 * READS_PER_TURN:
            await asyncio.sleep(0)
            by_turn.append(reads.total() - sum(by_turn))
    assert max(by_turn) == READS_PER_TURN and set(reads.values()) == {3}


@pytest.mark.parametrize(("pong_s", "most_kept_s"), [(30.0, None), (3600.0, LONGEST_WAIT_S + 5)])
async def test_a_farm_keeps_a_slow_connection_while_the_other_relays_are_as_slow(
    monkeypatch, pong_s, most_kept_s
):
    monkeypatch.setattr(DialProgress, "has_reached", True)
    loop, inbox, opened, closed = asyncio.get_running_loop(), asyncio.Queue(), [], asyncio.Event()

    async def send(message):
        is_ping = isinstance(message, Ping)
        loop.call_later(pong_s * is_ping, inbox.put_nowait, Pong() if is_ping else Welcome(1, 5.0, ()))

    @contextlib.asynccontextmanager
    async def dial(address):
        if opened:
            await asyncio.Future()
        opened.append(address)
        try:
            yield Connection(send, inbox.get)
        finally:
            closed.set()

    farm = SimpleNamespace(hello=lambda: "hello", hear=lambda _: None, is_owed_a_message=lambda: True)
    running = asyncio.create_task(Session("abc", dial, farm, 5.0).run())
    await asyncio.sleep(most_kept_s or 600)
    assert closed.is_set() == bool(most_kept_s)
    running.cancel()


def test_a_farm_whose_every_reply_is_two_ticks_late_sends_under_three_datagrams_a_tick():
    chain, on_the_way = Chain(), []
    chain.run(0, 30)
    take_replies, chain.sent = chain.replies, []

    def late_replies() -> list[bytes]:
        on_the_way.append(take_replies())
        return on_the_way.pop(0) if len(on_the_way) > 24 else []

    chain.replies = late_replies
    chain.run(30, 630, signal_phase_s=None)
    assert len(chain.sent) < 3 * 60


async def dials_after_a_late_ping(
    better: list[str] | None, pong_s: float, is_way_slow: bool = False
) -> list[tuple[float, str]]:
    """When, and where, a farm dials in 18 s. Other relays take its dials, but are slow to shake hands."""
    loop, inbox, dialled = asyncio.get_running_loop(), asyncio.Queue(), []
    began_s = loop.time()

    async def send(message):
        is_ping = isinstance(message, Ping)
        loop.call_later(pong_s * is_ping, inbox.put_nowait, Pong() if is_ping else Welcome(1, 5.0, ()))

    @contextlib.asynccontextmanager
    async def dial(address):
        dialled.append((loop.time() - began_s, address))
        if len(dialled) > 1:
            await asyncio.Future()
        yield Connection(send, inbox.get)

    farm = SimpleNamespace(hello=lambda: "hello", hear=lambda _: None, is_owed_a_message=lambda: True)
    session = Session("abcde", dial, farm, 5.0)
    session.find_better, session.is_way_slow = lambda address: better, lambda: is_way_slow
    running = asyncio.create_task(session.run())
    await asyncio.sleep(18)
    running.cancel()
    return dialled[1:]


async def test_a_farm_dials_only_for_a_relay_that_datagrams_show_to_have_failed_and_then_once(monkeypatch):
    monkeypatch.setattr(DialProgress, "has_reached", True)
    assert not await dials_after_a_late_ping([], pong_s=8.0)
    assert not await dials_after_a_late_ping([], pong_s=3600.0, is_way_slow=True)
    ((at_s, address),) = await dials_after_a_late_ping(["a", "b"], pong_s=3600.0)
    assert at_s < 3 and address in "ab"
    assert 10 < (await dials_after_a_late_ping([], pong_s=3600.0))[0][0] < 14  # Its TCP alone may be cut.
    assert (await dials_after_a_late_ping(None, pong_s=3600.0))[0][0] < 3


async def test_a_farm_whose_handshake_was_slow_leaves_a_failed_relay_once_its_first_probe_shows_that():
    loop, inbox, greeted_s, probes = asyncio.get_running_loop(), asyncio.Queue(), [], Probes()

    async def send(message):
        if message == "hello":
            greeted_s.append(loop.time())
            inbox.put_nowait(Welcome(1, 5.0, ()))

    @contextlib.asynccontextmanager
    async def dial(address):
        await asyncio.sleep(0.1 if greeted_s else 24)
        yield Connection(send, inbox.get)

    def find_better(address):
        if probes.is_due(loop.time()):
            probes.asked(loop.time())
            loop.call_later(0.05, lambda: probes.answered(loop.time(), "another"))
        return probes.better_than(loop.time(), address)

    farm = SimpleNamespace(hello=lambda: "hello", hear=lambda _: None, is_owed_a_message=lambda: True)
    session = Session("abcde", dial, farm, 5.0)
    session.find_better, session.is_way_slow = find_better, lambda: probes.is_way_slow
    running = asyncio.create_task(session.run())
    await asyncio.sleep(200)
    running.cancel()
    assert greeted_s[1] - greeted_s[0] < 4


@pytest.mark.parametrize(
    ("trips_s", "after_s", "better"),
    [
        ({"b": 0.1, "c": 0.2}, 0.5, ["b", "c"]),
        ({"a": 0.3, "b": 0.1}, 9, []),
        ({"b": 0.6}, 2, []),
        ({"b": 0.9}, 9, []),
        ({}, 9, []),
    ],
    ids=["failed", "alive", "too soon", "a full link", "our own line"],
)
def test_a_relay_has_failed_only_if_others_answered_a_probe_long_ago_and_it_has_not(trips_s, after_s, better):
    (chain := Chain()).farm.machine.ask_for_lists(10.0)
    for path, data in chain.farm.machine.outbox():
        if path.address in trips_s:
            chain.farm.hear(
                10 + trips_s[path.address], chain.books[path.address].take_one(10.0, data, path, False)
            )
    assert sorted(chain.farm.machine.probes.better_than(10 + after_s, "a")) == better


async def dials_of_a_start(answers_until_s: float, dropped_after_s=3600.0, for_s=100.0) -> list[float]:
    """When a farm dials, while relays take its dials and shake no hands."""
    loop, dialled = asyncio.get_running_loop(), []
    began_s = loop.time()

    @contextlib.asynccontextmanager
    async def dial(address):
        dialled.append(loop.time() - began_s)
        await asyncio.sleep(dropped_after_s)
        raise ConnectionResetError
        yield

    session = Session("abcde", dial, None, 5.0)
    session._random.seed(0)
    session.probe = lambda address: lambda: loop.time() - began_s < answers_until_s
    running = asyncio.create_task(session.run())
    await asyncio.sleep(for_s)
    running.cancel()
    return dialled


async def test_a_farm_that_starts_keeps_one_dial_in_a_busy_relays_queue_and_leaves_a_hung_one(monkeypatch):
    monkeypatch.setattr(DialProgress, "has_reached", True)
    assert len(await dials_of_a_start(answers_until_s=3600)) == 1
    assert (await dials_of_a_start(answers_until_s=0))[1] < 2.5
    assert 30 < (await dials_of_a_start(answers_until_s=30))[1] < 52


async def test_a_farm_that_full_queues_drop_dials_ever_less_often(monkeypatch):
    monkeypatch.setattr(DialProgress, "has_reached", True)
    assert len(await dials_of_a_start(answers_until_s=3600, dropped_after_s=3)) <= 5
    assert len(await dials_of_a_start(answers_until_s=0, dropped_after_s=0)) > 15  # as after an outage


async def test_a_farm_backs_off_from_full_queues_at_relays_that_have_no_owner_and_answer_nothing(monkeypatch):
    monkeypatch.setattr(DialProgress, "has_reached", True)
    dialled_s = await dials_of_a_start(answers_until_s=0, dropped_after_s=3, for_s=1200)
    assert sum(at_s > 600 for at_s in dialled_s) < 10


@still_open("each farm dials every five seconds while no relay listens, however large its fleet")
async def test_a_farm_backs_off_from_replicas_that_have_refused_its_dials_for_ten_minutes():
    dialled_s = await dials_of_a_start(answers_until_s=0, dropped_after_s=0, for_s=1200)
    assert sum(at_s > 600 for at_s in dialled_s) < 30


async def test_a_farm_keeps_a_dial_at_each_replica_while_all_stand_still(monkeypatch):
    monkeypatch.setattr(DialProgress, "has_reached", True)
    dialled_s = await dials_of_a_start(answers_until_s=0, for_s=1200)
    assert sum(at_s > 600 for at_s in dialled_s) >= 20
