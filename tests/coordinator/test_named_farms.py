"""A farm that sends a bad message is named in the next outcome, whichever owner decides that."""

from lowmere.core.protocol.messages import Rejected
from lowmere.replica.link.peer import ShareHolder
from lowmere.store.feeder_log import read_evidence
from tests.coordinator.pipes import Farm, settle
from tests.coordinator.test_monitor import FARMS, roster, scene  # noqa: F401
from tests.schedules import workload


async def test_a_new_owner_names_it_once(scene):  # noqa: F811
    async def named_after_a_takeover(round: int) -> list[str]:
        scene.tasks[-1].cancel()
        await scene.take_over()
        await scene.decide(round)
        return list((await read_evidence(scene.store, scene.owner.feeder_id, round))[0].named)

    scene.owner.joined(
        farm := Farm(FARMS[0]), workload.card(FARMS[0]), None, ShareHolder("a", lambda *_: None)
    )
    scene.owner.received(farm, Rejected(0, "malformed"))
    scene.owner.left(farm)
    await settle()
    assert [await named_after_a_takeover(round) for round in (2, 3)] == [[FARMS[0]], []]
