"""Which gaps in two meters' readings hold charging back."""

import pytest

from lowmere.core.live.recall import Recall


@pytest.mark.parametrize(
    ("covered_s", "is_held"),
    [
        pytest.param({}, True, id="meters that post can't say what they saw"),
        pytest.param({"main": 0.0}, True, id="one restarted, and the other posts"),
        pytest.param({"main": 290.0}, False, id="one saw it all"),
        pytest.param({"main": 0.0, "second": 0.0}, False, id="both restarted, so nothing saw it"),
    ],
)
def test_a_gap_holds_charging_back_only_while_a_meter_may_have_seen_more(covered_s, is_held):
    recall = Recall()
    for now_s in [*range(200), 290]:
        recall.note_reading(now_s)
    for meter_id, seconds in covered_s.items():
        assert recall.ask(290, meter_id) == 290
        recall.answer(meter_id, seconds, 800.0 * bool(seconds))
    assert (recall.unmeasured_s(290) > 60) == is_held
    assert bool(recall.intervals(900.0, 1)) == any(covered_s.values())
