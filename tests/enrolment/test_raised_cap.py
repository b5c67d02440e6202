"""What a higher cap of the feeder leaves of a branch's room."""

from lowmere.store.credentials import Enrolment, put_enrolments
from tests.deployment.coop import SITES
from tests.hostile import test_late_requests

scene = test_late_requests.scene


async def test_a_share_that_is_held_as_a_part_of_a_raised_cap_takes_no_more_of_a_branch(scene):
    branch = {"branch_id": "mill", "cap_kw": 450, "site_ids": [site.site_id for site in SITES]}
    await scene.must("POST feeders/feeder/branches", branch)
    await scene.store.txn((), [put_enrolments("feeder", {"farm-0": Enrolment(key=bytes(range(32)))})])
    await scene.must("POST feeders/feeder/caps", {"cap_kw": 500})
    await scene.must("POST feeders/feeder/nominal-cap", {"cap_kw": 1200})
    assert (await scene.must("GET farms?site_id=farm-0"))[0]["held_kw"] == 100
    await scene.must("POST feeders/feeder/export-cap", {"export_cap_kw": 300})
    assert (await scene.ask("POST feeders/feeder/branches", branch | {"cap_kw": 440}))[0] == 409
