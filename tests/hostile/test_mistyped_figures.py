"""A figure that an operator mistypes changes nothing."""

import asyncio
import math

import pytest

from lowmere.errors import UserError
from lowmere.operator import connection
from tests.hostile import test_late_requests

scene = test_late_requests.scene


async def test_a_lower_cap_in_watts_must_be_insisted_on(scene):
    status, answer = await scene.ask("POST feeders/feeder/nominal-cap", {"cap_kw": 400_000})
    assert status == 400 and "Is it in W" in answer["error"]
    await scene.must("POST feeders/feeder/nominal-cap?insist=true", {"cap_kw": 400_000})


@pytest.mark.parametrize("kw", [math.nan, math.inf])
async def test_a_figure_that_is_not_finite_does_not_lift_the_export_cap(scene, kw):
    await scene.must("POST feeders/feeder/export-cap", {"export_cap_kw": 300})
    request = "POST", "/api/v1/feeders/feeder/export-cap", {"export_cap_kw": kw}
    with pytest.raises(UserError, match="expected a finite number"):
        await asyncio.to_thread(connection.ask, scene.operator, *request, into=dict)
