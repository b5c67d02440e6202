"""A farm that sends a bad message is named in the next outcome, whichever owner decides that."""

from lowmere.core.protocol.messages import Rejected
from lowmere.core.protocol.records import Decided
from lowmere.replica.link.peer import ShareHolder
from lowmere.store.feeder_log import read_evidence
from lowmere.store.layout import FeederKeys
from tests.coordinator.pipes import Farm, settle
from tests.coordinator.test_monitor import FARMS, roster, scene  # noqa: F401
from tests.open_bugs import still_open
from tests.schedules import workload

# ruff: noqa: F811


def send_garbage(scene) -> None:
    card, relay = workload.card(FARMS[0]), ShareHolder("a", lambda *_: None)
    scene.owner.joined(farm := Farm(FARMS[0]), card, None, relay)
    scene.owner.received(farm, Rejected(0, "malformed"))
    scene.owner.left(farm)


async def named_by_the_next_owner(scene, round: int) -> list[str]:
    scene.tasks[-1].cancel()
    await scene.take_over()
    await scene.decide(round)
    return list((await read_evidence(scene.store, scene.owner.feeder_id, round))[0].named)


async def test_a_new_owner_names_it_once(scene):
    send_garbage(scene)
    await settle()
    assert [await named_by_the_next_owner(scene, round) for round in (2, 3)] == [[FARMS[0]], []]


async def test_a_message_that_comes_while_an_outcome_is_stored_is_named_by_the_next_owner(scene):
    async def before_storing(_, entry, is_stored) -> None:
        if isinstance(entry, Decided) and not is_stored:
            send_garbage(scene)

    scene.owner._driver._fault_hook = before_storing
    await scene.decide(2)
    await settle()
    assert [await named_by_the_next_owner(scene, round) for round in (3, 4)] == [[FARMS[0]], []]


@still_open("a farm's name is lost if its owner dies between rejecting its message and storing that")
async def test_a_farm_is_named_though_its_owner_dies_as_it_rejects_the_message(scene):
    send_garbage(scene)
    scene.store.put(FeederKeys(scene.owner.feeder_id).owner, b"another")
    assert await named_by_the_next_owner(scene, 2) == [FARMS[0]]
