"""Each kind of source against a stand-in device: the value, and above all its age."""

import asyncio
import contextlib
import json
import math
import time
from datetime import UTC, datetime

import pytest

from lowmere.core.protocol.meter_messages import PostedAges, StampedAges
from lowmere.devices.meters import samples
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.meter.commissioning import Observed, findings
from lowmere.meter.config import MeterConfig, open_source
from lowmere.runtime.clock import WallClock
from lowmere.runtime.config import BadConfig
from tests.devices.modbus import SubstationMeter, exported_watts
from tests.devices.mqtt import PASSWORD, USERNAME, Broker, MqttFarm
from tests.devices.sunspec import METER, SunSpecFarm
from tests.meter.stalling import StallingProxy

MQTT = {"kind": "mqtt", "host": "m", "topic": "t", "unit": "W"}
CLOCK = WallClock()
CAP_KW = 45_000


@pytest.fixture
async def opened(tmp_path):
    async with contextlib.AsyncExitStack() as stack:

        def open_table(table):
            config = MeterConfig("north", "main", 900, ("a:1",), "00" * 32, source=table)
            source = open_source(tmp_path / "meter.toml", config, CLOCK)
            stack.push_async_callback(source.close)
            return source

        yield open_table


async def next_sample(source):
    async with asyncio.timeout(30):
        while True:
            with contextlib.suppress(OSError):
                if sample := await source.read():
                    return sample
            await asyncio.sleep(0.02)


@pytest.mark.parametrize(
    ("kind", "word_order", "words", "number"),
    [
        ("int16", "big", [0xFF38], -200),
        ("uint16", "big", [0xFF38], 65336),
        ("int32", "big", [0xFFFE, 0x7960], -100_000),
        ("uint32", "little", [0x86A0, 0x0001], 100_000),
        ("float32", "big", [0x449A, 0x5000], 1234.5),
        ("float32", "little", [0x5000, 0x449A], 1234.5),
        ("int64", "big", [0, 1, 0, 2], 2**32 + 2),
        ("float64", "little", [0, 0, 0x4A00, 0x4093], 1234.5),
    ],
)
async def test_a_register_of_any_type_is_scaled_and_signed(opened, kind, word_order, words, number):
    with SubstationMeter(lambda: words) as meter:
        table = meter.source_table | {"type": kind, "word_order": word_order, "scale": 0.5, "sign": -1}
        assert (await opened(table).read()).kw == -0.5 * number


@pytest.mark.parametrize(
    ("kind", "words"), [("int16", [0x8000]), ("uint32", [0xFFFF] * 2), ("float32", [0x7FC0, 0])]
)
async def test_a_registers_mark_for_no_value_is_no_reading(opened, kind, words):
    with SubstationMeter(lambda: words) as meter, pytest.raises(OSError, match="has no value"):
        await opened(meter.source_table | {"type": kind, "word_order": "big"}).read()


async def test_the_wrong_table_is_refused_in_words_that_name_the_meter(opened):
    with SubstationMeter(lambda: [1, 1]) as meter, pytest.raises(OSError, match="unit 7, refuses"):
        await opened(meter.source_table | {"table": "holding"}).read()


async def test_a_slow_answer_makes_a_reading_old(opened):
    with SubstationMeter(lambda: exported_watts(812.5)) as meter:
        meter.delay_s = 0.5
        sample = await opened(meter.source_table).read()
    assert sample.kw == 812.5
    assert CLOCK.uptime_s() - sample.taken_s >= 0.5


async def test_an_unplugged_meter_gives_a_reason_and_never_its_last_value(opened):
    with SubstationMeter(lambda: exported_watts(700)) as meter:
        results = samples(opened(meter.source_table), 0.01)
        assert (await anext(results)).kw == 700
        meter.unplug()
        assert all(["the meter at" in await anext(results) for _ in range(3)])


async def test_a_sunspec_meter(opened):
    with SunSpecFarm() as farm:
        table = {"kind": "sunspec", "host": LOOPBACK, "port": farm.port, "unit": METER, "scale": 40}
        assert (await opened(table).read()).kw == 40 * farm.demand_kw


@pytest.mark.parametrize(
    ("table", "complaint"),
    [
        (None, "`source` is missing"),
        ({"kind": "dnp3"}, "`source.kind` is 'dnp3'"),
        ({"kind": "modbus", "host": "m", "address": 1, "type": "int16"}, "`scale`"),
        ({"kind": "modbus", "host": "m", "address": 1, "type": "int24", "scale": 1}, "`source.type`"),
        ({"kind": "sunspec", "host": "m", "scale": -1}, "`scale` is -1"),
        ({"kind": "sunspec", "host": "m", "scale": math.inf}, "`scale` is inf"),
        (MQTT, "`time_path` is missing"),
        (MQTT | {"time_path": "at", "password_file": "p"}, "`source.username`"),
    ],
)
async def test_a_bad_table_is_refused_by_its_key(opened, table, complaint):
    with pytest.raises(BadConfig, match=complaint):
        opened(table)


class Publisher:
    """Sends to the topic `head` of a real broker."""

    def __init__(self, broker, client):
        self.broker, self._client = broker, client
        self.table = {"kind": "mqtt", "host": LOOPBACK, "port": broker.port, "topic": "head", "unit": "kW"}
        self.table |= {"path": "kw", "is_prompt": True}

    async def send(self, retain=False, **payload):
        await asyncio.to_thread(self._client.publish, "head", json.dumps(payload), retain)

    async def restart_broker(self):
        self._client.subscribed.clear()
        self.broker.start()
        assert await asyncio.to_thread(self._client.subscribed.wait, 30)

    async def first_sample(self, source, **payload):
        """Keeps sending until the source has subscribed, and then lets it fall silent."""
        seen = []
        async with asyncio.timeout(30):
            while not seen:
                await self.send(**payload)
                with contextlib.suppress(OSError):
                    seen += filter(None, [await source.read()])
                await asyncio.sleep(0.05)
            await self.send(**payload | {"kw": -1})
            while (await next_sample(source)).kw >= 0:
                pass
        return seen[0]


@pytest.fixture
def publisher(tmp_path):
    with Broker(tmp_path) as broker, MqttFarm(broker) as client:
        yield Publisher(broker, client)


@pytest.mark.tools
async def test_mqtt_gives_each_message_once_and_no_retained_one(opened, publisher, tmp_path):
    await publisher.send(retain=True, kw=111)
    (tmp_path / "password").write_text(PASSWORD)
    secure = {"port": publisher.broker.tls_port, "ca": str(publisher.broker.ca), "username": USERNAME}
    source = opened(publisher.table | secure | {"password_file": "password", "scale": 2})
    with pytest.raises(OSError, match="retained values don't count"):
        while True:
            assert await source.read() is None
            await asyncio.sleep(0.05)
    assert (await publisher.first_sample(source, kw=400)).kw == 800
    assert await source.read() is None


@pytest.mark.tools
async def test_an_mqtt_message_that_waited_in_a_buffer_is_as_old_as_that(opened, publisher):
    async with StallingProxy(publisher.broker.port) as proxy:
        source = opened(publisher.table | {"port": proxy.port})
        await publisher.first_sample(source, kw=1)
        proxy.down.clear()
        await publisher.send(kw=2)
        sent_s = CLOCK.uptime_s()
        await asyncio.sleep(1.5)
        proxy.down.set()
        sample = await next_sample(source)
    assert sample.kw == 2
    assert sample.taken_s <= sent_s + 0.5  # The broker may pass a message on a moment after it confirms it.


@pytest.mark.tools
@pytest.mark.parametrize(
    "stamp", [float, lambda s: round(1e3 * s), lambda s: datetime.fromtimestamp(s, UTC).isoformat()]
)
async def test_an_mqtt_payloads_time_shows_its_age_though_that_clock_is_fast(opened, publisher, stamp):
    source = opened(publisher.table | {"time_path": "at"})
    await publisher.first_sample(source, kw=1, at=stamp(time.time() + 100))
    await publisher.send(kw=2, at=stamp(time.time() + 100 - 60))
    assert CLOCK.uptime_s() - (await next_sample(source)).taken_s > 50

    await publisher.send(kw=3, at="2027-01-05T10:00:00")
    with pytest.raises(OSError, match="no usable time"):
        while not await source.read():
            await asyncio.sleep(0.05)


@pytest.mark.tools
async def test_mqtt_comes_back_after_the_broker_does(opened, publisher):
    source = opened(publisher.table)
    await publisher.first_sample(source, kw=1)
    publisher.broker.kill()
    with pytest.raises(OSError, match="no connection to the MQTT broker"):
        while not await source.read():
            await asyncio.sleep(0.05)
    await publisher.restart_broker()
    assert (await publisher.first_sample(source, kw=5)).kw == 5


def steady(kw, step_kw=1.0, age_s=0.1, count=15):
    return [Observed(kw + step_kw * (second % 2), age_s, second) for second in range(count)]


@pytest.mark.parametrize(
    ("readings", "expect_kw", "advice"),
    [
        (steady(30_000), None, []),
        (steady(30_000), 30_300, []),
        (steady(-5_000), -5_000, []),
        (steady(-30_000), None, ["reverse `sign`"]),
        (steady(30, 0.01), None, ["times the cap"]),
        (steady(30e6), None, ["times the cap"]),
        (steady(-30e6), 30_000, ["reverse `sign`", "Multiply `scale` by 0.001"]),
        (steady(10_000), 30_000, ["all three phases"]),
        (steady(29_000), 30_000, ["0.9667 times"]),
        (steady(0, 0), 30_000, ["0 times", "stuck"]),
        (steady(30_000, age_s=40), None, ["40 s old"]),
        (steady(30_000, count=5), None, ["No reading came for 11 s (it is silent)"]),
        (steady(30_000, 0)[::4], None, ["stuck"]),
        ([Observed(30_000 + each, 0.1, each) for each in (0.3, 5.31, 11.32)], None, []),
        ([], None, ["No reading in 15 s: it is silent"]),
    ],
)
def test_each_mistake_of_installation_is_named(readings, expect_kw, advice):
    found = findings(readings, "it is silent", 15, CAP_KW, expect_kw)
    assert len(found) == len(advice) and all(map(str.__contains__, found, advice)), found


def test_a_slow_clock_makes_readings_old_and_a_fast_one_hides_no_delay():
    assert StampedAges().age_s(0, 1000, 970) == 30
    ages = StampedAges()
    assert ages.age_s(0, 1000, 1090) == 0
    assert ages.age_s(60, 1060, 1091) == 59
    assert ages.age_s(9000, 10_000, 10_000) == 90  # after a long silence


def test_setting_our_own_clock_right_ages_no_reading():
    ages = StampedAges()
    ages.age_s(0, 910, 1000)
    assert ages.age_s(1, 1001, 1001) == 0
    ages = StampedAges()
    ages.age_s(0, 1090, 1090)  # Both go by one time server.
    assert ages.age_s(1, 1001, 1001) == 0


def test_a_clock_that_is_refused_as_too_fast_hides_no_delay_either():
    ages = PostedAges()
    assert ages.age_s(0, 1000, 1130) is None
    assert ages.age_s(60, 1060, 1131) == 59


def test_forgetting_a_refused_stamp_forgets_no_other_lead():
    ages = PostedAges()
    assert [ages.age_s(0, 1000, stamp_s) for stamp_s in (1090, 4600, 1000)] == [0, None, 90]


def test_a_clock_that_was_set_right_is_believed_again():
    ages = StampedAges()
    ages.age_s(0, 1000, 1090)
    assert [ages.age_s(after_s, 1000 + after_s, 1000 + after_s) for after_s in range(1, 6)] == [
        90,
        90,
        90,
        0,
        0,
    ]


@pytest.mark.tools
async def test_an_mqtt_payload_whose_time_is_an_hour_ahead_is_refused(opened, publisher):
    source = opened(publisher.table | {"time_path": "at"})
    await publisher.first_sample(source, kw=1, at=time.time())
    await publisher.send(kw=2, at=time.time() + 3600)
    with pytest.raises(OSError, match="s ahead, but may be 120 s ahead at most"):
        while not await source.read():
            await asyncio.sleep(0.05)


@pytest.mark.tools
@pytest.mark.parametrize("ahead_s", [0, 60])
async def test_the_check_refuses_stamps_from_the_future(opened, publisher, ahead_s):
    source = opened(publisher.table | {"time_path": "at"})
    await publisher.first_sample(source, kw=1, at=time.time() + ahead_s)
    readings = [Observed(500.0 + second, 0.1, second, source.ahead_s) for second in range(30)]
    assert ["can hide a delay" in each for each in findings(readings, "", 30, 1000.0, None)] == [True] * bool(
        ahead_s
    )


@pytest.mark.parametrize(("held_s", "is_refused"), [(5, False), (14, True)])
def test_the_check_refuses_a_value_that_holds_for_so_long_that_it_counts_as_stuck(held_s, is_refused):
    readings = [Observed(500.0 + second // held_s, 0.1, second) for second in range(30)]
    assert any("stuck" in each for each in findings(readings, "", 30, 1000.0, None)) == is_refused
