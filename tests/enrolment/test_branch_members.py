"""No farm leaves a branch's cap unless the operator says so, and what is said of branches is true."""

import pytest

from lowmere.cli.remote import complain
from lowmere.operator.invitations import _least_noise_kw
from tests.deployment.coop import SITES
from tests.hostile import test_late_requests

scene = test_late_requests.scene
BRANCHES = "POST feeders/feeder/branches"
FIGURES = {"share_kw": 0, "battery_kwh": 100, "battery_kw": 50, "efficiency": 0.95, "wear_per_kwh": 0.01}


@pytest.fixture
async def farms(scene):
    """Eight more farms than the feeder had, all on the branch `spur`."""
    added = [f"new-{number}" for number in range(8)]
    for site_id in added:
        await scene.must(
            "POST farms", {"site_id": site_id, "feeder_id": "feeder", "import_kw": 100, **FIGURES}
        )
    farms = added + [site.site_id for site in SITES]
    await scene.must(BRANCHES, {"branch_id": "spur", "cap_kw": 500, "site_ids": farms})
    return farms


async def sizes(scene):
    listed = await scene.must("GET feeders/feeder/constraints")
    return {branch["branch_id"]: branch["sites"] for branch in listed["branches"]}


async def test_a_branch_of_anothers_farms_with_no_parent_is_refused_even_if_insisted_on(scene, farms):
    inner = {"branch_id": "tx", "cap_kw": 300, "site_ids": farms[:8]}
    status, answer = await scene.ask(f"{BRANCHES}?insist=true", inner)
    assert status == 409 and "8 of these sites are on another branch" in str(answer)
    assert await sizes(scene) == {"spur": 17}


async def test_farms_that_are_moved_or_left_out_are_counted_in_the_answer_and_the_record(scene, farms):
    done = await scene.must(BRANCHES, {"branch_id": "tx", "cap_kw": 300, "site_ids": farms[:8], "move": True})
    assert "8 site(s) left branch spur" in done["message"]
    assert "8 site(s) left branch spur" in str(await scene.must("GET changes"))
    assert await sizes(scene) == {"spur": 9, "tx": 8}
    await scene.must("DELETE feeders/feeder/branches/tx")
    await scene.must(BRANCHES, {"branch_id": "spur", "cap_kw": 500, "site_ids": farms})
    done = await scene.must(BRANCHES, {"branch_id": "spur", "cap_kw": 500, "site_ids": farms[8:]})
    assert "8 site(s) left branch spur" in done["message"]


async def test_a_branch_inside_another_takes_no_farm_from_under_it_and_leaves_it_its_farms(scene, farms):
    inner = {"branch_id": "tx", "cap_kw": 300}
    done = await scene.must(
        BRANCHES, inner | {"site_ids": farms[:3], "parent_id": "spur", "export_cap_kw": 50}
    )
    assert "inside branch spur" in done["message"] and "no sum of its own" in done["message"]
    await scene.must(BRANCHES, {"branch_id": "spur", "cap_kw": 500, "site_ids": farms})
    await scene.must(BRANCHES, inner | {"site_ids": farms[:2]})
    listed = (await scene.must("GET feeders/feeder/constraints"))["branches"]
    figures = [
        (each["sites"], each["parent_id"], each["export_cap_kw"], each["is_summed"]) for each in listed
    ]
    assert figures == [(17, "", None, True), (2, "spur", 50, False)]
    await scene.must(BRANCHES, {"branch_id": "pole", "cap_kw": 90, "site_ids": farms[:1], "parent_id": "tx"})
    await scene.must("DELETE feeders/feeder/branches/tx")
    assert await sizes(scene) == {"spur": 17, "pole": 1}


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"branch_id": "spur", "parent_id": "tx"}, "would lie inside itself: spur in tx in spur"),
        ({"parent_id": "elsewhere"}, "must be on the same feeder"),
        ({"parent_id": ""}, "on spur, whose cap would no longer hold them"),
        ({"cap_kw": 99}, "the shares on branch tx"),
    ],
)
async def test_a_wrong_change_to_a_tree_gets_one_error_and_changes_nothing(scene, farms, change, words):
    inner = {"branch_id": "tx", "cap_kw": 500}
    await scene.must(BRANCHES, inner | {"site_ids": farms[-3:], "parent_id": "spur"})
    before = await scene.must("GET feeders/feeder/constraints")
    status, answer = await scene.ask(BRANCHES, inner | change)
    assert status == 409 and words in str(answer)
    assert await scene.must("GET feeders/feeder/constraints") == before


async def test_a_move_that_would_empty_a_branch_is_refused(scene, farms):
    status, answer = await scene.ask(
        BRANCHES, {"branch_id": "tx", "cap_kw": 500, "site_ids": farms, "move": True}
    )
    assert status == 409 and "spur would have no sites" in str(answer)


async def test_an_invitation_does_not_give_a_branchs_cap_as_the_feeders(scene, farms, capsys):
    _least_noise_kw("feeder", await scene.must("GET feeders/feeder/invitation-terms"), complain)
    assert "its smallest branch, spur, has a cap of 500 kW" in capsys.readouterr().err


@pytest.mark.parametrize("branch_id", ["", "spur"])
async def test_a_cap_of_zero_is_taken_as_one_from_the_network_operator_is(scene, farms, branch_id):
    await scene.must("POST feeders/feeder/caps", {"cap_kw": 0, "branch_id": branch_id})
    assert [cap["cap_kw"] for cap in await scene.must("GET feeders/feeder/caps")] == [1]
