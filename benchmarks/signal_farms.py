"""The farms of `benchmarks/signal`: real controllers and links, many to a process, with no live loops."""

import asyncio
import math
import socket
import struct
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import uvloop

from lowmere.core.protocol.farm.local import warm_up
from lowmere.core.protocol.messages import FromFarm, Pong, Signal, ToFarm
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.runtime.clock import WallClock

History = tuple[int, np.ndarray, np.ndarray]  # the first interval, demand and solar
# From Linux's struct tcp_info: bytes acknowledged and received, and segments sent and received.
TCP_COUNTERS = struct.Struct("=120xQQII")


class Counts(NamedTuple):
    """One process's farms, now."""

    resumed: list[
        tuple[int, float]
    ]  # by battery: its owner's fence, and when that one's first signal counted
    signals: int
    tcp: list[tuple[int, int]]  # each connection's bytes and segments, both ways


class TimedFarm(RoundClient):
    """Notes when it first holds a fresh signal from each owner."""

    resumed, signals, _fence = (0, math.nan), 0, 0

    def hear(self, message: ToFarm) -> FromFarm | None:
        reply = super().hear(message)
        if isinstance(message, Signal):
            self.signals, self._fence = self.signals + 1, message.fence
        if isinstance(message, Signal | Pong) and self._fence != self.resumed[0]:
            moment = self.moment()
            # Until the signal is dated, the level is the last owner's.
            is_dated = not self.machine.battery.signal.needs_sync(moment.uptime_s)
            if is_dated and math.isfinite(self.machine.battery.signal_level(moment)):
                self.resumed = self._fence, time.monotonic()
        return reply


def tcp_counters() -> list[tuple[int, int]]:
    counters = []
    for connection in psutil.Process().net_connections("tcp"):
        with socket.fromfd(connection.fd, socket.AF_INET, socket.SOCK_STREAM) as copy:
            info = copy.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_COUNTERS.size)
        sent, received, segments_out, segments_in = TCP_COUNTERS.unpack(info)
        counters.append((sent + received, segments_out + segments_in))
    return counters


def run_farms(histories: dict[Path, History], pipe: Connection) -> None:
    """Answers each message on `pipe` with `Counts`; with the TCP counters if the message is true."""
    warm_up()
    farms = []
    for path, history in histories.items():
        farms.append(TimedFarm(read_farm_config(path), WallClock()))
        farms[-1].machine.battery.history.record(*history)

    def answer() -> None:
        tcp = tcp_counters() if pipe.recv() else []
        resumed = [farm.resumed for farm in farms if farm.machine.site.battery.kwh]
        pipe.send(Counts(resumed, sum(farm.signals for farm in farms), tcp))

    async def run() -> None:
        asyncio.get_running_loop().add_reader(pipe.fileno(), answer)
        await asyncio.gather(*(farm.link.run() for farm in farms))

    uvloop.run(run())
