"""What public figures say about a group of farms."""

import numpy as np
import pytest

from lowmere.grid.site import DAY
from lowmere.limits.fleet_bounds import Group
from lowmere.limits.scales import DAY_PARTS


@pytest.mark.parametrize(
    ("kwh", "kw", "unabsorbed_kw"),
    [(0, 0, 10), (20, 20, 6), (100, 50, 0), (100, 5, 10)],
    ids=["no battery", "small battery", "large battery", "already at full power"],
)
def test_a_rise_in_load_gets_past_a_ceiling_that_cannot_absorb_it(kwh, kw, unabsorbed_kw):
    # The second farm has room to spare, which is no help to the first.
    group = Group(np.array([kwh, 500.0]), np.array([kw, 500.0]), np.ones(2), np.full((2, DAY_PARTS), 20.0))
    assert group.unabsorbed_kw(np.full(DAY, 0.5), np.full((3, DAY), 0.2)) == pytest.approx(unabsorbed_kw)
