import time

import pytest

from lowmere.lab.cluster.control_messages import Adoption
from lowmere.lab.cluster.runner import on_our_clock


@pytest.mark.parametrize("error_s", [-3600, 0, 3600])
def test_a_farms_wrong_wall_clock_is_taken_out_of_its_adoptions(error_s):
    held_s = time.time() - 7.5
    assert on_our_clock(Adoption(1, "", held_s + error_s)).held_s == pytest.approx(held_s, abs=1e-3)
