"""An old owner and its successor never both grant (SIG-2), or both ask the keepers about one tick (P5)."""

import asyncio
from collections import defaultdict

import pytest

from lowmere.core.protocol.live_sum.messages import EntryPiece, TickReport
from lowmere.core.protocol.signal_messages import Signal
from lowmere.replica.owner.fence_reader import LEASE_S
from tests.schedules.history import FarmHeard, FarmSaid, OwnerSaid, TookOver
from tests.schedules.whole.scenario import Fault
from tests.schedules.whole.test_datagrams import unsignalled, until_all_have_every_key
from tests.schedules.whole.visits import run, until
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow


def assert_one_owner_at_a_time(world: World) -> None:
    takeovers = [(at_s, event.fence) for at_s, event in world.history if isinstance(event, TookOver)]
    first_said_s, entries = dict[Signal, float](), defaultdict(set)
    for at_s, event in world.history:
        if isinstance(event, OwnerSaid) and isinstance(event.message, Signal):
            first_said_s.setdefault(event.message, at_s)
        if isinstance(event, FarmHeard) and isinstance(piece := event.message, EntryPiece):
            entries[piece.tick].add(piece)
    for signal, said_s in first_said_s.items():
        assert all(said_s < took_s + LEASE_S for took_s, fence in takeovers if fence > signal.fence)
    assert max(map(len, entries.values())) == 1


@pytest.mark.parametrize("kind", ["no meter", "two meters"])
def test_an_owner_that_is_paused_as_it_takes_over_wakes_beside_the_first_and_the_third(kind):
    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        for loading_s in 0.0, 0.7:
            first = world.owner
            paused = asyncio.create_task(world.faults.play(Fault(0, "pause", first, "worker", 22)))
            await until(lambda first=first: world.owner != first)
            second = world.owner
            await world.faults.play(Fault(loading_s, "pause", second, "worker", 12))
            await paused
            await until(lambda: not unsignalled(world))
            assert world.owner != second
        assert_one_owner_at_a_time(world)

    run(visit, kind=kind, round_s=3600, beat_s=0.5)


def test_an_owner_that_is_cut_off_between_a_ticks_reports_and_its_entry_asks_no_keeper():
    async def visit(world: World) -> None:
        def has_reported() -> bool:
            said = (event for _, event in world.history[since:] if isinstance(event, FarmSaid))
            return any(isinstance(each.message, TickReport) for each in said)

        await until_all_have_every_key(world)
        owner, since = world.machines[world.owner], len(world.history)
        await until(has_reported)
        await asyncio.sleep(5)
        # A tick waits a second for a farm that has just fallen silent.
        pause = asyncio.create_task(world.faults.play(Fault(0, "pause", "farm-00", "", 20)))
        since = len(world.history)
        await until(has_reported)
        await asyncio.sleep(0.3)
        cut_s = world.loop.time()
        await world.faults.play(Fault(0, "partition", owner.name, "replicas", 15))
        await pause
        (fence,) = {
            e.fence for at_s, e in world.history if isinstance(e, OwnerSaid) and cut_s - 20 < at_s < cut_s
        }
        said = (e for at_s, e in world.history if at_s > cut_s and isinstance(e, OwnerSaid))
        asked_by = {each.fence for each in said if isinstance(each.message, EntryPiece)}
        assert asked_by and fence not in asked_by
        assert_one_owner_at_a_time(world)

    run(visit, round_s=3600, beat_s=0.5)
