"""A move that is never heard of, and what the farmer is not told."""

from lowmere.farm.reason import reason
from tests.farm.rig import Rig
from tests.farm.test_reason import in_fallback
from tests.open_bugs import still_open


@still_open("the limit on the farm's mean draw does not carry its cause")
def test_a_discharge_for_a_limit_names_that_limit():
    assert "the limit that now applies" not in reason(in_fallback())


@still_open("a farm that is cut off sees the same whether it has been moved or not")
async def test_a_farm_that_was_moved_while_cut_off_takes_no_allowance_from_its_old_feeder(tmp_path):
    await (rig := Rig(tmp_path)).boot()
    rig.publish()
    rig.time_s += 3600  # It is rewired and listed on a full feeder, and no replica reaches it.
    await rig.run(30)
    assert rig.battery_kw <= 0
