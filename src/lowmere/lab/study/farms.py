"""A study's farms: the real farm machine, with pipes between a few processes instead of sockets."""

import multiprocessing
import os
import pickle
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from typing import Any, NamedTuple, TypeVar

import numpy as np

from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.farm.local import warm_up
from lowmere.core.protocol.farm.machine import Clocks, Dispatch, FarmMachine, Identity, Saved
from lowmere.core.protocol.messages import FromFarm, Instruction, ToFarm, to_farm
from lowmere.lab.fleet.faults import Faults, SiteFaults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.farm_faults import FarmFaults
from lowmere.lab.plant.site import SimulatedSite, battery_lag_s
from lowmere.runtime.clock import INTERVAL_S

T = TypeVar("T")
Mail = list[tuple[Sequence[str], bytes]]  # encoded messages, and who each is for


class FarmAnswer(NamedTuple):
    """The encoded messages that one farm sent, and whether it then lost its connection."""

    site_id: str
    messages: list[bytes]
    reconnects: bool


class StudyFarm:
    """One farm of a study: its real machine, its simulated site and its faults."""

    def __init__(self, fleet: Fleet, identity: Identity, faults: Faults) -> None:
        site_id = identity.card.site_id
        site, row = fleet.site(site_id), fleet.row(site_id)
        self.faults = FarmFaults(site_id, faults.seed)
        traces = fleet.first_interval, fleet.demand_kw[row], fleet.solar_kw[row]
        self.site = SimulatedSite(site.battery, *traces, battery_lag_s(fleet.feeder_of(site_id), faults))
        self.machine = FarmMachine(site, identity, Saved(site=site))
        self.faults.spoiler.attach(self.machine)
        self.site.give_history(self.machine.battery.history)

    def hear(self, now_s: float, message: ToFarm, sent: list[FromFarm]) -> bool:
        """Adds what the farm sends to `sent`. False if it has lost its connection."""
        if held := self.faults.released_by(message):
            sent.append(held)
        if self.faults.drops_at(message):
            return False
        if not isinstance(message, Instruction):
            return True
        moment = Clocks(now_s, now_s)
        try:
            save, reply = self.machine.received(moment, message)
        except Malformed:  # As a real farm does, it gives no answer.
            return True
        if save:
            self.machine.saved(moment, save)
        if reply and (actual := self.faults.instead_of(reply)):
            sent += [actual] * (2 if self.faults.repeats(actual) else 1)
        return not (reply and self.faults.drops_at(reply))


class FarmBatch:
    """The farms of one process."""

    def __init__(self, fleet: Fleet, identities: Sequence[Identity], faults: Faults) -> None:
        self.farms = {each.card.site_id: StudyFarm(fleet, each, faults) for each in identities}

    def call(self, method: Callable[..., list[T]], *arguments: object) -> list[T]:
        """As `ForkedBatches.call`, for a study that has no other process."""
        return method(self, *arguments)

    def begin(self, round: int, faults: dict[str, SiteFaults]) -> list[None]:
        """Give each farm its faults for a round."""
        for site_id, farm in self.farms.items():
            farm.faults.begin(round, faults[site_id])
        return []

    def deliver(self, now_s: float, mail: Mail) -> list[FarmAnswer]:
        """The answers of this process's farms to their mail."""
        sent: dict[str, list[FromFarm]] = {}
        dropped: set[str] = set()
        for site_ids, data in mail:
            mine = [site_id for site_id in site_ids if site_id in self.farms and site_id not in dropped]
            message = to_farm(data) if mine else None
            for site_id in mine:
                if message and not self.farms[site_id].hear(now_s, message, sent.setdefault(site_id, [])):
                    dropped.add(site_id)
        return [
            FarmAnswer(site_id, [*map(encode, each)], site_id in dropped) for site_id, each in sent.items()
        ]

    def plan(self, interval: int) -> list[tuple[str, bytes]]:
        """Each farm's row for an interval. Bytes cross a pipe ten times as fast as small arrays."""
        moment = Clocks(interval * INTERVAL_S, interval * INTERVAL_S)
        farms = self.farms.items()
        return [
            (site_id, farm.site.plan(farm.machine, moment, interval).tobytes()) for site_id, farm in farms
        ]

    def end(self, interval: int, rows: dict[str, bytes]) -> list[None]:
        """Give each farm its row as the interval's steps have left it."""
        for site_id, farm in self.farms.items():
            farm.site.end(farm.machine, interval, np.frombuffer(rows[site_id]))
        return []

    def take_hour(self) -> list[tuple[str, tuple[Dispatch, ...]]]:
        """What each farm did in the hour."""
        return [(site_id, farm.site.take_hour()) for site_id, farm in self.farms.items()]


class ForkedBatches:
    """The processes that hold a study's farms."""

    def __init__(self, pipes: Sequence[Connection]) -> None:
        self._pipes = pipes

    def call(self, method: Callable[..., list[T]], *arguments: object) -> list[T]:
        """Call a method of FarmBatch in every process at once, and join what they return."""
        request = pickle.dumps((method, arguments))
        for pipe in self._pipes:
            pipe.send_bytes(request)
        return [each for pipe in self._pipes for each in pipe.recv()]


FarmBatches = FarmBatch | ForkedBatches


@contextmanager
def farm_batches(
    fleet: Fleet, identities: Sequence[Identity], faults: Faults, count: int
) -> Iterator[FarmBatches]:
    """Share the farms among `count` processes. If that is over one, fork them, and kill them on leaving."""
    if count == 1:
        yield FarmBatch(fleet, identities, faults)
        return
    warm_up()
    context, pipes, processes = multiprocessing.get_context("fork"), list[Any](), []
    try:
        for index in range(count):
            ours, theirs = context.Pipe()
            pipes.append(ours)
            arguments = theirs, pipes, fleet, identities[index::count], faults
            processes.append(context.Process(target=_serve, args=arguments))
            processes[-1].start()
            theirs.close()
        yield ForkedBatches(pipes)
    finally:
        for process in processes:
            process.kill()
            process.join()


def _serve(
    pipe: Connection,
    inherited: list[Connection],
    fleet: Fleet,
    identities: Sequence[Identity],
    faults: Faults,
) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    for other in inherited:
        other.close()  # Or we would never see the study die.
    batch = FarmBatch(fleet, identities, faults)
    with suppress(EOFError, ConnectionError):
        while True:
            method, arguments = pipe.recv()
            pipe.send(method(batch, *arguments))
    os._exit(0)
