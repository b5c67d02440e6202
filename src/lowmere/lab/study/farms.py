"""A study's farms: the real farm machine, with pipes between a few processes instead of sockets."""

import multiprocessing
import os
import pickle
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from typing import Any, NamedTuple, TypeVar

from lowmere.clock import INTERVAL_S
from lowmere.lab.fleet.faults import SiteFaults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.farm_faults import FarmFaults
from lowmere.lab.plant.metered_feeder import farm_row
from lowmere.lab.plant.site import SimulatedSite
from lowmere.protocol.codec import encode
from lowmere.protocol.farm.local import warm_up
from lowmere.protocol.farm.machine import Clocks, Dispatch, FarmMachine, Identity, Saved, SiteReading
from lowmere.protocol.messages import FromFarm, Instruction, ToFarm, to_farm

T = TypeVar("T")
Mail = list[tuple[Sequence[str], bytes]]  # encoded messages, and who each is for


class FarmAnswer(NamedTuple):
    """The encoded messages that one farm sent, and whether it then lost its connection."""

    site_id: str
    messages: list[bytes]
    reconnects: bool


class StudyFarm:
    """One farm of a study: its real machine, its simulated site and its faults."""

    def __init__(self, fleet: Fleet, identity: Identity, fault_seed: int) -> None:
        site_id = identity.card.site_id
        site, row = fleet.site(site_id), fleet.row(site_id)
        self.is_metered, self.is_deaf = fleet.feeder_of(site_id).metered, False
        self.faults = FarmFaults(site_id, fault_seed)
        self.site = SimulatedSite(
            site.battery, fleet.first_interval, fleet.demand_kw[row], fleet.solar_kw[row]
        )
        self._machine = FarmMachine(site, identity, Saved())
        self.faults.spoiler.attach(self._machine)
        self.site.give_history(self._machine.battery.history)

    def hear(self, now_s: float, message: ToFarm, sent: list[FromFarm]) -> bool:
        """Adds what the farm sends to `sent`. False if it has lost its connection."""
        if held := self.faults.released_by(message):
            sent.append(held)
        if self.faults.drops_at(message):
            return False
        if not isinstance(message, Instruction):
            return True
        moment = Clocks(now_s, now_s)
        save, reply = self._machine.received(moment, message)
        if save:
            self._machine.saved(moment, save)
        if reply and (actual := self.faults.instead_of(reply)):
            sent += [actual] * (2 if self.faults.repeats(actual) else 1)
        return not (reply and self.faults.drops_at(reply))

    def dispatch(self, interval: int, reading: SiteReading) -> Dispatch:
        """Run the battery through one interval."""
        return self._machine.battery.dispatch(
            Clocks(interval * INTERVAL_S, interval * INTERVAL_S), interval, reading
        )

    def plan(self, interval: int, rounds: dict[str, int]) -> "Planned":
        """Its inputs for an interval of a metered feeder. `rounds` has each feeder's last outcome."""
        machine, reading = self._machine, self.site.reading(interval)
        moment = Clocks(interval * INTERVAL_S, interval * INTERVAL_S)
        machine.battery.observe(interval, reading)
        is_current = machine.outcome is not None and machine.heard_round == rounds[machine.outcome.feeder_id]
        row = farm_row(
            machine.battery.step_inputs(moment, interval), reading, is_current and not self.is_deaf
        )
        return Planned(
            machine.site.site_id,
            row,
            machine.limits.running_version(moment),
            machine.limits.in_fallback(moment),
        )

    def ran(self, interval: int, battery_kw: float, stored_kwh: float) -> None:
        """What its battery did in that interval."""
        self.site.resume(interval + 1, stored_kwh)
        self._machine.battery.observe(interval, self.site.reading(interval)._replace(battery_kw=battery_kw))


class Planned(NamedTuple):
    """One farm of a metered feeder at the start of an interval."""

    site_id: str
    row: list[float]  # see `farm_row`
    version: int | None
    fallback: bool


class FarmBatch:
    """The farms of one process."""

    def __init__(self, fleet: Fleet, identities: Sequence[Identity], fault_seed: int) -> None:
        self._farms = {each.card.site_id: StudyFarm(fleet, each, fault_seed) for each in identities}

    def begin(self, round: int, faults: dict[str, SiteFaults]) -> list[None]:
        """Give each farm its faults for a round."""
        for site_id, farm in self._farms.items():
            farm.faults.begin(round, faults[site_id])
            farm.is_deaf = faults[site_id].deaf or faults[site_id].cut_off
        return []

    def deliver(self, now_s: float, mail: Mail) -> list[FarmAnswer]:
        """The answers of this process's farms to their mail."""
        sent: dict[str, list[FromFarm]] = {}
        dropped: set[str] = set()
        for site_ids, data in mail:
            mine = [site_id for site_id in site_ids if site_id in self._farms and site_id not in dropped]
            message = to_farm(data) if mine else None
            for site_id in mine:
                if message and not self._farms[site_id].hear(now_s, message, sent.setdefault(site_id, [])):
                    dropped.add(site_id)
        return [
            FarmAnswer(site_id, [*map(encode, each)], site_id in dropped) for site_id, each in sent.items()
        ]

    def run_hour(self, first: int) -> list[tuple[str, tuple[Dispatch, ...]]]:
        """The hour of each farm whose feeder has no meter."""
        farms = ((site_id, farm) for site_id, farm in self._farms.items() if not farm.is_metered)
        return [(site_id, farm.site.run_hour(first, farm.dispatch)) for site_id, farm in farms]

    def plan(self, interval: int, rounds: dict[str, int]) -> list[Planned]:
        """The plan of each farm on a metered feeder."""
        return [farm.plan(interval, rounds) for farm in self._farms.values() if farm.is_metered]

    def ran(self, interval: int, results: dict[str, tuple[float, float]]) -> list[None]:
        """Give each such farm its battery's mean kW in the interval, and its kWh afterwards."""
        for site_id, farm in self._farms.items():
            if farm.is_metered:
                farm.ran(interval, *results[site_id])
        return []


class FarmBatches:
    """The processes that hold a study's farms."""

    def __init__(self, pipes: Sequence[Connection]) -> None:
        self._pipes = pipes

    def call(self, method: Callable[..., list[T]], *arguments: object) -> list[T]:
        """Call a method of FarmBatch in every process at once, and join what they return."""
        request = pickle.dumps((method, arguments))
        for pipe in self._pipes:
            pipe.send_bytes(request)
        return [each for pipe in self._pipes for each in pipe.recv()]


@contextmanager
def forked_batches(
    fleet: Fleet, identities: Sequence[Identity], fault_seed: int, count: int
) -> Iterator[FarmBatches]:
    """Fork `count` processes, share the farms among them, and kill them on leaving."""
    warm_up()
    context, pipes, processes = multiprocessing.get_context("fork"), list[Any](), []
    try:
        for index in range(count):
            ours, theirs = context.Pipe()
            pipes.append(ours)
            arguments = theirs, pipes, fleet, identities[index::count], fault_seed
            processes.append(context.Process(target=_serve, args=arguments))
            processes[-1].start()
            theirs.close()
        yield FarmBatches(pipes)
    finally:
        for process in processes:
            process.kill()
            process.join()


def _serve(
    pipe: Connection,
    inherited: list[Connection],
    fleet: Fleet,
    identities: Sequence[Identity],
    fault_seed: int,
) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    for other in inherited:
        other.close()  # Or we would never see the study die.
    batch = FarmBatch(fleet, identities, fault_seed)
    with suppress(EOFError, ConnectionError):
        while True:
            method, arguments = pipe.recv()
            pipe.send(method(batch, *arguments))
    os._exit(0)
