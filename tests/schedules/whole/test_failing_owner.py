"""An error in any call into an owner discards that owner, and costs its worker and its farms nothing."""

import asyncio
import logging

import pytest

from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.owner.live_sum import LiveSum
from tests.schedules.whole.scenario import REPLICAS, Fault
from tests.schedules.whole.test_datagrams import unsignalled
from tests.schedules.whole.visits import run, until
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow


class Planted(Exception):
    pass


@pytest.mark.parametrize(
    ("kind", "owned", "method"),
    [
        ("no meter", FeederLoop, "decisions"),  # in a relay's datagrams
        ("two meters", FeederLoop, "read"),  # in a meter's session
        ("no meter", LiveSum, "from_relay"),
        ("no meter", Owner, "relay_lost"),
        ("no meter", FeederLoop, "doubt_clock"),  # in the worker's heartbeat
        ("no meter", FeederLoop, "handover"),  # in the record of the draw
    ],
)
def test_an_owner_that_raises_is_loaded_again(kind, owned, method, monkeypatch):
    sound, spoilt, logged = getattr(owned, method), [], []

    def fail_in_the_first_owner(instance, *arguments):
        if not spoilt or spoilt[0] is instance:
            spoilt.append(instance)
            raise Planted
        return sound(instance, *arguments)

    def note_error(line: logging.LogRecord) -> bool:
        """The run would otherwise end at the first that is logged."""
        logged.extend([line] * bool(line.exc_info))
        return not line.exc_info

    async def visit(world: World) -> None:
        def fences() -> set[int]:
            return {each.round_client.machine.editions.edition.fence for each in world.farms.values()}

        (first,) = fences()
        logging.getLogger("lowmere").handlers[0].addFilter(note_error)
        monkeypatch.setattr(owned, method, fail_in_the_first_owner)
        await world.faults.play(Fault(0, "kill", min({*REPLICAS} - {world.owner}), "relay", 1))
        await until(lambda: min(fences()) > first, 30)
        await asyncio.sleep(30)
        assert logged and not unsignalled(world)
        assert not any(world.machines[each].processes["worker"].task.done() for each in REPLICAS)

    run(visit, kind=kind, round_s=3600, beat_s=0.5)
