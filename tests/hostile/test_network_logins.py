"""A network operator's login has the caps and proofs of its own feeders, and nothing else."""

import asyncio

import pytest

from lowmere.operator import Client, Denied
from lowmere.provision.operator import read_operator_config, write_operator
from lowmere.replica.api.server import ROUTES
from tests.hostile import test_late_requests

scene = test_late_requests.scene

OWN = {
    "GET feeders/feeder/caps",
    "POST feeders/feeder/caps",
    "POST feeders/feeder/caps/load",
    "DELETE feeders/feeder/caps/x",
    "GET feeders/feeder/proof",
}
ANYONES = {"GET revision", "GET session", "POST caps/load"}  # The last names its feeders in its body.


@pytest.fixture
async def token(scene) -> str:
    await scene.must("POST feeders", {"feeder_id": "other", "cap_kw": 900})
    account = {"name": "grid", "role": "network", "feeders": ["feeder"]}
    return (await scene.must("POST operators", account))["token"]


def requests(feeder_id: str) -> set[str]:
    names = {"site_id": "farm-0", "round": 1} | dict.fromkeys(("id", "name", "branch_id", "meter_id"), "x")
    paths = (
        (each.method, each.path.format(feeder_id=feeder_id, tariff_id="main", **names))
        for each in ROUTES
        if each.role and each.path.startswith("/api/v1/")
    )
    return {f"{method} {path.removeprefix('/api/v1/')}" for method, path in paths}


@pytest.mark.parametrize(("feeder_id", "own"), [("feeder", OWN), ("other", set()), ("missing", set())])
async def test_every_other_route_is_refused(scene, token, feeder_id, own):
    before = await scene.changes()
    answers = {each: await scene.ask(each, token=token) for each in requests(feeder_id)}
    assert {each for each, (status, _) in answers.items() if status not in (401, 403)} == own | ANYONES
    assert len({str(answer) for status, answer in answers.values() if status == 403}) == 1
    assert await scene.changes() == before


async def test_a_query_cannot_name_another_feeder(scene, token):
    await scene.must("POST feeders/other/caps", {"cap_kw": 500})
    assert await scene.ask("GET feeders/feeder/caps?feeder_id=other", token=token) == (200, [])


@pytest.mark.parametrize("other", ["other", "missing"])
@pytest.mark.parametrize("is_dry_run", [False, True])
async def test_a_load_cannot_name_another_feeder(scene, token, other, is_dry_run):
    request, own, before = (
        f"POST caps/load?dry_run={is_dry_run}",
        {"feeder": [{"cap_kw": 500}]},
        await scene.changes(),
    )
    status, answer = await scene.ask(request, own | {other: [{"cap_kw": 500}]}, token=token)
    assert status == 403 and "other" not in answer["error"] and await scene.changes() == before
    assert (await scene.ask(request, own, token=token))[0] == 200


async def test_it_is_told_nothing_of_the_replicas_in_an_outage(scene, token):
    await scene.must("GET session")
    scene.own.is_out = scene.others.is_out = True
    assert "outage" in (await scene.ask("GET status"))[1]
    for request in ("GET status", "GET feeders/feeder/caps"):
        status, answer = await scene.ask(request, token=token)
        assert status == 503 and "outage" not in answer


async def test_it_sets_and_cancels_a_cap_in_its_own_name(scene, token, tmp_path):
    own = read_operator_config(scene.operator)
    client = Client(write_operator(tmp_path / "grid.toml", own.replicas, token, own.trusted))
    await asyncio.to_thread(client.caps.add, "feeder", 400)
    (cap,) = await asyncio.to_thread(client.caps.list, "feeder")
    await asyncio.to_thread(client.caps.cancel, "feeder", cap.id)
    assert [each["who"] for each in await scene.must("GET changes")][:2] == ["grid", "grid"]
    with pytest.raises(Denied):
        await asyncio.to_thread(client.status)


@pytest.mark.parametrize(
    ("account", "status"),
    [
        ({"role": "network"}, 400),
        ({"role": "operator", "feeders": ["feeder"]}, 400),
        ({"feeders": ["feeder"]}, 400),
        ({"role": "network", "feeders": ["feeder", "feedr"]}, 404),
    ],
)
async def test_a_scope_that_would_not_hold_makes_no_login(scene, account, status):
    assert (await scene.ask("POST operators", {"name": "grid"} | account))[0] == status
    assert len(await scene.must("GET operators")) == 1


def test_no_route_outside_the_api_is_open_to_it():
    assert all(each.path.startswith("/api/v1/") for each in ROUTES if each.for_networks)


async def remove_feeder(scene, feeder_id: str) -> list[str]:
    """Removes it as `apply` does, and returns the notes."""
    listed = (await scene.must("GET rosters"))["rosters"]
    (digest,) = (each["digest"] for each in listed if each["roster"]["feeder_id"] == feeder_id)
    body = {"groups": [[{"feeder_id": feeder_id, "roster": None, "replaces": digest}]]}
    return (await scene.must("POST rosters", body))[0]["notes"]


@pytest.mark.parametrize(("kept", "status"), [([], 401), (["feeder"], 403)])
async def test_a_removed_feeder_leaves_its_logins_so_they_never_reach_a_later_one(scene, kept, status):
    await scene.must("POST feeders", {"feeder_id": "gone", "cap_kw": 900})
    account = {"name": "grid", "role": "network", "feeders": [*kept, "gone"]}
    token = (await scene.must("POST operators", account))["token"]
    assert "grid" in " ".join(await remove_feeder(scene, "gone"))
    assert (await scene.ask("GET feeders/gone/caps", token=token))[0] == status  # A 404 names other feeders.
    await scene.must("POST feeders", {"feeder_id": "gone", "cap_kw": 900})
    assert (await scene.ask("POST feeders/gone/caps", {"cap_kw": 500}, token=token))[0] == status
    assert [each["feeders"] for each in await scene.must("GET operators")][1:] == [kept] * bool(kept)
