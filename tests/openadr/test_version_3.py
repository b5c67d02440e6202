"""OpenADR 3 events become the right caps, and the client lists all of them or none."""

import json
import random
import re
from base64 import b64encode
from functools import partial

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from msgspec.structs import replace

from lowmere.replica.api.caps import NO_END, caps_in
from lowmere.replica.config import OpenAdrConfig
from lowmere.replica.openadr.events import Event, EventList, ServerFailure
from lowmere.replica.openadr.events3 import read_event
from lowmere.replica.openadr.ven3 import Ven3
from lowmere.store import layout
from lowmere.store.client import Get
from tests.fields import changed
from tests.openadr.network import caps_of, following
from tests.openadr.test_events import CONFIG, FIRST, START, TWO

LIMIT = "IMPORT_CAPACITY_LIMIT"


def event(*values, kind=LIMIT, units="KW", start="2040-01-01T01:00:00+01:00", each="PT1H", **more):
    return {
        "id": "e",
        "createdDateTime": "2040-01-01T00:20:00Z",
        "targets": ["co-op", "12"],
        "payloadDescriptors": [{"payloadType": kind, "units": units}],
        "intervalPeriod": {"start": start, "duration": each},
        "intervals": [{"id": 0, "payloads": [{"type": kind, "values": part}]} for part in values],
    } | more


def read(body, days_later=0):
    found = caps_of(
        Event("e", partial(read_event, json.dumps(body).encode(), "co-op")),
        TWO,
        CONFIG,
        START.timestamp() + 86_400 * days_later,
    )
    assert set(found.caps) <= {"north"}
    spans = (span for cap in found.caps.get("north", ()) for span in cap.spans(0, NO_END))
    return [(round(start - FIRST, 2), round(end - FIRST, 2), kw) for start, end, kw in spans], found.problem


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        (event([300], [1000], [500]), [(0, 4, 300), (4, 8, 1000), (8, 12, 500)]),
        (event([300, 400]), [(0, 2, 300), (2, 4, 400)]),
        (
            event([300], [400], start="2040-03-01T00:00:00+01:00", each="P1M"),
            [(60 * 96 - 4, 91 * 96 - 4, 300), (91 * 96 - 4, 121 * 96 - 4, 400)],
        ),
        (
            event([300], start="2040-03-01T00:00:00+01:00", each="P9999Y", duration="P1M"),
            [(60 * 96 - 4, 91 * 96 - 4, 300)],
        ),
        (event([300], start="2040-02-29T20:00:00-04:00", each="P1M"), [(60 * 96, 89 * 96, 300)]),
        (event([300], each="P0Y0M0DT0H30M0S"), [(0, 2, 300)]),
        (event([300], each="P9999Y"), [(0, NO_END - FIRST, 300)]),
        (event([300], [200], each="P9999Y", duration="PT1H"), [(0, 4, 300)]),
        (event([300], start="0001-01-01T00:00:00"), [(1.33, 5.33, 300)]),
        (event([300], start="0001-01-01", each="PT0S"), []),
        (event([300], [400], duration="PT30M"), [(0, 2, 300)]),
        (event([300], [1000], duration="PT2H30M"), [(0, 4, 300), (4, 8, 1000), (8, 10, 300)]),
        (event([300], targets=[{"type": "RESOURCE_NAME", "values": ["north"]}]), [(0, 4, 300)]),
        (event([0], [2], kind="SIMPLE", units=None), [(4, 8, 750)]),
    ],
)
def test_an_event_becomes_caps(body, expected):
    assert read(body) == (expected, "")


def test_each_field_of_an_event_changes_its_caps_or_is_named_unless_it_is_a_label():
    body = event([300], [400], duration="PT5H", priority=1, modificationDateTime="2040-01-01T00:30:00Z")
    body |= {"targets": [{"type": "RESOURCE_NAME", "values": ["12"]}, "co-op"]}
    body["intervals"][1]["intervalPeriod"] = {"start": "2040-01-01T02:00:00Z", "duration": "PT30M"}
    text, unused = json.dumps(body), set()
    for field in re.finditer(r'"(\w+)": \[?"?([\w:+-]+)', text):
        other = text[: field.start(2)] + changed(field[2]) + text[field.end(2) :]
        unused |= {field[1]} if read(json.loads(other)) == read(body) else set()
    # The times count only for a start of "now". Without the types, kW is assumed, and the feeder is found.
    assert unused == {"id", "priority", "createdDateTime", "modificationDateTime", "payloadType", "type"}


def test_a_day_that_repeats_for_ever_is_stored_a_week_ahead():
    caps, _ = read(event([300], [1000], each="PT12H", duration="P9999Y"), days_later=400)
    assert caps == [(48 * half, 48 * half + 48, (300, 1000)[half % 2]) for half in range(800, 816)]


@pytest.mark.parametrize(
    ("body", "words"),
    [
        (event([0.2], kind="PRICE"), "`payloads`: found PRICE"),
        (event([300], units="AMPS"), "`units`: found AMPS"),
        (event([300_000], units=None), "`values` has no unit"),
        (event(["low"]), "Expected `float`"),
        (event([300], targets=["west"]), "`targets`: found west"),
        (event([300], targets=None), "`targets` is missing"),
        (event([300], start="2040-01-01T00:00:00"), "with its offset"),
        (event([300], each="-PT1H"), "`duration`"),
        (event([300], each=None), "no duration"),
        (event([300], [400], each="PT1S", duration="P9999Y"), "more than 2000"),
    ],
)
def test_an_event_that_is_not_understood_says_why(body, words):
    caps, problem = read(body)
    assert not caps and words in problem


def test_every_moment_of_a_repeating_limit_is_under_a_cap_as_low():
    rng = random.Random(0)
    for _ in range(100):
        minutes, values = (
            rng.randrange(7, 300),
            [rng.randrange(100, 1000) for _ in range(rng.randrange(1, 6))],
        )
        days = rng.uniform(0, 50)
        caps, _ = read(event(*([each] for each in values), each=f"PT{minutes}M", duration="P9999Y"), days)
        minute = 1440 * (days + rng.uniform(0, 7))
        asked_kw = values[int(minute // minutes) % len(values)]
        assert (
            min(kw for start, end, kw in caps if round(3 * start) <= minute / 5 < round(3 * end)) <= asked_kw
        )


async def test_the_client_renews_its_token_reads_every_page_and_takes_no_failure_for_an_empty_list(tmp_path):
    events, tokens, on_page = [event([300], id=str(number)) for number in range(120)], [], []

    async def log_in(request):
        if (await request.post()).get("client_secret") != "right":
            raise web.HTTPBadRequest
        tokens.append(f"token-{len(events)}")
        return web.json_response({"access_token": tokens[-1]})

    async def list_events(request):
        if request.headers["Authorization"].removeprefix("Bearer ") not in tokens:
            raise web.HTTPUnauthorized
        assert request.query["programID"] == "7"
        if (skip := int(request.query["skip"])) and on_page:
            on_page.pop()()
        return web.json_response(events[skip : skip + int(request.query["limit"])])

    app, secret = web.Application(), tmp_path / "secret"
    app.add_routes([web.post("/auth/token", log_in), web.get("/events", list_events)])
    secret.write_text("right\n")
    async with Server(app) as server:
        ven = Ven3(
            OpenAdrConfig(
                str(server.make_url("/")), "co-op", program_id="7", client_id="c", client_secret=str(secret)
            )
        )
        for _ in range(2):
            assert len({each.event_id for each in (await ven.events([])).events}) == 120
            tokens.clear()
        on_page.append(lambda: events.pop(0))
        with pytest.raises(ServerFailure, match="changed while"):
            await ven.events([])
        tokens.clear()
        secret.write_text("wrong")
        with pytest.raises(ServerFailure, match="its secret with 400"):
            await ven.events([])
        await ven.close()


@pytest.mark.parametrize("refusal", [web.HTTPBadRequest, web.HTTPUnauthorized])
async def test_the_client_logs_in_to_a_token_server_that_takes_only_http_basic(tmp_path, refusal):
    async def log_in(request):
        is_basic = request.headers.get("Authorization") == f"Basic {b64encode(b'a%3Ab:c%2Bd').decode()}"
        if not is_basic or dict(await request.post()) != {"grant_type": "client_credentials"}:
            raise refusal
        return web.json_response({"access_token": "t"})

    async def list_events(request):
        return web.json_response([event([300])] * (request.headers["Authorization"] == "Bearer t"))

    app, secret = web.Application(), tmp_path / "secret"
    app.add_routes([web.post("/auth/token", log_in), web.get("/events", list_events)])
    secret.write_text("c+d")
    async with Server(app) as server:
        login = {"program_id": "7", "client_id": "a:b", "client_secret": str(secret)}
        ven = Ven3(OpenAdrConfig(str(server.make_url("/")), "co-op", **login))
        assert len((await ven.events([])).events) == 1
        await ven.close()


def test_an_event_that_is_partly_understood_keeps_those_caps_and_names_the_rest():
    body = event([810], [3], [300])
    for interval, kind in zip(body["intervals"], (LIMIT, "SIMPLE", "DISPATCH_SETPOINT"), strict=True):
        interval["payloads"][0]["type"] = kind
    body["intervals"][0]["payloads"].append({"type": "SIMPLE", "values": [3]})
    caps, problem = read(body)
    assert caps == [(0, 4, 810), (4, 8, 500)] and "DISPATCH_SETPOINT" in problem


def test_an_event_that_has_ended_is_not_judged():
    body = event([300], units="AMPS")
    assert "AMPS" in read(body)[1] and read(body, days_later=1) == ([], "")


async def listed_ids(list_events, feeders=TWO):
    async def page(request):
        return web.json_response(list_events(request.query)[int(request.query["skip"]) :][:50])

    app = web.Application()
    app.add_routes([web.get("/events", page)])
    async with Server(app) as server:
        ven = Ven3(replace(CONFIG, url=str(server.make_url("/")), program_id="7"))
        try:
            return sorted(each.event_id for each in (await ven.events(list(feeders))).events)
        finally:
            await ven.close()


async def test_events_are_found_on_a_server_that_lists_them_only_by_their_targets():
    events = [event([300], id=name, targets=[name]) for name in ("12", "south", "co-op", "elsewhere")]

    def list_events(query):
        asked = query.getall("targets", [])
        return (
            [each for each in events if each["id"] in asked]
            if asked
            else [event([300], id="all", targets=None)]
        )

    assert await listed_ids(list_events) == ["12", "all", "co-op", "south"]


async def test_a_years_past_events_hide_no_new_one():
    new, past = event([300]), [event([300], id=str(hour)) for hour in range(8760)]
    assert await listed_ids(lambda query: [new] if query.get("active") == "true" else [*past, new]) == ["e"]


async def test_a_server_that_refuses_the_parameters_of_3_1_is_asked_without_them():
    def list_events(query):
        if {"active", "targets"} & set(query):
            raise web.HTTPBadRequest
        return [event([300])]

    assert await listed_ids(list_events) == ["e"]


async def test_a_changed_event_keeps_its_old_cap_only_if_its_new_limit_cannot_be_read():
    follower = await following(TWO, CONFIG, START.timestamp())
    client, ven = follower._client, follower._ven
    for kw, units, expected, words in [
        (400, "KW", [400], "Keeping only part of"),
        (800, "KW", [800], "Keeping only part of"),
        (500, "AMPS", [800], "Not keeping"),
        (1200, "KW", [1200], "Keeping only part of"),
    ]:
        body = event([kw], units=units)
        body["intervals"][0]["payloads"].append({"type": "DISPATCH_SETPOINT", "values": [50]})
        listed = EventList("", [Event("e", partial(read_event, json.dumps(body).encode(), "co-op"))])
        (problem,) = await follower._apply(listed, await follower._read_network())
        stored = caps_in(*await client.read(Get(layout.CAPS + "north")), FIRST)
        assert [cap.cap_kw for cap in stored] == expected and problem.startswith(words)
    await ven.close()


def test_a_start_of_now_holds_from_the_events_last_change_too():
    body = event([300], start="0001-01-01", modificationDateTime="2040-01-02T00:00:00Z")
    assert read(body, days_later=1) == ([(96, 100, 300)], "")


@pytest.mark.parametrize(
    ("targets", "capped"),
    [
        ({"RESOURCE_NAME": ["co-op"]}, ["north"]),
        ({"VEN_NAME": ["co-op", "another"]}, ["north", "south"]),
        ({"SERVICE_AREA": ["coast"]}, ["north", "south"]),
        ({"SERVICE_AREA": ["coast"], "RESOURCE_NAME": ["south"]}, ["south"]),
        ({"GROUP": ["south"]}, ["south"]),
    ],
)
def test_a_target_is_a_resource_by_its_type_or_by_naming_a_feeder(targets, capped):
    body = event(
        [1], kind="SIMPLE", targets=[{"type": kind, "values": each} for kind, each in targets.items()]
    )
    config = replace(CONFIG, resources={"co-op": "north"})
    found = caps_of(
        Event("e", partial(read_event, json.dumps(body).encode(), "co-op")), TWO, config, START.timestamp()
    )
    assert (list(found.caps), found.problem) == (capped, "")


def test_a_day_of_five_minute_steps_that_repeats_is_stored_as_far_ahead_as_fits():
    caps, problem = read(event(*[[300]] * 288, each="PT5M", duration="P9999Y"), days_later=3.5)
    assert not problem and caps[0][0] <= 96 * 3.5 and caps[-1][1] >= 96 * 7


def test_a_value_that_cannot_be_read_leaves_the_events_other_caps():
    caps, problem = read(event([750], [999_999], units=None))
    assert caps == [(0, 4, 750)] and "999999" in problem


@pytest.mark.parametrize(
    ("kind", "names", "expected"), [("VEN_NAME", ["west"], []), ("GROUP", ["12", "west"], [(0, 4, 300)])]
)
def test_another_clients_event_and_an_unknown_place_beside_a_known_one_are_named(kind, names, expected):
    caps, problem = read(event([300], targets=[{"type": kind, "values": names}]))
    assert caps == expected and "found west" in problem


@pytest.mark.parametrize("refusal", [web.HTTPBadRequest, web.HTTPForbidden])
async def test_a_refused_request_for_targeted_events_cancels_no_cap_and_is_named(refusal):
    answers = [[event([300])]]

    async def page(request):
        if "targets" in request.query and not answers:
            raise refusal
        return web.json_response(answers.pop() if "targets" in request.query else [])

    (app := web.Application()).add_routes([web.get("/events", page)])
    async with Server(app) as server:
        follower = await following(TWO, replace(CONFIG, url=str(server.make_url("/"))), START.timestamp())
        client, ven, network = follower._client, follower._ven, await follower._read_network()
        for count in 0, 1:
            assert len(await follower._apply(await ven.events([]), network)) == count
            assert caps_in(*await client.read(Get(layout.CAPS + "north")), FIRST)
        await ven.close()


async def test_ended_events_are_dropped_from_a_server_that_lists_them_all(monkeypatch):
    monkeypatch.setattr("lowmere.replica.openadr.ven3.MOST_EVENTS", 2)
    past = [event([300], id=str(n), start="2020-01-01T00:00:00Z", targets=["south"]) for n in range(200)]
    events, asked = [*past, event([300], targets=["south"]), event([300], id="odd", units="W")], []

    def list_events(query):
        asked.extend(targets := query.getall("targets", []))
        return [] if targets else events

    assert await listed_ids(list_events) == ["e", "odd"]
    assert asked and "south" not in asked  # Its events are listed unasked.


async def test_a_thousand_feeders_are_asked_for_within_a_proxys_limit_on_a_request():
    feeders = [f"feeder-{number:04}" for number in range(1000)]

    def list_events(query):  # The server refuses a request line of over 8 KB, as nginx does.
        return [
            event([300], id=each, targets=[each]) for each in query.getall("targets", []) if each in feeders
        ]

    assert await listed_ids(list_events, feeders) == feeders
