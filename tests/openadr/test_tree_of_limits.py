"""OpenADR 3 sets limits in both directions, on feeders, branches and sites, with defaults and priorities."""

import contextlib
import math
import random

import pytest
from msgspec.structs import replace

from lowmere.core.grid.cap_schedule import lowest_by_step_kw
from lowmere.core.grid.site import Battery, Branch, Feeder, Site
from lowmere.core.protocol.codec import encode
from lowmere.replica.api.caps import caps_in
from lowmere.replica.openadr import stored_caps, timeline
from lowmere.replica.owner.status_records.farm_reports import Report, ReportGroup
from lowmere.store import layout
from lowmere.store.audit import read_changes
from lowmere.store.client import Get, Put
from tests.openadr.network import following
from tests.openadr.test_events import CONFIG, FIRST, START
from tests.openadr.test_version_3 import event
from tests.openadr.vtn3 import Vtn3

IMPORT, EXPORT = "IMPORT_CAPACITY_LIMIT", "EXPORT_CAPACITY_LIMIT"
DEFAULT = {"kind": "IMPORT_CAPACITY_SUBSCRIPTION", "each": "P9999Y"}


def feeder(name, **more):
    sites = tuple(Site(f"{name}-{n}", 10, Battery(10, 5, 1, 0), 50, 30, branch_id="mill") for n in range(3))
    return Feeder(name, 1000.0, sites, branches=(Branch("mill", 400.0),), **more)


NORTH, SOUTH = feeder("north", export_cap_kw=500.0), feeder("south")
UNINSTALLED = replace(NORTH, sites=(replace(NORTH.sites[0], installed=False),))


class Link:
    """A follower, and the server that it polls."""

    def __init__(self, server, follower):
        self.server, self.follower, self.store = server, follower, follower._client

    async def poll(self, *events):
        """The problems of one poll, after the server has been given these events and no others."""
        self.server.events = {f"e{n}": each | {"id": f"e{n}"} for n, each in enumerate(events)}
        network = await self.follower._read_network()
        listed = await self.follower._ven.events(
            [each.feeder_id for each in network.feeders], network.inner_ids
        )
        return network.misnamed() + await self.follower._apply(listed, network)

    async def caps(self, feeder_id="north"):
        return caps_in(*await self.store.read(Get(layout.CAPS + feeder_id)), FIRST)

    async def steps_kw(self, count, target=("import", "", "")):
        spans = [
            s for cap in await self.caps() if cap.target == target for s in cap.spans(FIRST, FIRST + count)
        ]
        return lowest_by_step_kw(spans, FIRST, count).tolist()[:count]


@contextlib.asynccontextmanager
async def linked(feeders=(NORTH, SOUTH), resources=None, hides_targeted=False):
    async with Vtn3(hides_targeted).serving() as server:
        config = replace(CONFIG, url=server.url, resources=resources or {})
        follower = await following(feeders, config, START.timestamp())
        try:
            yield Link(server, follower)
        finally:
            await follower._ven.close()


@pytest.mark.parametrize("hides_targeted", [False, True])
@pytest.mark.parametrize(
    ("name", "kind", "target", "kw"),
    [
        ("north", EXPORT, ("export", "", ""), 0),
        ("TX-7", IMPORT, ("import", "mill", ""), 1),
        ("TX-7", EXPORT, ("export", "mill", ""), 0),
        ("north-2", IMPORT, ("import", "", "north-2"), 0),
        ("north-2", EXPORT, ("export", "", "north-2"), 0),
    ],
)
async def test_a_limit_is_stored_on_its_own_target_and_direction(name, kind, target, kw, hides_targeted):
    async with linked(resources={"TX-7": "north/mill"}, hides_targeted=hides_targeted) as link:
        assert not await link.poll(event([0], kind=kind, targets=[name]))
        assert [(cap.target, cap.cap_kw) for cap in await link.caps()] == [(target, kw)]
        assert not await link.caps("south")
        await link.poll()
        assert not await link.caps()


@pytest.mark.parametrize(
    ("body", "how", "words"),
    [
        (event([30], targets=["mill"]), {}, "found mill; expected the id of one"),
        (event([30], kind=EXPORT, targets=["south"]), {}, "south has no export cap"),
        (event([30], targets=["north-0"]), {"feeders": [UNINSTALLED]}, "north-0 has no controller"),
        (event([30], targets=["north"], priority=-1), {}, "`priority`"),
        (event([30], targets=["7"]), {"resources": {"7": "south/north-1"}}, "`openadr.resources.7`"),
    ],
)
async def test_a_limit_that_cannot_be_held_is_named_and_not_stored(body, how, words):
    async with linked(**how) as link:
        assert words in (await link.poll(body))[0]
        assert not await link.caps() and not await link.caps("south")


def reporting(link, software, *faults):
    groups = [ReportGroup(Report(software, faults), ("north-2",))]
    link.store.put(layout.FeederKeys("north").reports, encode(groups))


@pytest.mark.parametrize(
    ("name", "kind", "report", "words"),
    [
        ("north-2", IMPORT, ["0.6.0"], "north-2 runs Lowmere 0.6.0"),
        ("north-2", EXPORT, ["0.6.0"], "north-2 runs Lowmere 0.6.0"),
        ("north/mill", EXPORT, ["0.6.0"], "north-2 runs Lowmere 0.6.0"),
        ("north", EXPORT, ["0.6.0"], "north-2 runs Lowmere 0.6.0"),
        ("north-2", IMPORT, ["0.7.0", "limit"], "north-2 reports that it can't hold"),
        ("north-2", EXPORT, ["0.7.0", "timer"], ""),
        ("north-1", IMPORT, ["0.6.0"], ""),
        ("north/mill", IMPORT, ["0.6.0"], ""),
        ("north", IMPORT, ["0.6.0"], ""),
    ],
)
async def test_a_limit_that_a_farm_will_not_hold_is_stored_but_opted_out_of_until_it_will(
    name, kind, report, words
):
    async def answer(_, is_kept):
        answers.extend(is_kept.values())

    async with linked() as link:
        link.follower._ven.answer, answers, body = answer, [], event([20], kind=kind, targets=[name])
        reporting(link, *report)
        assert [words in each for each in await link.poll(body)] == [True] * bool(words)
        assert len(await link.caps()) == 1
        reporting(link, "0.7.0")
        assert not await link.poll(body) and answers == [not words, True]


@pytest.mark.parametrize("name", ["north-0", "north/mill", "north"])
async def test_a_limit_on_export_is_opted_out_of_if_sites_that_cannot_curtail_can_pass_it(name):
    sites = replace(NORTH.sites[0], curtails=False), *NORTH.sites[1:]
    async with linked([replace(NORTH, sites=sites)]) as link:
        assert not await link.poll(event([30], kind=EXPORT, targets=[name]))
        assert "may export 30 kW" in (await link.poll(event([30], [29], kind=EXPORT, targets=[name])))[0]
        assert await link.caps()


async def test_a_default_holds_before_and_after_an_envelope_with_no_further_word_from_the_server():
    envelope = event([800], [900], start="2040-01-01T00:05:00Z", each="PT5M", targets=["north"], priority=9)
    async with linked() as link:
        assert not await link.poll(event([300], **DEFAULT, targets=["north"], priority=0), envelope)
        assert await link.steps_kw(6) == [300, 800, 900, 300, 300, 300]


async def test_a_priority_overrides_only_its_own_target_and_direction():
    others = [event([20], targets=["north-1"]), event([100], kind=EXPORT, targets=["north"])]
    async with linked() as link:
        await link.poll(event([900], targets=["north"], priority=0), event([200], targets=["north"]), *others)
        assert sorted(cap.cap_kw for cap in await link.caps()) == [20, 100, 900]


@pytest.mark.parametrize("other", [DEFAULT, {"priority": 5}])
async def test_a_level_asks_for_less_so_it_lifts_no_default_and_no_other_events_limit(other):
    level = event([1], kind="SIMPLE", targets=["north"], priority=0)
    async with linked() as link:
        assert not await link.poll(event([300], **other, targets=["north"]), level)
        assert await link.steps_kw(3) == [300] * 3


async def test_an_event_from_now_lifts_a_default_only_while_it_holds_by_its_creation_and_its_change():
    times = {"createdDateTime": "2040-01-01T00:00:00Z", "modificationDateTime": "2040-01-01T00:10:00Z"}
    envelope = event([800], start="0001-01-01", each="PT15M", targets=["north"], **times)
    async with linked() as link:
        assert not await link.poll(event([300], **DEFAULT, targets=["north"]), envelope)
        assert await link.steps_kw(6) == [800, 800, 800, 300, 300, 300]


@pytest.mark.parametrize("seed", range(25))
async def test_each_step_has_the_lowest_limit_that_holds_in_any_of_its_minutes(seed):
    rng, events, by_minute = random.Random(seed), [], [[] for _ in range(600)]
    for _ in range(rng.randrange(1, 6)):
        first, each = rng.randrange(50), rng.choice([1, 5, 5, 7, 15, 30])
        values, priority = rng.sample(range(100, 999), rng.randrange(1, 15)), rng.choice([None, 0, 1, 1, 5])
        kind = DEFAULT["kind"] if (is_default := rng.random() < 0.3) else IMPORT
        timing = {"start": f"2040-01-01T00:{first:02}:00Z", "each": f"PT{each}M"}
        events.append(
            event(*([kw] for kw in values), kind=kind, targets=["north"], priority=priority, **timing)
        )
        for minute in range(each * len(values)):
            rank = is_default, math.inf if priority is None else priority
            by_minute[first + minute].append((rank, values[minute // each]))
    minutes_kw = [min(held)[1] if held else math.inf for held in by_minute]
    async with linked() as link:
        assert not await link.poll(*events)
        assert await link.steps_kw(120) == [min(minutes_kw[n : n + 5]) for n in range(0, 600, 5)]


async def test_many_feeders_days_of_steps_take_few_transactions_and_an_unchanged_one_is_not_read(monkeypatch):
    def day(name, kw):
        return event([kw + step for step in range(288)], each="P1D", targets=[name])

    names, read, reading_of = [f"f{n}" for n in range(60)], [], stored_caps.reading_of
    monkeypatch.setattr(stored_caps, "reading_of", lambda *given: read.append(1) or reading_of(*given))
    async with linked([feeder(name) for name in names]) as link:
        await link.poll(*(day(name, 300) for name in names))
        assert len(await read_changes(link.store, 99)) == stored_caps.ENTRIES
        await link.poll(day("f0", 200), *(day(name, 300) for name in names[1:]))
        assert len(read) == 61 and (await read_changes(link.store, 99))[0].target == "f0"
        for name, kw in (dict.fromkeys(names, 300) | {"f0": 200}).items():
            assert [cap.steps_kw for cap in await link.caps(name)] == [tuple(range(kw, kw + 288))]
            assert await link.store.read(Get(layout.FeederKeys(name).orders)) == [[]]  # It goes on charging.


async def test_too_many_steps_are_kept_for_the_next_hour_and_at_their_lowest_after_that(monkeypatch):
    monkeypatch.setattr(timeline, "MOST_STEPS", 36)
    values = [40.0 - step / 10 for step in range(48)]
    async with linked() as link:
        await link.poll(event(values, each="PT4H", targets=["north-0", "north-1", "north-2"]))
        assert await link.steps_kw(49, ("import", "", "north-1")) == [
            *values[:12],
            *[values[-1]] * 36,
            math.inf,
        ]
        link.follower._clock = type(link.follower._clock)(START.timestamp() + 900)
        await link.poll(*link.server.events.values())
        assert (await link.steps_kw(16, ("import", "", "north-1")))[3:] == [*values[3:15], values[-1]]


async def test_an_event_is_not_answered_if_its_site_leaves_the_roster_before_its_cap_is_stored():
    async with linked() as link:
        link.server.events = {"e": event([20], targets=["north-2"])}
        network, answered = await link.follower._read_network(), []
        link.follower._ven.answer = answered.append
        link.store.put(layout.FeederKeys("north").roster, encode(replace(NORTH, sites=NORTH.sites[:2])))
        with pytest.raises(stored_caps.Overtaken):
            await link.follower._apply(await link.follower._ven.events(["north"]), network)
        assert not answered and not await link.caps()


async def test_nothing_is_sent_although_an_event_asks_for_each_sites_readings():
    asks = {"reportDescriptors": [{"payloadType": "DEMAND", "aggregate": False}]}
    async with linked() as link:
        assert not await link.poll(event([20], targets=["north-2"], **asks))
        assert await link.caps() and set(link.server.requests) == {("GET", "/events", b"")}


async def test_a_poll_stores_its_limit_though_an_operator_changes_that_feeder_meanwhile(monkeypatch):
    async with linked() as link:
        store, changes = link.store, [replace(NORTH, cap_kw=900.0)]
        sound = store.txn

        async def overtaken(conditions, then, *more):
            if changes and any(each.key.startswith(layout.CAPS) for each in then if isinstance(each, Put)):
                store.put(layout.FeederKeys("north").roster, encode(changes.pop()))
            return await sound(conditions, then, *more)

        monkeypatch.setattr(store, "txn", overtaken)
        assert not await link.poll(event([300], targets=["north"]))
        assert not changes and [cap.cap_kw for cap in await link.caps()] == [300]
