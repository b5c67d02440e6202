"""A message to every farm is paced on a narrow link, and is hardly held up on a wide one."""

import asyncio
import functools
import random
import socket
from dataclasses import dataclass, field
from types import SimpleNamespace

import pytest

from lowmere.core.protocol.messages import Check
from lowmere.core.protocol.settings import Timings
from lowmere.replica.link.gateway import frame
from lowmere.replica.relay.send_rate import KEPT_S
from lowmere.replica.relay.send_window import SHARE_BYTES, SendWindow
from lowmere.runtime.tcp_info import TcpInfo, tcp_info
from tests.open_bugs import still_open
from tests.schedules.loop import JumpingLoop

PACKET, RESEND_S, COMPUTE_S = 1500, 1.0, 2.0
OPENING = bytes(5 * PACKET)
CHECK = frame(Check(1, 1, 0, (bytes(2500),), (), 1.0, b"", 1))
WIDE = 1.25e9  # bytes a second


def in_virtual_time(test):
    @functools.wraps(test)
    def run(**arguments):
        with asyncio.Runner(loop_factory=JumpingLoop) as runner:
            runner.run(test(**arguments))

    return run


def now_s() -> float:
    return asyncio.get_running_loop().time()


@dataclass
class Queue:
    """The slowest point of a path."""

    bytes_per_s: float
    most_bytes: float = float("inf")
    free_s: float = 0.0
    longest_s: float = 0.0
    dropped: int = 0

    def passes_s(self, at_s: float) -> float | None:
        """When a packet that comes at this time is through; None if it is dropped."""
        if (wait_s := max(self.free_s - at_s, 0)) * self.bytes_per_s > self.most_bytes:
            self.dropped += 1
            return None
        self.longest_s, self.free_s = max(self.longest_s, wait_s), at_s + wait_s + PACKET / self.bytes_per_s
        return self.free_s


@dataclass(eq=False)
class Line:
    """A TCP connection, through a shared queue and then the farm's own."""

    shared: Queue
    trip_s: float = 0.04
    own: Queue = field(default_factory=lambda: Queue(WIDE))
    wakes_s: float = 0.0  # as a mobile modem does
    error_s: float = 0.0  # in its least round trip
    frames: list[bytes] = field(default_factory=list)
    acks_s: list[float] = field(default_factory=list)
    lost: int = 0
    resent: int = 0

    def write(self, framed: bytes) -> None:
        self.frames.append(framed)
        for _ in range(0, len(framed), PACKET):
            self._send()
        for _ in range(0, SHARE_BYTES * (framed is CHECK), PACKET):
            asyncio.get_running_loop().call_later(COMPUTE_S, lambda: self.shared.passes_s(now_s()))

    def _send(self, is_again: bool = False) -> None:
        self.lost, self.resent = self.lost - is_again, self.resent + is_again
        if at_s := self.shared.passes_s(now_s()):
            self.acks_s.append(self.own.passes_s(at_s) + self.trip_s + self.wakes_s)
        else:
            self.lost += 1
            asyncio.get_running_loop().call_later(RESEND_S, self._send, True)

    def tcp_info(self) -> TcpInfo:
        acked = sum(at_s <= now_s() for at_s in self.acks_s)
        unacked = len(self.acks_s) - acked + self.lost
        return TcpInfo(
            unacked, 0, 0, self.resent, acked * PACKET, 0, round((self.trip_s + self.error_s) * 1e6), 0
        )


async def broadcast_s(windows: list[SendWindow], lines: list[Line], framed: bytes = OPENING) -> float:
    """For how long the last farm's frame is held."""
    began_s = now_s()
    for row, line in enumerate(lines):
        line.frames.clear()
        windows[row % len(windows)].write(line, "feeder", framed)
    while not all(line.frames for line in reversed(lines)):
        await asyncio.sleep(0.05)
    return now_s() - began_s


@pytest.mark.parametrize("mbit_s", [1, 3, 30])
@in_virtual_time
async def test_openings_for_900_farms_keep_a_narrow_link_busy_and_lose_few_packets(mbit_s):
    link = Queue(mbit_s * 1e6 / 8, most_bytes=max(200e3, mbit_s * 1e6 / 16))
    windows, lines = [SendWindow(lambda: 150) for _ in range(6)], [Line(link) for _ in range(900)]
    for _ in range(2):
        assert await broadcast_s(windows, lines) < 1.2 * 900 * len(OPENING) / link.bytes_per_s
        await asyncio.sleep(60)
    assert link.dropped < 0.05 * sum(len(line.acks_s) for line in lines)


@pytest.mark.parametrize(
    "mbit_s", [3, pytest.param(10, marks=still_open("a short queue makes nothing late, so no rate is set"))]
)
@in_virtual_time
async def test_checks_go_slowly_enough_for_their_shares_which_are_longer_and_come_later(mbit_s):
    link = Queue(mbit_s * 1e6 / 8, most_bytes=200e3)
    windows, lines = [SendWindow(lambda: 150) for _ in range(6)], [Line(link) for _ in range(900)]
    for _ in range(3):
        for framed in bytes(2 * PACKET), CHECK:
            assert await broadcast_s(windows, lines, framed) < Timings().check_window_s / 2
            await asyncio.sleep(60)
    assert link.dropped < 0.15 * 3 * 900 * SHARE_BYTES / PACKET


@in_virtual_time
async def test_a_link_that_has_been_widened_is_paced_no_more_after_some_hours():
    link, windows = Queue(3e6 / 8), [SendWindow(lambda: 900)]
    lines = [Line(link) for _ in range(900)]
    await broadcast_s(windows, lines)
    assert windows[0].rate.bytes_per_s < 2 * link.bytes_per_s
    link.bytes_per_s = WIDE
    await asyncio.sleep(KEPT_S)
    assert await broadcast_s(windows, lines) < 10 * 0.05


@in_virtual_time
async def test_a_full_link_is_noticed_though_most_farms_connected_while_it_was_full():
    link = Queue(3e6 / 8, most_bytes=200e3)
    lines = [Line(link, error_s=min(row / 300, 1.0)) for row in range(900)]
    await broadcast_s([SendWindow(lambda: 900)], lines)
    assert link.dropped < 0.05 * sum(len(line.acks_s) for line in lines)


@in_virtual_time
async def test_a_queue_that_is_too_short_to_delay_anything_still_passes_most_packets():
    link = Queue(3e6 / 8, most_bytes=30e3)
    await broadcast_s([SendWindow(lambda: 900)], lines := [Line(link) for _ in range(900)])
    assert link.dropped < sum(len(line.acks_s) for line in lines)


@in_virtual_time
async def test_on_a_wide_link_a_relays_first_burst_takes_ten_round_trips_and_the_next_two():
    link, windows = Queue(WIDE), [SendWindow(lambda: 7000)]
    lines = [Line(link) for _ in range(7000)]
    assert await broadcast_s(windows, lines) < 10 * 0.05
    await asyncio.sleep(3600)
    assert await broadcast_s(windows, lines) < 2.1 * 0.05


@pytest.mark.parametrize(
    "describe",
    [
        lambda chance: {"trip_s": 0.7},
        lambda chance: {"trip_s": chance.choice([0.02, 0.7])},
        lambda chance: {"own": Queue(128e3 / 8)},
        lambda chance: {"wakes_s": chance.uniform(0, 0.5)},
        lambda chance: {"wakes_s": 1e6 * (chance.random() < 0.5)},
    ],
    ids=["satellites", "half on satellites", "slow lines", "mobile lines", "half are gone"],
)
@in_virtual_time
async def test_farms_own_lines_are_not_taken_for_a_narrow_link(describe):
    link, chance = Queue(WIDE), random.Random(0)
    lines = [Line(link, **describe(chance)) for _ in range(1000)]
    assert await broadcast_s([SendWindow(lambda: 1000)], lines) < Timings().upload_window_s


@in_virtual_time
async def test_a_held_farms_frames_keep_their_order_and_other_farms_and_feeders_do_not_wait_for_them():
    link, window = Queue(3e6 / 8), SendWindow(lambda: 200)
    *lines, pinged, keeper = (Line(link) for _ in range(200))
    for line in lines:
        window.write(line, "large", OPENING)
        window.write(line, "large", b"short")
    window.write(pinged, "large", b"short")
    window.write(keeper, "small", OPENING)
    assert pinged.frames and not lines[-1].frames
    assert window.take_back(lines.pop()) == [OPENING, b"short"]
    await asyncio.sleep(0.2)
    assert keeper.frames and not lines[20].frames
    await asyncio.sleep(10)
    assert all(line.frames == [OPENING, b"short"] for line in lines)


def test_the_kernels_counts_are_read_from_a_real_connection():
    with socket.create_server(("127.0.0.1", 0)) as port, socket.create_connection(port.getsockname()) as ours:
        stream = SimpleNamespace(get_extra_info=lambda name: ours)
        with port.accept()[0] as theirs:
            before = tcp_info(stream)
            ours.sendall(bytes(5000))
            theirs.recv(5000, socket.MSG_WAITALL)
            theirs.send(b".")
            ours.recv(1)
            after = tcp_info(stream)
    assert (after.acked_bytes - before.acked_bytes, after.unacked_packets, after.unsent_bytes) == (5000, 0, 0)
    assert 0 < after.least_trip_us <= after.trip_us + 1
    assert (before.data_packets_in, after.data_packets_in) == (0, 1) and tcp_info(stream) is None
