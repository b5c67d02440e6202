"""Events, written as XML by OpenLEADR and read back, become the right caps and are stored once."""

import re
from dataclasses import asdict
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from openleadr.messaging import create_message, parse_message, validate_xml_schema

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.settings import Settings, TemporaryCap
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.api.caps import NO_END, caps_in
from lowmere.replica.api.routes import Transaction
from lowmere.replica.coordinator.config import OpenAdrConfig
from lowmere.replica.monitoring.openadr import OpenAdrLink, current_link, openadr_alarms
from lowmere.replica.openadr.events import ServerFailure, caps_of
from lowmere.replica.openadr.follower import _Follower, _Overtaken, first_lowered, store_event_caps
from lowmere.replica.openadr.ven2 import _answer, _listed
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.audit import read_changes
from lowmere.store.client import Get, Put
from tests.coordinator.test_monitor import Store
from tests.openadr.vtn import event

START = datetime(2040, 1, 1, tzinfo=UTC)
FIRST = int(START.timestamp() // INTERVAL_S)
CONFIG = OpenAdrConfig("https://vtn", "co-op", resources={"12": "north"}, simple_levels=(0.9, 0.75, 0.5))
ONE, TWO = {"north": 1000.0}, {"north": 1000.0, "south": 400.0}
LEVEL = {"signal": ("SIMPLE", "level"), "scale": None}
FRACTION = {"signal": ("LOAD_CONTROL", "x-loadControlCapacity"), "scale": None}


def read(values, feeders=ONE, config=CONFIG, start=START, edit=len, **how):
    edit(sent := asdict(event("e", values, start=start, **how)))
    xml = create_message("oadrDistributeEvent", vtn_id="VTN", request_id="r", events=[sent])
    own_target = r"<ei:eiTarget><ei:resourceID>\2</ei:resourceID></ei:eiTarget>\1"  # OpenLEADR writes none.
    validate_xml_schema(xml := re.sub(r"(<ei:signalName>\w+)@(\w+)", own_target, xml))
    xml = xml.replace(">P7D<", ">P1W<")  # as other servers write it
    (listed,) = _listed(parse_message(xml)[1]).events
    found = caps_of(listed, feeders, config, START.timestamp())
    caps = [(f, c.start - FIRST, c.end - FIRST, c.cap_kw) for f, caps in found.caps.items() for c in caps]
    return caps, found.problem


@pytest.mark.parametrize(
    ("values", "how", "expected"),
    [
        ([300, 1000, 500], {}, [("north", 0, 4, 300), ("north", 8, 12, 500)]),
        ([300_000], {"scale": "none"}, [("north", 0, 4, 300)]),
        ([0.3], {"scale": "M"}, [("north", 0, 4, 300)]),
        ([300], {"scale": None}, [("north", 0, 4, 300)]),
        ([0], {}, [("north", 0, 4, 1)]),
        ([300], {"start": START + timedelta(minutes=10), "hours": 0.25}, [("north", 0, 2, 300)]),
        ([300], {"hours": 168}, [("north", 0, 672, 300)]),
        ([300], {"hours": 0}, [("north", 0, NO_END - FIRST, 300)]),
        ([300], {"feeders": TWO, "resources": ["12"]}, [("north", 0, 4, 300)]),
        ([300], {"feeders": TWO, "resources": ["south"]}, [("south", 0, 4, 300)]),
        ([0.5], {"feeders": TWO, **FRACTION}, [("north", 0, 4, 500), ("south", 0, 4, 200)]),
        ([0, 2], LEVEL, [("north", 4, 8, 750)]),
        ([300], {"test_event": True}, []),
    ],
)
def test_an_event_becomes_caps(values, how, expected):
    assert read(values, **how) == (expected, "")


@pytest.mark.parametrize(
    ("values", "how", "key"),
    [
        ([300], {"feeders": TWO}, "`resourceID` is missing"),
        ([300], {"resources": ["west"]}, "`resourceID`: found west"),
        ([-5], {}, "`signalPayload`: found -5"),
        ([0.3], {"scale": None}, "`signalPayload` has no unit"),
        ([300_000], {"scale": None}, "`signalPayload` has no unit"),
        ([300], {"scale": "m"}, "`itemBase`"),
        ([50], FRACTION, "`signalPayload`: found 50"),
        ([300], {"signal": ("LOAD_DISPATCH", "delta")}, "`signalType`: found LOAD_DISPATCH delta"),
        ([1], {"config": replace(CONFIG, simple_levels=None), **LEVEL}, "`openadr.simple_levels`"),
    ],
)
def test_an_event_that_is_not_understood_names_the_key(values, how, key):
    caps, problem = read(values, **how)
    assert not caps and key in problem


def test_a_known_feeder_is_capped_although_the_event_also_names_an_unknown_one():
    caps, problem = read([300], resources=["12", "west"])
    assert caps == [("north", 0, 4, 300)] and "west" in problem


def test_each_signal_caps_its_own_targets_and_one_that_is_not_understood_is_named():
    def edit(sent):
        for kw, how in (200, {}), (-50, {"signal": ("LOAD_DISPATCH", "delta")}):
            sent["event_signals"] += asdict(event("e", [kw], start=START, **how))["event_signals"]
        for signal, name in zip(sent["event_signals"], TWO, strict=False):
            signal["signal_name"] += f"@{name}"

    caps, problem = read([300], TWO, edit=edit)
    assert caps == [("north", 0, 4, 300), ("south", 0, 4, 200)] and "LOAD_DISPATCH delta" in problem


async def test_a_cap_whose_server_has_no_list_any_more_is_a_problem():
    follower = SimpleNamespace(_client=Store(), _clock=SimulatedClock(START.timestamp()))
    caps = [
        TemporaryCap(FIRST, end, 300, 0, name)
        for end, name in [(NO_END, "storm"), (NO_END, ""), (FIRST + 1, "ending")]
    ]
    follower._client.put(layout.CAPS + "north", encode(caps))
    (problem,) = await _Follower._unlisted(follower)
    assert "storm" in problem


async def test_an_error_with_no_events_is_not_taken_for_an_empty_list():
    async def refused():
        return "oadrDistributeEvent", {"response": {"response_code": 463, "response_description": "who?"}}

    with pytest.raises(ServerFailure, match="463 who"):
        await _answer(refused())


def test_farms_go_to_their_shares_only_from_when_the_cap_is_really_lower():
    before = [TemporaryCap(0, 20, 300, 0)]
    assert first_lowered(before, [TemporaryCap(0, 30, 300, 9)], 10) == 20
    assert first_lowered(before, [TemporaryCap(0, 20, 400, 9)], 10) is None
    assert first_lowered(before, [TemporaryCap(0, 20, 200, 9)], 10) == 10


def test_one_replica_that_reaches_the_server_is_enough_and_a_fast_clock_hides_no_outage():
    def kinds(*synced_s):
        links = [OpenAdrLink("a", "https://vtn", 120, each) for each in synced_s]
        return [alarm.kind for alarm in openadr_alarms(current_link(links, 1000), 1000)]

    assert kinds() == kinds(None, 500, 990) == kinds(990, 9000) == []
    assert kinds(None) == kinds(500, 870) == kinds(500, 9000) == kinds(9000) == ["openadr_unreachable"]


async def test_caps_are_stored_once_and_an_older_list_is_fenced():
    client = Store()
    call, key = Transaction("me", client, None, SimulatedClock(START.timestamp())), layout.CAPS + "north"
    turn = [Put(layout.OPENADR_TURN, b""), Put(layout.SETTINGS, encode(Settings(0)))]
    old, cap = (await client.txn((), turn)).revision, TemporaryCap(FIRST, FIRST + 4, 300, 0, "e")
    new = (await client.txn((), turn)).revision
    for _ in range(2):
        await store_event_caps(call, "north", [cap], (), new)
    with pytest.raises(_Overtaken):
        await store_event_caps(call, "north", [], (), old)
    assert caps_in(*await client.read(Get(key)), FIRST) == [replace(cap, announced=FIRST - 1)]
    assert len(await read_changes(client, 9)) == 1
