"""A link that is full is not taken for a failure, since the redials would keep it full."""

import asyncio
import contextlib
import socket
from collections.abc import Callable

import pytest

from lowmere.client.connection import dialler
from lowmere.client.dials import REDIAL_AFTER, Dials
from lowmere.client.silence import LONGEST_WAIT_S, SilenceLimits
from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.messages import PadStock, StockSketch, TickReport, TickTiming
from lowmere.replica.link.batches import SILENT_BEATS, Link, Wire
from lowmere.replica.ownership.patience import MOST_SILENT_BEATS, SLOW_BEATS, Patience
from lowmere.runtime.pki.tls import trusting
from lowmere.runtime.tcp_info import TcpInfo
from tests.secagg.live_rig import Feeder
from tests.secagg.test_live_overload import share_one_link

IDLE = TcpInfo(0, 40_000, 10_000, 0, 0, 0, 20_000, 0)


async def outlives_s(gaps_s: list[float], patience: Patience | None = None) -> float:
    """For how long a link with beats of 1 s lasts in silence, after hearing its peer at these gaps."""
    loop, heard_s = asyncio.get_running_loop(), []

    async def receive() -> bytes:
        heard_s.append(loop.time())
        await (asyncio.sleep(gaps_s.pop(0)) if gaps_s else asyncio.Future())
        return encode([])

    link = Link(Wire(lambda data: asyncio.sleep(0), receive), beat_s=1.0)
    link.patience = patience or link.patience
    await link.run(print)
    assert not gaps_s
    return loop.time() - heard_s[-1]


async def test_a_link_that_keeps_outliving_silences_outlives_longer_ones_but_not_for_one_pause_or_for_good():
    assert await outlives_s([0.9] * 20) <= SILENT_BEATS + 1
    assert await outlives_s([3.9] * 3 + [7] * 3 + [20]) > 20
    assert await outlives_s([3.9]) <= SILENT_BEATS + 1
    assert await outlives_s([3.9] * 3 + [0.9] * 2 * SLOW_BEATS) <= SILENT_BEATS + 1


async def test_a_link_that_keeps_being_lost_and_made_again_is_given_longer():
    patience = Patience()
    lasted_s = [await outlives_s([2.9], patience) for _ in range(5)]
    assert lasted_s[0] <= SILENT_BEATS + 1 and lasted_s[-1] > 3 * SILENT_BEATS


async def silent_link(tcp_info: Callable[[], TcpInfo]) -> float:
    """For how long a link with beats of 1 s lasts, on which no whole batch comes."""
    began_s = asyncio.get_running_loop().time()
    await Link(Wire(lambda data: asyncio.sleep(0), asyncio.Future, tcp_info), beat_s=1.0).run(print)
    return asyncio.get_running_loop().time() - began_s


async def test_a_link_may_be_silent_for_longer_behind_a_full_queue_but_not_on_a_long_path():
    assert (
        await silent_link(lambda: IDLE._replace(trip_us=700_000, least_trip_us=650_000)) <= SILENT_BEATS + 1
    )
    assert 20 < await silent_link(lambda: IDLE._replace(trip_us=1_000_000)) <= MOST_SILENT_BEATS + 1


async def test_a_link_lasts_while_packets_of_a_long_batch_keep_coming_and_no_longer():
    loop = asyncio.get_running_loop()
    stops_s = loop.time() + 100
    await silent_link(lambda: IDLE._replace(data_packets_in=int(2 * min(loop.time(), stops_s))))
    assert stops_s < loop.time() <= stops_s + SILENT_BEATS + 2


@pytest.mark.parametrize("is_reached", [True, False])
async def test_a_farm_dials_an_address_again_only_if_its_first_dial_has_not_reached_it(is_reached):
    with socket.create_server(("127.0.0.1", 0)) as stalled:
        connect = dialler(trusting(None)) if is_reached else hanging
        dials, address = Dials(connect, print), f"127.0.0.1:{stalled.getsockname()[1]}"
        assert dials.start(address, 1.0)
        await asyncio.sleep(REDIAL_AFTER + 1)
        assert dials.start(address, 1.0) != is_reached
        dials.close()
        await asyncio.sleep(1)


@contextlib.asynccontextmanager
async def hanging(address: str):
    yield await asyncio.Future()


def test_after_a_slow_handshake_a_ping_has_longer_to_be_answered_but_not_for_good():
    limits = SilenceLimits(5.0)
    limits.shook_hands(0.0, took_s=8.0)
    assert limits.is_slow(1.0) and limits.waits_s(1.0, True)[1] == 16
    assert not limits.is_slow(LONGEST_WAIT_S) and limits.waits_s(LONGEST_WAIT_S, True)[1] == 2


def test_a_farm_whose_link_is_full_waits_as_long_as_it_may_for_its_welcome():
    limits = SilenceLimits(5.0)
    limits.shook_hands(0.0, took_s=20.0)
    assert limits.greeting_s == LONGEST_WAIT_S


def test_a_cold_start_on_a_slow_link_holds_up_no_reply_for_a_whole_tick():
    waits_s = share_one_link(feeder := Feeder(60), stocks_per_s=3)
    feeder.run(3)
    assert max(waits_s) < PERIOD_S


def test_a_deal_that_is_still_going_on_is_not_begun_again_for_late_sketches():
    def delay_s(farm, reply) -> float:
        is_first_sketch = isinstance(reply, StockSketch) and not reply.first
        return 45.0 if is_first_sketch else 2.0 * isinstance(reply, PadStock)

    (feeder := Feeder(100)).delay_s = delay_s
    feeder.datagram_delays_s = lambda farm, message: [0.0]
    assert not feeder.run(18)[-1].absent.any() and feeder.owner.deals.count == 1


def test_a_late_report_that_comes_by_three_paths_has_its_timer_set_once_a_tick():
    (feeder := Feeder(20)).run(3)
    late = feeder.farms[0]

    def delays_s(farm, message) -> list[float]:
        return [2.0, 3.0, 4.0] if farm is late and isinstance(message, TickReport) else [0.0]

    feeder.datagram_delays_s, feeder.log = delays_s, []
    feeder.run(5)
    assert (
        4
        <= sum(site_id == late.site_id and isinstance(each, TickTiming) for site_id, each in feeder.log)
        <= 6
    )


def test_a_link_that_drops_a_third_of_its_datagrams_is_given_no_more_deals_to_carry():
    feeder = Feeder(40)
    feeder.run(3)
    feeder.datagram_delays_s = lambda farm, message: [0.5] * (feeder.rng.random() > 1 / 3)
    feeder.run(180)
    assert feeder.owner.deals.count == 1
