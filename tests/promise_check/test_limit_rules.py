"""The rules for limits, meters, clocks, thefts and upgrades pass a sound record, and find one wrong field."""

import pytest

from tests.promise_check.plant import Devices
from tests.promise_check.test_rules import (
    SITE,
    SOUND,
    at_farm,
    call,
    command,
    fault,
    outcome,
    status,
    watched,
)
from tests.promise_check.timeline import Timeline
from tests.promise_check.verdicts import judge

SETTLED = {"kind": "settle", "t": 101, "code": 0, "replicas": 3}
HEARD = at_farm("Ack", 130, round=22, version=1, saved_round=22)  # That round opened at 126 s.
LIMIT = {"kind": "limit", "t": 300, "stored_s": 120, "start": 0, "kw": 30}
LIMIT |= {"direction": "import", "branch_id": "", "site_id": ""}
SUNNY = at_farm("devices", 110, state=Devices(sun_kw=50, solar_fallback_kw=50))
OVERLOAD = {"kind": "overload", "start": 400, "t": 500, "alarmed_s": 420, "later": [["over_cap"]]}
OVERLOAD |= {"alarm": "over_cap", "due_s": 460}
KEEP_FULL = at_farm("keep full", 200, until_s=300)
GUARD = {"kind": "guard", "t": 0, "kw": 100}


def failed(promise, *events):
    return set(judge(Timeline([*SOUND, SETTLED, status(400), *events]))[promise].failures)


def charging(for_s):
    return at_farm("devices", 200, state=Devices(command_kw=20, command_ends_s=200 + for_s))


def of_a_replica(what, trait):
    return fault(trait) | {"what": what, "nodes": ["a"], "traits": [trait], "replicas": 3}


@pytest.mark.parametrize(
    ("promise", "causes", "sound", "wrong"),
    [
        ("ORD-4", [HEARD, LIMIT | {"site_id": "f"}], charging(5), charging(7)),
        ("ORD-4", [HEARD, LIMIT | {"branch_id": "mill"}], charging(60), charging(62)),
        ("ORD-4", [HEARD, charging(9)], LIMIT | {"site_id": "f", "start": 210}, {"start": 190}),
        ("SIG-7", [HEARD, SUNNY], LIMIT | {"direction": "export"}, {"kw": 20}),
        ("REP-9", [fault("format")], status(250, version=None), {"version": 1}),
        ("REP-9", [fault("format")], call(250, "feeder", farm_faults={"f": ["format"]}), {"farm_faults": {}}),
        (
            "DEV-2",
            [],
            {"kind": "page", "t": 200, "is_farmer": False, "shows_figures": False},
            {"shows_figures": True},
        ),
        ("DEV-3", [KEEP_FULL], status(250, keep_full_until_s=300), {"keep_full_until_s": None}),
        ("DEV-3", [KEEP_FULL], status(320, keep_full_until_s=None), {"keep_full_until_s": 300}),
        ("MON-3", [], OVERLOAD, {"alarmed_s": None}),
        ("MON-3", [], OVERLOAD, {"alarmed_s": 481}),
        ("MON-3", [], OVERLOAD, {"later": [["over_cap"], []]}),
        ("MON-8", [], {"kind": "event followed", "start": 200, "t": 220, "is_right": True}, {"t": 250}),
        (
            "MON-8",
            [],
            {"kind": "event followed", "start": 200, "t": 220, "is_right": True},
            {"is_right": False},
        ),
        (
            "MON-8",
            [{"kind": "server away", "start": 200, "t": 260}],
            watched(250, ["openadr_unreachable"]),
            {"alarms": []},
        ),
        ("OPS-6", [], {"kind": "own feeder", "t": 200, "status": 503}, {"status": 403}),
        ("OPS-9", [of_a_replica("clock", "clock")], call(250, "status", owner="b"), {"owner": "a"}),
        ("OPS-9", [of_a_replica("clock", "clock")], outcome(250), {"round": 14400}),
        (
            "REP-6",
            [{"kind": "theft", "start": 200, "t": 300, "stale_digest_code": 2}],
            command(250, kw=0),
            {"kw": 1},
        ),
        (
            "REP-6",
            [],
            {"kind": "theft", "start": 200, "t": 300, "stale_digest_code": 2},
            {"stale_digest_code": 0},
        ),
        (
            "BAK-6",
            [{"kind": "lowered", "t": 200, "farm": "f", "kw": 40}, status(210, share_kw=40, version=None)],
            status(250, share_kw=0, version=None),
            {"share_kw": 70},
        ),
        (
            "REP-1",
            [of_a_replica("upgrade", "membership"), SETTLED | {"t": 301}],
            status(250, limit={"signal": 1}),
            {"limit": {"signal": None}},
        ),
    ],
)
def test_one_wrong_field_breaks_a_promise_that_held(promise, causes, sound, wrong):
    assert failed(promise, *causes, sound | wrong) > failed(promise, *causes, sound)


@pytest.mark.parametrize(
    ("fields", "holds"), [({}, True), ({"guard_kw": 20}, False), ({"source": "meters"}, False)]
)
def test_a_faulty_meter_frees_none_of_the_guard(monkeypatch, fields, holds):
    monkeypatch.setitem(SOUND[0], "layout", "meter")
    sound = {"source": "farms", "guard_kw": 100}
    events = GUARD, fault("meter"), watched(150, **sound | {"guard_kw": 20}), watched(290, **sound | fields)
    lone = [each for each in SOUND if "live" not in each]
    assert (not judge(Timeline([*lone, *events]))["SIG-9"].failures) == holds


def test_a_branch_holds_the_farms_of_those_inside_it(monkeypatch):
    monkeypatch.setitem(SOUND[0], "sites", {"f": SITE | {"branch_id": "pole"}})
    monkeypatch.setitem(SOUND[0], "parents", {"pole": "mill"})
    limit = LIMIT | {"branch_id": "mill"}
    other = at_farm("devices", 0, state=Devices(demand_kw=-100), farm="other")
    assert failed("ORD-4", HEARD, limit, other, charging(62))
