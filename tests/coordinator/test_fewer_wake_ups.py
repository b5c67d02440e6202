"""Work that is shared between farms or feeders: a relay's pauses, and a worker's reads of its fences."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.relay.messages import Asking
from lowmere.replica.link.batches import Link, Wire
from lowmere.replica.link.coalescing import HURRIED_PAUSE_S, HURRY_S, LONGEST_PAUSE_S, PACE_S, Coalescer
from lowmere.replica.link.messages import Admit, ForRelay, Forward, LinkMessage
from lowmere.replica.owner.fence_reader import FenceReader
from lowmere.replica.worker.tick_batcher import MOST_HELD, TickBatcher
from lowmere.runtime.timers import SharedTimer, sleep_to_multiple
from lowmere.store.feeder_log import Fenced
from lowmere.store.layout import FeederKeys
from tests.coordinator.pipes import settle
from tests.coordinator.test_signal_sender import Scene
from tests.coordinator.test_stored_versions import in_virtual_time


@pytest.mark.parametrize(
    ("peers", "has_queue", "expected_s"),
    [(10**5, False, [LONGEST_PAUSE_S]), (10**5, True, []), (50, False, [])],
)
async def test_only_a_relay_with_many_farms_pauses_and_only_with_nothing_to_do(
    monkeypatch, peers, has_queue, expected_s
):
    pauses_s = []
    monkeypatch.setattr("lowmere.replica.link.coalescing.time", SimpleNamespace(sleep=pauses_s.append))
    coalescer = Coalescer(lambda: peers, lambda: has_queue)
    running = asyncio.create_task(coalescer.run())
    for _ in range(50):
        coalescer.note_message()
        await asyncio.sleep(0)
    assert not pauses_s
    await settle()
    running.cancel()
    assert pauses_s == expected_s


async def test_a_relay_pauses_only_briefly_after_a_step_of_a_check(monkeypatch):
    pauses_s = []
    monkeypatch.setattr("lowmere.replica.link.coalescing.time", SimpleNamespace(sleep=pauses_s.append))
    running = asyncio.create_task((coalescer := Coalescer(lambda: 10**5)).run())
    coalescer.hurry()
    for _ in range(2):
        coalescer.note_message()
        await asyncio.sleep(1.1 * HURRY_S)
    running.cancel()
    assert pauses_s == [HURRIED_PAUSE_S, LONGEST_PAUSE_S]


@in_virtual_time
async def test_owners_share_a_read_and_only_one_that_lost_its_feeder_is_fenced():
    reader = FenceReader(store := Scene())
    fences = {name: store.put(FeederKeys(name).owner, b"") for name in "abc"}
    store.put(FeederKeys("b").owner, b"")
    asks = (reader.confirm(name, fence, 1.0) for name, fence in fences.items())
    answers = await asyncio.gather(*asks, return_exceptions=True)
    assert [answer and type(answer) for answer in answers] == [None, Fenced, None] and store.reads == 1


@in_virtual_time
async def test_a_fence_is_never_confirmed_by_a_read_that_began_before_the_question():
    reader = FenceReader(store := Scene())
    fence, store.answer_s = store.put(FeederKeys("a").owner, b""), 0.5
    earlier = asyncio.create_task(reader.confirm("a", fence, 1.0))
    await asyncio.sleep(0.1)
    store.put(FeederKeys("a").owner, b"")
    with pytest.raises(Fenced):
        await reader.confirm("a", fence, 1.0)
    await earlier


@in_virtual_time
async def test_a_paced_link_sends_ticks_messages_together_and_holds_back_no_other():
    batches = []

    async def send(data: bytes) -> None:
        batches.append(len(decode(data, list[LinkMessage])))

    link = Link(Wire(send, asyncio.Event().wait), beat_s=60)
    batcher = TickBatcher(link.send_paced)
    batcher.pace_s, link.on_paced = PACE_S, batcher.wake
    running = asyncio.gather(link.run(print), batcher.run())
    await sleep_to_multiple(PACE_S)
    batches.clear()
    for feeder_id in "abc":
        link.send(ForRelay(feeder_id, 1, Asking(7)))
        await asyncio.sleep(PACE_S / 4)
    assert not batches
    await asyncio.sleep(PACE_S / 2)
    link.send(Forward(1, b"ping"), can_wait=True)
    await asyncio.sleep(2 * PACE_S)
    assert batches == [3]
    link.send(Admit(1))
    await asyncio.sleep(0.001)
    assert batches == [3, 2]
    running.cancel()


class HoldingOwner:
    """Notes which relays' datagrams it takes in each call."""

    def __init__(self) -> None:
        self.guard, self.calls, self._held = contextlib.nullcontext(), [], []
        self.datagrams = SimpleNamespace(hold=lambda relay, arrivals: self._held.append(relay))

    def take_datagrams(self) -> None:
        self.calls.append("".join(self._held))
        self._held.clear()


@in_virtual_time
async def test_a_paced_worker_takes_each_feeders_datagrams_in_one_call_and_then_sends_once():
    north, south, sends = HoldingOwner(), HoldingOwner(), []
    batcher = TickBatcher(lambda: sends.append((list(north.calls), list(south.calls))))
    batcher.pace_s, running = PACE_S, asyncio.create_task(batcher.run())
    await sleep_to_multiple(PACE_S)
    for relay in "abc":
        batcher.add(north, relay, [None])
        batcher.add(south, relay, [None])
        await asyncio.sleep(PACE_S / 4)
    assert not north.calls
    await asyncio.sleep(10 * PACE_S)
    assert sends == [(["abc"], ["abc"])]
    running.cancel()


@pytest.mark.parametrize(("pace_s", "count"), [(0.0, 1), (PACE_S, MOST_HELD + 1)])
async def test_a_small_worker_holds_no_datagram_and_nor_does_one_that_holds_too_many(pace_s, count):
    owner, batcher = HoldingOwner(), TickBatcher(print)
    batcher.pace_s = pace_s
    batcher.add(owner, "a", [None] * count)
    assert owner.calls == ["a"]


@in_virtual_time
async def test_a_shared_timer_goes_on_for_others_when_a_call_fails_and_leaves_no_task_behind():
    timer, calls, tasks = SharedTimer(1.0), [], asyncio.all_tasks()
    sound = asyncio.create_task(timer.repeat(lambda: calls.append(None)))
    with pytest.raises(ZeroDivisionError):
        await timer.repeat(lambda: 1 / 0)
    await asyncio.sleep(2.5)
    sound.cancel()
    await settle()
    assert len(calls) == 3 and asyncio.all_tasks() == tasks


@pytest.mark.parametrize(("is_local", "beats"), [(False, 41), (True, 11)])
@in_virtual_time
async def test_a_link_within_a_replica_beats_less_often_and_a_sound_one_is_never_looked_at(is_local, beats):
    sent, looks = [], []

    async def send(data: bytes) -> None:
        sent.append(data)

    async def receive() -> bytes:
        await asyncio.sleep(0.9)
        return encode([])

    link = Link(Wire(send, receive, lambda: looks.append(None)), beat_s=1.0)
    await sleep_to_multiple(1.0)
    link.is_local, running = is_local, asyncio.create_task(link.run(print))
    await asyncio.sleep(40.5)
    running.cancel()
    assert len(sent) == beats and not looks
