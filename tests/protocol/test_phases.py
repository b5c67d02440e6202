"""The round goes by its table of transitions."""

import pytest

from lowmere.core.protocol.owner.phases import Phase
from lowmere.core.protocol.records import Attempted, Decided, Opened, Proposed, Sealed, Summed, Verified
from tests.protocol.world import World


@pytest.mark.parametrize(
    ("stored", "phase", "after_takeover"),
    [
        (Opened, Phase.COLLECTING, Phase.COLLECTING),
        (Sealed, Phase.MERGING, Phase.MERGING),
        (Proposed, Phase.CHOOSING_KEEPERS, Phase.CHOOSING_KEEPERS),
        (Attempted, Phase.SUMMING, Phase.CHOOSING_KEEPERS),
        (Summed, Phase.VERIFYING, Phase.CHOOSING_KEEPERS),
        (Verified, Phase.UNMASKING, Phase.CHOOSING_KEEPERS),
        (Decided, Phase.IDLE, Phase.IDLE),
    ],
)
def test_the_phase_follows_from_what_is_stored(stored, phase, after_takeover):
    world = World()
    world.run(1, until=stored)
    assert world.owner.phase is phase
    world.take_over()
    assert world.owner.phase is after_takeover


def test_an_entry_that_the_phase_does_not_allow_changes_nothing():
    world = World()
    world.run(1, until=Opened)
    with pytest.raises(RuntimeError, match="Summed in phase COLLECTING; expected Accepted or UploadsClosed"):
        world.owner.stored(world.now, Summed(1, 1, ("farm",)))
    assert world.owner.phase is Phase.COLLECTING and not world.owner.logs[-1].summed
