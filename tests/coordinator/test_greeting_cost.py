"""What a farm's greeting costs a new owner must not grow with the other farms' past."""

import sys

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.live_sum.absences import MOST_KEPT, Absences
from lowmere.core.protocol.messages import Absence
from lowmere.replica.owner.absence_notices import AbsenceNotices

FARMS = [f"farm-{number}" for number in range(500)]


def steps_of_greetings(others: int) -> int:
    """How many lines of Python a new owner runs for the absences of FARMS, among so many of other farms."""
    past = [(site_id, 100.0, 200.0) for site_id in [*(f"other-{number}" for number in range(others)), *FARMS]]
    past += [(site_id, 300.0, 400.0) for site_id in FARMS]
    notices, steps = AbsenceNotices({}), []
    stored = Absences(ended=dict.fromkeys(FARMS, Absence(100.0, 200.0)), past=past)
    notices.record, tracer = decode(encode(stored), Absences), sys.gettrace()

    def count(*_):
        steps.append(None)
        return count

    sys.settrace(count)
    try:
        for site_id in FARMS:
            notices.tell_earlier(site_id)
            notices.tell_before_open(500.0, 1, [site_id])
            notices.record.ended[site_id] = Absence(100.0, 400.0)
            notices.answered(site_id, 1)
    finally:
        sys.settrace(tracer)
    assert notices.record.ended == dict.fromkeys(FARMS, Absence(300.0, 400.0))
    return len(steps)


def test_greetings_go_through_other_farms_absences_once_and_not_once_each():
    others = MOST_KEPT - 2 * len(FARMS)
    assert steps_of_greetings(others) - steps_of_greetings(0) < 5 * others
