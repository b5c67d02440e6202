"""What a farm prepares while updates are collected is used, and is never stale."""

from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.farm.prepared import Prepared
from lowmere.core.protocol.messages import Absence, Check, MaskedShare, NewRoundInputs, SiteConfig
from lowmere.core.protocol.records import Opened
from tests.protocol.world import FIRST, SETTINGS, World, of_type

ONE, NOW = "farm-03", FIRST + 4


def in_the_upload_window() -> World:
    world = World()
    world.play(1)
    world.run(2, until=Opened)
    world.deliver()
    return world


def test_the_check_finds_the_load_and_its_gaps_already_worked_out():
    world = in_the_upload_window()
    with (
        patch.object(local, "own_load", side_effect=AssertionError),
        patch.object(local, "farms_gaps", side_effect=AssertionError),
    ):
        assert len(world.play().checked) == 12


def revise(world, **changes):
    world.tell(ONE, NewRoundInputs(replace(world.owner.outlook, **changes), 2))


def relist(world):
    site = world.sites[ONE]
    world.tell(ONE, SiteConfig(replace(site, battery=replace(site.battery, kw=5.0)), 2, 1))


CHANGES = {
    "a reading": lambda world: world.farms[ONE].battery.history.observe(NOW - 1, 45.0, 0.0),
    "an import": lambda world: world.farms[ONE].battery.history.record(
        NOW - 3 * DAY, np.linspace(40, 50, DAY), np.zeros(DAY)
    ),
    "a listing": relist,
    "prices": lambda world: revise(world, import_price=pack(unpack(world.owner.outlook.import_price)[::-1])),
    "an absence": lambda world: world.tell(ONE, Absence(SETTINGS.start_of(2) - 7200, SETTINGS.start_of(2))),
}


def share_after(change, is_prepared=True) -> MaskedShare:
    world = in_the_upload_window()
    change(world)
    if not is_prepared:
        world.farms[ONE].battery.planning.prepared = Prepared()
    world.play()
    assert of_type(world.heard[ONE], Check)[-1].round == 2
    return of_type(world.said[ONE], MaskedShare)[-1]


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_a_change_before_the_check_gives_the_share_of_a_farm_that_prepared_nothing(change):
    assert share_after(change) == share_after(change, is_prepared=False) != share_after(lambda world: None)


def test_a_result_is_kept_only_for_arguments_of_the_same_values_and_shapes():
    prepared, calls, values = Prepared(), [], np.zeros(4)
    record = lambda *arguments: calls.append(arguments) or len(calls)  # noqa: E731
    assert [prepared(record, values, 1.0), prepared(record, values.copy(), 1.0)] == [1, 1]
    values[2] = 5.0
    assert [prepared(record, values, 1.0), prepared(record, values.reshape(2, 2), 1.0)] == [2, 3]
    with pytest.raises(TypeError, match="can't tell"):
        prepared(record, object())
