"""How long a new owner waits for farms that take turns to connect, when the last few trickle in."""

import pytest

from lowmere.core.protocol.owner.gathering import UPLOAD, Gathering
from lowmere.core.protocol.owner.outbox import Timer
from lowmere.core.protocol.owner.participants import Participants
from lowmere.core.protocol.owner.stragglers import LINGER_S
from lowmere.core.protocol.settings import Timings

FARMS = [f"farm-{number}" for number in range(200)]


def ends_s(back_s: list[float], paced_until_s: float | None, began_s: float = 0.0) -> float:
    """When a new owner's gathering ends, if farms come back at these times."""
    timings = Timings()
    participants = Participants(began_s, timings.grace_s, FARMS)
    gathering, coming = Gathering(began_s, participants, Timer()), list(zip(back_s, FARMS, strict=False))
    for now in (step / 10 for step in range(2000)):
        while coming and coming[0][0] <= now:
            participants.heard(now, site_id := coming.pop(0)[1])
            gathering.joined(now, site_id)
        if gathering.has_ended(now, timings, paced_until_s):
            return now
    raise AssertionError("it never ended")


@pytest.mark.parametrize("apart_s", [2, 4])
def test_the_last_few_of_paced_farms_do_not_hold_the_round_beyond_its_deadline(apart_s):
    back_s = [5 + 25 * number / 190 for number in range(190)] + [30 + apart_s * late for late in range(1, 10)]
    assert 30 < ends_s(back_s, paced_until_s=40) <= 40 < ends_s(back_s, paced_until_s=None)


def test_paced_farms_that_queue_to_connect_after_the_deadline_are_all_waited_for():
    back_s = [20 * number / 199 for number in range(199)]
    assert back_s[-1] < ends_s(back_s, paced_until_s=1) < back_s[-1] + 10


def test_the_time_before_the_deadline_does_not_lengthen_the_wait_for_a_farm_that_never_comes():
    back_s = [31.0] * 120 + [39.0] * 79  # Those of a lost relay find that out just before the deadline.
    assert ends_s(back_s, 40, began_s=30) == pytest.approx(39 + UPLOAD * Timings().grace_s, abs=0.11)


@pytest.mark.parametrize(("back_s", "closes_s"), [(1.0, 3.0), (2.5, 2.5 + LINGER_S)])
def test_only_a_farm_whose_update_is_not_stored_keeps_the_uploads_open(back_s, closes_s):
    participants = Participants(0.0, Timings().grace_s, FARMS)
    gathering = Gathering(0.0, participants, Timer(), FARMS, FARMS[1:])
    gathering.joined(back_s, FARMS[0])
    for site_id in FARMS:
        gathering.joined(3.0, site_id)
    assert gathering.has_ended(3.0, Timings()) and gathering.uploads_close_s == closes_s
