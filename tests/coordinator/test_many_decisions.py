"""While very many rounds end at once, a look at the cluster's health does not wait to read them all."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from lowmere.replica.monitoring.each_feeder import AT_ONCE
from lowmere.replica.monitoring.last_decisions import LastDecisions
from lowmere.store.client import StoreUnavailable

MANY = [f"f{number}" for number in range(3 * AT_ONCE)]


class Slow(LastDecisions):
    """Each read takes a second, and finds the round in `stored`."""

    def __init__(self):
        super().__init__(b"")
        self.stored, self.unsigned, self.failing = dict.fromkeys(MANY, 1), set(), set()

    async def read(self, client, feeder_id, patient_until_s, roster_revision=0):
        await asyncio.sleep(1)
        if feeder_id in self.failing:
            raise StoreUnavailable
        last = SimpleNamespace(round=self.stored[feeder_id], is_signed=feeder_id not in self.unsigned)
        self._decisions[feeder_id] = SimpleNamespace(last=last, roster_revision=0)
        return self._decisions[feeder_id]

    async def look(self):
        found = await self.of_all(None, {each: (round, 0) for each, round in self.stored.items()}, -math.inf)
        return {each: decision.last.round for each, decision in found.items()}


async def test_a_first_look_and_one_after_a_few_rounds_are_exact_and_one_after_many_soon_is():
    decisions = Slow()
    assert await decisions.look() == decisions.stored
    decisions.stored |= dict.fromkeys(MANY[:AT_ONCE], 2)
    before = await decisions.look()
    assert before == decisions.stored
    decisions.stored, began_s = dict.fromkeys(MANY, 3), asyncio.get_running_loop().time()
    assert await decisions.look() == before and asyncio.get_running_loop().time() < began_s + 1
    await asyncio.sleep(60)
    assert await decisions.look() == decisions.stored


async def test_an_unsigned_round_is_never_shown_from_memory_and_a_failure_in_the_background_is_not_hidden():
    (decisions := Slow()).unsigned = {"f1"}
    await decisions.look()
    decisions.stored, decisions.failing = dict.fromkeys(MANY, 2), {"f2"}
    found = await decisions.look()
    assert (found["f1"], found[MANY[-1]]) == (2, 1)
    await asyncio.sleep(60)
    with pytest.raises(StoreUnavailable):
        await decisions.look()
