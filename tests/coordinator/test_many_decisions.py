"""With many feeders, a look at the cluster's health shows every ended round, and has few left to read."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from lowmere.replica.monitoring.each_feeder import AT_ONCE
from lowmere.replica.monitoring.last_decisions import LastDecisions
from lowmere.store import layout
from lowmere.store.client import StoreUnavailable
from tests.coordinator.test_monitor import Store

MANY = [f"f{number}" for number in range(3 * AT_ONCE)]


class Slow(LastDecisions):
    """Each read takes a second, and finds the round that was last decided."""

    def __init__(self):
        super().__init__(b"")
        self.store, self.rounds, self.failing, self.reads = Store(), dict.fromkeys(MANY, (0, 0)), set(), 0

    def decide(self, feeder_ids, round):
        for each in feeder_ids:
            self.store.put(layout.FeederKeys(each).head, b"")
            self.rounds[each] = round, 0

    async def read(self, client, feeder_id, patient_until_s, roster_revision=0):
        self.reads += 1
        await asyncio.sleep(1)
        if feeder_id in self.failing:
            raise StoreUnavailable
        last = SimpleNamespace(round=self.rounds[feeder_id][0], is_signed=True)
        self._decisions[feeder_id] = SimpleNamespace(last=last, roster_revision=0)
        return self._decisions[feeder_id]

    async def look(self):
        found = await self.of_all(self.store, self.rounds, -math.inf)
        return {each: (decision.last.round if decision else 0, 0) for each, decision in found.items()}


async def test_feeders_that_have_decided_nothing_are_not_read_one_by_one():
    (decisions := Slow()).decide(MANY[:3], 1)
    assert await decisions.look() == decisions.rounds and decisions.reads == 3


@pytest.mark.parametrize("ahead_s", [0, 5, 60])
async def test_a_look_shows_every_ended_round_however_far_the_background_has_read(ahead_s):
    (decisions := Slow()).decide(MANY, 1)
    await decisions.look()
    decisions.decide(MANY, 2)
    ahead = asyncio.create_task(decisions.read_ahead(decisions.store, decisions.rounds))
    await asyncio.sleep(ahead_s)
    reads = decisions.reads
    assert await decisions.look() == decisions.rounds
    assert (decisions.reads == reads) == (ahead_s == 60)
    ahead.cancel()


async def test_a_failure_in_the_background_is_not_hidden():
    (decisions := Slow()).decide(MANY, 1)
    decisions.failing = {"f2"}
    await decisions.read_ahead(decisions.store, decisions.rounds)
    with pytest.raises(StoreUnavailable):
        await decisions.look()
