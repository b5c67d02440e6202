"""A farm's limits are sized by its history, so they hold only for the history that the check has seen."""

import pytest

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.messages import SUM_FORMAT, Check
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.summing import outlook_digest
from tests.farm.rig import NOW, USUAL_KW, Rig
from tests.farm.test_doubts import KEEPERS

WEEK = {each: (USUAL_KW + each % 3 / 100, 0.0) for each in range(NOW - 7 * DAY, NOW)}


@pytest.fixture
async def rig(tmp_path):
    """A farm that was checked with no history."""
    made = Rig(tmp_path)
    made.logbook.path.unlink()
    await made.boot()
    assert await charges_after(made, 1)
    return made


def answer(rig: Rig, round: int, attempt: int = 1):
    rig.open(round)
    client = rig.program.round_client
    about = outlook_digest(client.machine.limits.outlook)
    return client.hear(
        Check(round, attempt, round - 1, (STARTING_POLICY,), KEEPERS, 200.0, about, SUM_FORMAT)
    )


def draw(rig: Rig, round: int, attempt: int = 1):
    given = answer(rig, round, attempt)
    assert given
    return given


async def charges(rig: Rig) -> bool:
    await rig.program.loop.recall()
    await rig.run(9)
    return rig.battery_kw > 0


async def charges_after(rig: Rig, round: int, attempt: int = 1) -> bool:
    draw(rig, round, attempt)
    rig.hear_outcome(round)
    return await charges(rig)


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_farm_that_imports_charges_nothing_until_an_outcome_that_knew_of_it(rig, restarts):
    rig.logbook.add_history(WEEK, False)
    if restarts:
        await rig.boot()
        rig.publish(1)
    assert not await charges(rig)
    draw(rig, 2)
    assert not await charges(rig)
    rig.hear_outcome(2)
    assert await charges(rig)


async def test_any_attempt_may_have_decided_the_round_in_which_it_imports(rig):
    draw(rig, 2)
    rig.logbook.add_history(WEEK, False)
    assert not await charges(rig)
    assert not await charges_after(rig, 2, attempt=2)


async def test_a_restart_or_the_same_file_again_costs_nothing(rig):
    rig.logbook.add_history(WEEK, False)
    await rig.boot()
    assert await charges_after(rig, 2)
    rig.logbook.add_history(WEEK, True)
    await rig.boot()
    rig.publish(2)
    assert await charges(rig)


async def test_nor_does_a_farm_that_is_asked_for_no_draw_wait_for_ever(rig):
    rig.logbook.add_history(WEEK, False)
    rig.publish(2)
    assert await charges(rig)


@pytest.mark.parametrize("has_imported", [False, True])
async def test_a_restart_in_a_check_brings_the_same_draw_or_none(rig, has_imported):
    await rig.boot()  # So it holds no reading that a restart would lose.
    first = draw(rig, 2)
    if has_imported:
        rig.logbook.add_history(WEEK, False)
    await rig.boot()
    assert answer(rig, 2) == (None if has_imported else first)
    assert answer(rig, 2, attempt=2)
