"""The farms of `benchmarks/signal`: real controllers and links, many to a process, with idle batteries."""

import asyncio
import math
import random
import socket
import struct
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import uvloop

from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.local import warm_up
from lowmere.core.protocol.live_sum.messages import DealPads, StockTags
from lowmere.core.protocol.messages import FromFarm, Pong, ToFarm
from lowmere.core.protocol.signal_messages import Signal
from lowmere.farm.config import FarmConfig, read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.runtime.clock import WallClock

History = tuple[int, np.ndarray, np.ndarray]  # the first interval, demand and solar
# From Linux's struct tcp_info: bytes acknowledged and received, and segments sent and received.
TCP_COUNTERS = struct.Struct("=120xQQII")
SAMPLE_S = 3.0


class Counts(NamedTuple):
    """One process's farms, now."""

    # By battery: its owner's fence, when it first held that one's signal, and how long after the last signal.
    resumed: list[tuple[int, float, float]]
    ticks: int  # the most signals that one farm has had
    deal_bytes: int  # of the last deal, its stock and its tags, at one farm
    tcp: dict[int, tuple[int, int]]  # by port: each connection's bytes and segments, both ways
    udp: list[tuple[int, int]]  # by farm: its datagrams' bytes and number, likewise


class TimedFarm(RoundClient):
    """Notes when it first holds a fresh signal from each owner."""

    resumed, signals, deal_bytes, _held_s = (0, math.nan, math.nan), 0, 0, math.nan

    def __init__(self, config: FarmConfig) -> None:
        super().__init__(config, WallClock())
        self.udp, outbox, received = (0, 0), self.ticks.machine.outbox, self.ticks.received

        def counted(data: bytes) -> bytes:
            self.udp = self.udp[0] + len(data), self.udp[1] + 1
            return data

        self.ticks.machine.outbox = lambda: [
            (to, data if to.is_tls else counted(data)) for to, data in outbox()
        ]
        self.ticks.received = lambda data: received(counted(data))  # Those over TLS don't come this way.

    def hear(self, message: ToFarm) -> FromFarm | None:
        was_held, reply = self.machine.battery.signal.held, super().hear(message)
        self.signals += isinstance(message, Signal)
        if isinstance(message, DealPads):
            self.deal_bytes = len(encode(message) + encode(reply))
        if isinstance(message, StockTags):
            self.deal_bytes += len(encode(message))
        if isinstance(message, Signal | Pong):
            is_new = self.machine.battery.signal.held is not was_held
            if is_new and message.fence != self.resumed[0]:
                self.resumed = message.fence, time.monotonic(), time.monotonic() - self._held_s
            if is_new:
                self._held_s = time.monotonic()
        return reply

    async def keep_sampling(self, history: History) -> None:
        """Give the controller the load of its traces, as its devices would."""
        first, demand_kw, solar_kw = history
        await asyncio.sleep(random.uniform(0, SAMPLE_S))
        while True:
            column = int(time.time() // INTERVAL_S) - first
            grid_kw = demand_kw[column] * random.uniform(0.99, 1.01) - solar_kw[column]
            self.turn(DeviceSample(grid_kw, solar_kw[column], 0.0, self.machine.site.battery.kwh / 2))
            await asyncio.sleep(SAMPLE_S)


def tcp_counters() -> dict[int, tuple[int, int]]:
    counters = {}
    for connection in psutil.Process().net_connections("tcp"):
        with socket.fromfd(connection.fd, socket.AF_INET, socket.SOCK_STREAM) as copy:
            info = copy.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_COUNTERS.size)
        sent, received, segments_out, segments_in = TCP_COUNTERS.unpack(info)
        counters[connection.laddr.port] = sent + received, segments_out + segments_in
    return counters


def run_farms(histories: dict[Path, History], pipe: Connection) -> None:
    """Answers each message on `pipe` with `Counts`; with the TCP counters if the message is true."""
    warm_up()
    farms = {TimedFarm(read_farm_config(path)): history for path, history in histories.items()}
    for farm, (first, *traces_kw) in farms.items():
        past = int(time.time() // INTERVAL_S) - first
        farm.machine.battery.history.record(first, *(kw[:past] for kw in traces_kw))

    def answer() -> None:
        tcp = tcp_counters() if pipe.recv() else {}
        resumed = [farm.resumed for farm in farms if farm.machine.site.battery.kwh]
        pipe.send(
            Counts(
                resumed,
                max(farm.signals for farm in farms),
                next(iter(farms)).deal_bytes,
                tcp,
                [farm.udp for farm in farms],
            )
        )

    async def run() -> None:
        asyncio.get_running_loop().add_reader(pipe.fileno(), answer)
        sampling = (farm.keep_sampling(history) for farm, history in farms.items())
        repeating = (farm.keep_repeating() for farm in farms)
        await asyncio.gather(*(farm.link.run() for farm in farms), *sampling, *repeating)

    uvloop.run(run())
