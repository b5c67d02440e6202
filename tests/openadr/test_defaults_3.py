"""What OpenADR 3 leaves implied, hides or inherits is read as the standard means it, or raises an alarm."""

from functools import partial

import pytest
from aiohttp import web

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.replica.api.caps import NO_END
from tests.openadr.test_events import FIRST
from tests.openadr.test_tree_of_limits import linked
from tests.openadr.test_version_3 import LIMIT, event, read

CANCELLED = {"start": "0001-01-01", "duration": "PT0S"}
DATED = {"start": "2040-01-01T00:00:00Z", "duration": "PT1H"}
FOR_GOOD = NO_END - FIRST


def with_periods(body, *periods):
    for interval, period in zip(body["intervals"], periods, strict=True):
        interval["intervalPeriod"] = period
    return body


def described(units, **more):
    return {"payloadDescriptors": [{"payloadType": LIMIT, "units": units} | more]}


async def test_an_event_whose_targets_come_in_several_answers_limits_them_all():
    sites = tuple(
        Site(f"a-farm-with-a-long-name-{n:03}", 1, Battery(10, 5, 1, 0), 50, 30) for n in range(200)
    )
    names = [each.site_id for each in sites]
    async with linked([Feeder("north", 1000.0, sites)], hides_targeted=True) as link:
        for targets in ["north", *names], ["north", names[-1]]:
            assert not await link.poll(event([20], targets=targets))
            assert {cap.site_id or "north" for cap in await link.caps()} == set(targets)


@pytest.mark.parametrize(
    ("programme", "own_units", "kw", "kept", "words"),
    [
        (described("KW"), None, 3, [3], ""),
        (described("KVA"), None, 700, [], "found KVA"),
        (described("KVA"), "KW", 700, [700], ""),
        (described("KWH", objectType="REPORT_PAYLOAD_DESCRIPTOR"), None, 700, [700], ""),
        (web.HTTPNotFound, None, 700, [700], ""),
        (partial(web.Response, status=405), None, 700, [700], ""),
        (web.HTTPNotImplemented, None, 700, [700], ""),
        (web.HTTPBadGateway, None, 700, [], "programme"),
        (web.HTTPBadGateway, "KW", 700, [700], ""),
    ],
)
async def test_a_programmes_units_are_the_defaults_of_its_events(programme, own_units, kw, kept, words):
    async with linked() as link:
        link.server.programme = programme
        problems = await link.poll(event([kw], units=own_units, targets=["north"]))
        assert [cap.cap_kw for cap in await link.caps()] == kept
        assert words in problems[0] if words else not problems


async def test_a_programme_that_gets_no_answer_holds_up_no_event_that_has_its_own_units():
    async with linked() as link:
        link.server.programme = None
        unitless, own = event([700], units=None, targets=["north"]), event([600], targets=["north"], id="f")
        (problem,) = await link.poll(unitless, own)
        assert "programme" in problem and [cap.cap_kw for cap in await link.caps()] == [600]


async def test_a_change_of_the_programmes_units_is_seen_though_its_event_is_the_same():
    async with linked() as link:
        for units, count in ("KW", 0), ("KVA", 1):
            link.server.programme = described(units)
            assert len(await link.poll(event([700], units=None, targets=["north"]))) == count


@pytest.mark.parametrize(
    "body",
    [
        with_periods(event([300], [200], intervalPeriod=CANCELLED), None, {"duration": "PT2H"}),
        with_periods(event([300], intervalPeriod=CANCELLED), DATED),
        with_periods(event([300], [200], intervalPeriod=None), CANCELLED, CANCELLED),
        event([300], intervalPeriod=CANCELLED, duration="P7D"),
    ],
)
def test_a_cancelled_event_gives_no_cap_whatever_its_intervals_say(body):
    assert read(body) == ([], "")


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        (event([300], each="PT0S"), [(0, FOR_GOOD, 300)]),
        (event([300], each="P0D", duration="PT1H"), [(0, 4, 300)]),
        (event([300], duration="PT0S"), [(0, 4, 300)]),
        (with_periods(event([300]), DATED | {"duration": "PT0S"}), [(0, 4, 300)]),
        (event([300], start="0000-01-01T00:00:00Z"), [(1.33, 5.33, 300)]),
        (with_periods(event([300], intervalPeriod=None, createdDateTime="09:30:00"), DATED), [(0, 4, 300)]),
        (event([300], payloadDescriptors=[{"units": 7}], modificationDateTime=0), [(0, 4, 300)]),
    ],
)
def test_a_default_length_or_an_unneeded_field_loses_no_limit(body, expected):
    assert read(body) == (expected, "")


@pytest.mark.parametrize(
    ("body", "kept"),
    [
        (event([300], [200], each="PT0S"), [(0, FOR_GOOD, 300)]),
        (event([300, 200], each="P9999Y"), [(0, FOR_GOOD, 300)]),
        (event([300], start="0001-01-01", duration="PT0S"), []),
        (with_periods(event([300], [200], intervalPeriod=None), CANCELLED, {"duration": "PT1H"}), []),
    ],
)
def test_a_length_with_two_meanings_raises_an_alarm(body, kept):
    caps, problem = read(body)
    assert caps == kept and "`duration`" in problem


@pytest.mark.parametrize(
    ("count", "minutes", "duration"), [(288, 5, "P7D"), (1440, 1, "P7D"), (864, 5, None)]
)
def test_an_event_is_refused_neither_for_its_repeats_nor_for_having_several_payloads(
    count, minutes, duration
):
    body = event(*[[300]] * count, each=f"PT{minutes}M", duration=duration)
    for interval in body["intervals"]:
        others = "IMPORT_CAPACITY_SUBSCRIPTION", "SIMPLE"
        interval["payloads"] += [
            {"type": kind, "values": [kw]} for kind, kw in zip(others, (800, 0), strict=True)
        ]
    caps, problem = read(body, days_later=1.5)
    assert not problem and {kw for start, end, kw in caps if start <= 96 * 2.5 < end} == {300}
