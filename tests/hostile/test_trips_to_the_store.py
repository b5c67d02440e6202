"""No request goes feeder by feeder: each trip to the store waits for a majority, which may be far away."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.replica.api import confirmation
from lowmere.replica.api.replicas import refuse_to_lose_a_version
from lowmere.replica.api.routes import RequestContext, Stale
from lowmere.runtime.clock import INTERVAL_S, WallClock
from lowmere.store import all_feeders, layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.client import Get, Put, StoreUnavailable
from lowmere.store.credentials import Enrolment, put_enrolments, read_register
from lowmere.store.latest_keys import LatestKeys
from tests.deployment.coop import SITES
from tests.hostile import test_late_requests
from tests.hostile.api import Member
from tests.schedules.etcd import Etcd

scene = test_late_requests.scene


def list_feeders(scene, count: int) -> list[str]:
    """Makes them the co-op's only feeders, each with one farm that has joined."""
    names = [f"f{number:04}" for number in range(count)]
    for name in names:
        roster = Feeder(name, 600, (replace(SITES[0], site_id=name),))
        register = put_enrolments(name, {name: Enrolment(key=b"key")})
        scene.store.put(layout.FeederKeys(name).roster, encode(roster))
        scene.store.put(register.key, register.value)
    scene.store.put(layout.FEEDERS, encode(dict.fromkeys(names, 1)))
    return names


def call_of(scene) -> RequestContext:
    return RequestContext("me", scene.own, scene.config, WallClock(), None)


async def change_replicas(scene, names):
    listed = scene.config.replica_list_cache().replicas
    await refuse_to_lose_a_version(call_of(scene), listed, listed)


async def load_caps(scene, names):
    await scene.must("POST caps/load", {name: [{"cap_kw": 400 + len(names) / 10}] for name in names})


async def dispute_claims(scene, names):
    scene.own.revisions = scene.store.revisions
    await LatestKeys(scene.own, "a", scene.operator.with_name("farm-keys")).look(is_on_hold=True)


READS = "replicas/confirmation", "farms", "meters", "tariffs", "invitation-terms", "savings"
CHANGES = "rotate-farms", "pause", "to-share", "resume"


@pytest.mark.slow
@pytest.mark.parametrize(
    "work",
    [
        *(f"GET {path}" for path in READS),
        *(f"POST {path}" for path in CHANGES),
        change_replicas,
        load_caps,
        dispute_claims,
    ],
)
async def test_a_thousand_feeders_take_no_more_trips_than_ten(scene, work):
    trips = []

    async def count(_):
        trips[-1] += 1

    for feeders in 10, 1000:
        names, scene.own.before = list_feeders(scene, feeders), count
        trips.append(0)
        await (scene.must(work) if isinstance(work, str) else work(scene, names))
    assert 0 < trips[1] <= trips[0], trips


async def test_every_farm_is_asked_to_rotate_however_many_changes_that_takes(scene, monkeypatch):
    monkeypatch.setattr(all_feeders, "PAGE_FARMS", 2 * all_feeders.LEAST_FARMS)
    names, before = list_feeders(scene, 5), await scene.changes()
    assert (await scene.must("POST rotate-farms"))["message"].startswith("5 farm(s)")
    assert [each["site_id"] for each in await scene.must("GET farms") if each["must_rotate"]] == names
    assert len(await scene.changes()) == len(before) + 3


async def test_each_feeder_gets_its_own_answer_or_the_stores_failure():
    member, sizes = Member(store := Etcd()), {"a": 1, "b": 1, "c": all_feeders.PAGE_FARMS}
    for name in sizes:
        store.put(name, name.encode())

    async def read(client, name):
        return [item.value for items in await client.read(Get(name), Get("a")) for item in items]

    assert await all_feeders.for_all(member, sizes, read) == {name: [name.encode(), b"a"] for name in sizes}
    member.is_out = True
    with pytest.raises(StoreUnavailable):
        await all_feeders.for_all(member, sizes, read)


@pytest.mark.parametrize("is_overtaken", [False, True])
async def test_a_confirmation_that_is_stored_in_parts_lets_no_other_change_in(
    scene, monkeypatch, is_overtaken
):
    monkeypatch.setattr(confirmation, "PART_BYTES", 1)
    names, call = list_feeders(scene, 3), call_of(scene)
    await scene.must("POST pause")

    async def overtake(operations):
        if (
            operations == (Get(layout.NOTICE),)
            and (await read_register(scene.store, names[0])).enrolments == {}
        ):
            scene.own.before = None
            await change(
                scene.store, "thief", AuditEvent("slipped in"), [], [Put(layout.HOLIDAYS, encode([]))]
            )

    scene.own.before = overtake if is_overtaken else None
    writes = [put_enrolments(name, {}) for name in names]
    if is_overtaken:
        with pytest.raises(Stale):
            await confirmation._drop_all_but_one_part(call, writes)
        return
    await call.commit(AuditEvent("confirmed"), *await confirmation._drop_all_but_one_part(call, writes))
    assert [(await read_register(scene.store, name)).enrolments for name in names] == [{}] * 3
    assert len([each for each in await scene.changes() if "shut out" in each]) == 2


@pytest.mark.parametrize(
    ("event_id", "follows_openadr", "is_spoilt"), [("e", True, False), ("e", False, True), ("", True, True)]
)
async def test_only_an_openadr_servers_new_limit_leaves_a_review_good(
    scene, monkeypatch, event_id, follows_openadr, is_spoilt
):
    monkeypatch.setattr(confirmation, "shown_digest", lambda _: "")
    config = replace(scene.config, openadr=SimpleNamespace() if follows_openadr else None)
    call = RequestContext("me", scene.own, config, WallClock(), None)
    first, now = await confirmation.review(call), int(call.clock.now_s() // INTERVAL_S)
    cap = TemporaryCap(now + 4, now + 8, 300.0, announced=now, event_id=event_id)
    scene.store.put(layout.FeederKeys("feeder").caps, encode([cap]))
    second = await confirmation.review(call)
    assert second.feeders[0].temporary_caps and (second.digest != first.digest) == is_spoilt
