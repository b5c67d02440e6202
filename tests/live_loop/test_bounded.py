"""The verdict on a flow that is known only between two bounds."""

import math

import pytest

from lowmere.core.grid.bounded import Bounded, verdict_of


@pytest.mark.parametrize(
    ("flow", "expected"),
    [
        (Bounded(80.0, 100.0), "under"),
        (Bounded(100.0, 120.0), "may_be_over"),
        (Bounded(100.1, 120.0), "over"),
        (Bounded(math.nan, math.nan), "may_be_over"),
        (Bounded(90.0, 90.0).widened(0.0, 11.0), "may_be_over"),
        (Bounded(-130.0, -110.0).mirrored(), "over"),
        (None, "not_measured"),
    ],
)
def test_under_goes_by_the_most_and_over_by_the_least(flow, expected):
    assert verdict_of(flow, 100.0) == expected
