"""Events, written as XML by OpenLEADR and read back, become the right caps and are stored once."""

import random
import re
from dataclasses import asdict
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace
from openleadr.messaging import create_message

from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.settings import Settings
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.api.caps import NO_END, caps_in
from lowmere.replica.api.routes import Transaction
from lowmere.replica.config import OpenAdrConfig
from lowmere.replica.monitoring.openadr import OpenAdrLink, current_link, openadr_alarms
from lowmere.replica.openadr.events import ServerFailure
from lowmere.replica.openadr.events2 import read_list
from lowmere.replica.openadr.stored_caps import Overtaken, store_event_caps
from lowmere.replica.openadr.ven2 import Ven2, read_answer
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.audit import read_changes
from lowmere.store.client import Get, Put
from tests.fields import unused_xml_fields
from tests.openadr.network import caps_of, following, listing
from tests.openadr.vtn import event, running_vtn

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
    xml = re.sub(r"(<ei:signalName>\w+)@(\w+)", own_target, xml)
    xml = xml.replace(">P7D<", ">P1W<")  # as other servers write it
    (listed,) = read_list(read_answer(xml.encode())).events
    found = caps_of(listed, feeders, config, START.timestamp())
    caps = [(f, c.start - FIRST, c.end - FIRST, c.cap_kw) for f, caps in found.caps.items() for c in caps]
    return caps, found.problem


@pytest.mark.parametrize(
    ("values", "how", "expected"),
    [
        ([300, 1000, 500], {}, [("north", 0, 4, 300), ("north", 4, 8, 1000), ("north", 8, 12, 500)]),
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


def test_each_field_of_an_event_changes_its_caps_or_is_named_unless_it_is_a_label():
    def read_xml(xml):
        request_id, (listed,), _ = read_list(read_answer(xml.encode()))
        return request_id, listed[2:], caps_of(listed, TWO, CONFIG, START.timestamp())

    sent = asdict(event("e", [300, 500], start=START, resources=["12"], priority=1))
    xml = create_message("oadrDistributeEvent", vtn_id="VTN", request_id="r", events=[sent])
    others = {"eventStatus": "cancelled", "testEvent": "true", "signalName": "SIMPLE", "signalType": "delta"}
    others |= {"siScaleCode": "M", "oadrResponseRequired": "never", "ac": "false"}
    assert {each.rpartition("/")[2] for each in unused_xml_fields(xml, read_xml, others)} == {
        *("vtnID", "createdDateTime", "modificationDateTime", "marketContext", "priority", "signalID"),
        *("text", "hertz", "voltage", "ac"),  # an interval's ID, and the supply's description
    }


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
    follower = await following(ONE, CONFIG, START.timestamp())
    caps = [
        TemporaryCap(FIRST, end, 300, 0, name)
        for end, name in [(NO_END, "storm"), (NO_END, ""), (FIRST + 1, "ending")]
    ]
    follower._client.put(layout.CAPS + "north", encode(caps))
    (problem,) = await follower._unlisted()
    await follower._ven.close()
    assert "storm" in problem


def test_an_error_with_no_events_is_not_taken_for_an_empty_list():
    refusal = {"response_code": 463, "response_description": "who?", "request_id": "r"}
    xml = create_message("oadrDistributeEvent", vtn_id="VTN", request_id="r", events=[], response=refusal)
    with pytest.raises(ServerFailure, match="463 who"):
        read_answer(xml.encode())


@pytest.mark.parametrize("ids", [("4.1", "4.10"), ("417", "0417"), ("1.2", "1.2.3"), ("True", "true")])
def test_resource_ids_that_look_like_numbers_stay_apart(ids):
    config = replace(CONFIG, resources=dict(zip(ids, TWO, strict=True)))
    for resource, feeder_id in config.resources.items():
        assert read([300], TWO, config, resources=[resource]) == ([(feeder_id, 0, 4, 300)], "")


@pytest.mark.slow
async def test_events_are_listed_under_their_ids_as_written(tmp_path):
    with running_vtn(tmp_path) as vtn:
        for name in "007", "7", "4.10":
            vtn.send(event(name, [300]))
        files = (str(tmp_path / name) for name in ("ven.crt", "ven.key", "vtn-authority.crt"))
        ven = Ven2(OpenAdrConfig(vtn.url, "lowmere", None, *files, xml_signatures=True))
        listed = await ven.events([])
        await ven.close()
    assert sorted(each.event_id for each in listed.events) == ["007", "4.10", "7"]


def test_a_power_keeps_its_unit_after_a_signal_that_has_none():
    def edit(sent):
        sent["event_signals"][:0] = asdict(event("e", [1], start=START, **LEVEL))["event_signals"]

    assert read([0.3], scale="M", edit=edit) == ([("north", 0, 4, 300)], "")


@pytest.mark.parametrize("seed", range(20))
def test_each_interval_is_capped_from_its_own_start_or_else_from_the_end_of_the_last(seed):
    rng, expected, end, quarter = random.Random(seed), [], 0, timedelta(minutes=15)
    for _ in range(rng.randrange(2, 6)):
        start = end + (end and rng.choice([0, rng.randrange(1, 50)]))
        expected.append(("north", start, end := start + rng.randrange(1, 9), rng.randrange(100, 900)))

    def edit(sent):
        sent["active_period"]["duration"], last = end * quarter, 0
        for interval, (_, first, until, _) in zip(
            sent["event_signals"][0]["intervals"], expected, strict=True
        ):
            interval["dtstart"] = None if first == last and rng.random() < 0.5 else START + first * quarter
            interval["duration"], last = (until - first) * quarter, until

    assert read([kw for *_, kw in expected], edit=edit) == (expected, "")


def test_an_active_period_that_differs_from_the_intervals_is_named():
    caps, problem = read([300], edit=lambda sent: sent["active_period"].update(dtstart=START.replace(hour=5)))
    assert caps == [("north", 0, 4, 300)] and "`eiActivePeriod`: found 2040-01-01 05:00:00 to" in problem


def test_one_replica_that_reaches_the_server_is_enough_and_a_fast_clock_hides_no_outage():
    def kinds(*synced_s):
        links = [OpenAdrLink("a", "https://vtn", 120, each) for each in synced_s]
        return [alarm.kind for alarm in openadr_alarms(current_link(links, 1000), 1000)]

    assert kinds() == kinds(None, 500, 990) == kinds(990, 9000) == []
    assert kinds(None) == kinds(500, 870) == kinds(500, 9000) == kinds(9000) == ["openadr_unreachable"]


async def test_caps_are_stored_once_and_an_older_list_is_fenced():
    client = listing(ONE)
    call, key = Transaction("me", client, None, SimulatedClock(START.timestamp())), layout.CAPS + "north"
    turn = [Put(layout.OPENADR_TURN, b""), Put(layout.SETTINGS, encode(Settings(0)))]
    old, cap = (await client.txn((), turn)).revision, TemporaryCap(FIRST, FIRST + 4, 300, 0, "e")
    new = (await client.txn((), turn)).revision
    for _ in range(2):
        await store_event_caps(call, {"north": [cap]}, (), new)
    with pytest.raises(Overtaken):
        await store_event_caps(call, {"north": []}, (), old)
    assert caps_in(*await client.read(Get(key)), FIRST) == [replace(cap, announced=FIRST - 1)]
    assert len(await read_changes(client, 9)) == 1


@pytest.mark.parametrize(("dropped_s", "count"), [(120, 0), (290, 1), (610, 2)])
async def test_an_event_that_is_dropped_at_its_end_stays_stored_for_the_rest_of_that_quarter_hour(
    dropped_s, count
):
    sent = asdict(event("e", [300, 300], start=START, hours=1 / 12))
    xml = create_message("oadrDistributeEvent", vtn_id="VTN", request_id="r", events=[sent])
    caps = caps_of(read_list(read_answer(xml.encode())).events[0], ONE, CONFIG, START.timestamp()).caps
    turn, client = [Put(layout.OPENADR_TURN, b""), Put(layout.SETTINGS, encode(Settings(0)))], listing(ONE)
    fence = (await client.txn((), turn)).revision
    for later_s, wanted in (0, caps["north"]), (dropped_s, []):
        call = Transaction("me", client, None, SimulatedClock(START.timestamp() + later_s))
        await store_event_caps(call, {"north": wanted}, (), fence)
    assert len(caps_in(*await client.read(Get(layout.CAPS + "north")), FIRST)) == count


def test_an_event_at_the_usual_cap_is_stored_so_that_it_holds_if_that_rises_while_the_server_is_away():
    assert read([1000]) == ([("north", 0, 4, 1000)], "")
