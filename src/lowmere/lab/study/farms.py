"""A study's farms: the real farm machine, with pipes between a few processes instead of sockets."""

import gc
import mmap
import multiprocessing
import os
import pickle
import signal
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from multiprocessing.connection import Connection
from typing import Any, NamedTuple, TypeVar, cast

import numpy as np

from lowmere.core.control.dispatch import has_battery
from lowmere.core.grid.arrays import Floats
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.farm.local import warm_up
from lowmere.core.protocol.farm.machine import Clocks, FarmMachine, Identity, Saved
from lowmere.core.protocol.messages import Check, FromFarm, Instruction, Query, ToFarm, Unmask, to_farm
from lowmere.errors import UserError
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.farm_faults import FarmFaults
from lowmere.lab.plant.site import ROW_LENGTH, SimulatedSite, battery_lag_s
from lowmere.lab.study.checked_parts import CheckedModel
from lowmere.learning.interface import Model
from lowmere.runtime.clock import INTERVAL_S

T = TypeVar("T")
Mail = list[tuple[list[str], bytes]]  # encoded messages, and who each is for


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
        self.machine.battery.can_curtail = fleet.may_curtail(site_id)
        self.machine.battery.inverter.took_limit = True
        self.is_lost = False  # as a keeper, for the rest of the round's check
        self.faults.spoiler.attach(self.machine)
        self.site.give_history(self.machine.battery.history)
        self.site.give_peaks(self.machine.battery.planning.peaks, fleet.own_demand_tariff(site_id))

    def hear(self, now_s: float, message: ToFarm, sent: list[FromFarm]) -> bool:
        """Adds what the farm sends to `sent`. False if it has lost its connection."""
        self.is_lost |= self.faults.vanishes_at(message)
        if self.is_lost and isinstance(message, Query | Unmask | Check):
            return True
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
    """The farms of one process. Each keeps its site's row in `rows`, which all processes share."""

    def __init__(
        self, fleet: Fleet, faults: Faults, model: Model | None, rows: Floats, identities: Sequence[Identity]
    ) -> None:
        self.farms = {each.card.site_id: StudyFarm(fleet, each, faults) for each in identities}
        self.rows, self._fleet = rows, fleet
        for farm in self.farms.values() if model else ():
            farm.machine.battery.model = CheckedModel(cast(Model, model))

    def call(self, method: Callable[..., T], *arguments: object) -> Iterator[T]:
        """As `ForkedBatches.call`, for a study that has no other process."""
        return iter([method(self, *arguments)])

    def tell(self, method: Callable[..., None], *arguments: object) -> None:
        """As `ForkedBatches.tell`."""
        method(self, *arguments)

    def post(self, now_s: float, mail: Mail) -> Iterator[list[FarmAnswer]]:
        """As `ForkedBatches.post`."""
        return iter([self.deliver(now_s, mail)])

    def begin(self, round: int, faults: Faults) -> None:
        """Give each farm its faults for a round."""
        for site_id, farm in self.farms.items():
            farm.faults.begin(round, faults.for_site(site_id, round))
            farm.is_lost = False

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

    def plan(self, interval: int) -> None:
        """Write each farm's row for an interval."""
        moment = Clocks(interval * INTERVAL_S, interval * INTERVAL_S)
        for site_id, farm in self.farms.items():
            self.rows[self._fleet.row(site_id)] = farm.site.plan(farm.machine, moment, interval)

    def end(self, interval: int) -> None:
        """Give each farm its row as the interval's steps have left it."""
        for site_id, farm in self.farms.items():
            farm.site.end(farm.machine, interval, self.rows[self._fleet.row(site_id)].copy())

    def take_hour(self) -> tuple[list[str], Floats]:
        """The farms, and each one's `Dispatch` in each interval of the hour."""
        return list(self.farms), np.array([farm.site.take_hour() for farm in self.farms.values()], float)


class ForkedBatches:
    """The processes that hold a study's farms."""

    def __init__(self, pipes: Sequence[Connection], rows: Floats, process_of: Mapping[str, int]) -> None:
        self._pipes, self.rows, self._process_of = pipes, rows, process_of

    def post(self, now_s: float, mail: Mail) -> Iterator[list[FarmAnswer]]:
        """Have each process `deliver` its own farms' mail. Read all the answers before the next call."""
        sorted_mail: list[Mail] = [[] for _ in self._pipes]
        for site_ids, data in mail:
            by_process = defaultdict(list)
            for site_id in site_ids:
                by_process[self._process_of[site_id]].append(site_id)
            for process, own in by_process.items():
                sorted_mail[process].append((own, data))
        posted = [(pipe, own) for pipe, own in zip(self._pipes, sorted_mail, strict=True) if own]
        for pipe, own_mail in posted:
            _send([pipe], FarmBatch.deliver, (now_s, own_mail), True)
        return (_answer(pipe) for pipe, _ in posted)

    def call(self, method: Callable[..., T], *arguments: object) -> Iterator[T]:
        """Call a method of FarmBatch in every process at once. Read all the answers before the next call."""
        _send(self._pipes, method, arguments, True)
        return map(_answer, self._pipes)

    def tell(self, method: Callable[..., None], *arguments: object) -> None:
        """The same with no answer, and so with no wait."""
        _send(self._pipes, method, arguments, False)


def _send(pipes: Sequence[Connection], *request: object) -> None:
    data = pickle.dumps(request)
    for pipe in pipes:
        with suppress(ConnectionError):  # Its last answer says why it ended.
            pipe.send_bytes(data)


def _answer(pipe: Connection) -> Any:
    try:
        answer = pipe.recv()
    except (EOFError, ConnectionError):
        raise RuntimeError("a process of the study's farms was killed; memory may have run out") from None
    if isinstance(answer, RuntimeError | UserError):
        raise answer
    return answer


FarmBatches = FarmBatch | ForkedBatches


@contextmanager
def farm_batches(
    fleet: Fleet, identities: Sequence[Identity], faults: Faults, model: Model | None, count: int
) -> Iterator[FarmBatches]:
    """Share the farms among `count` processes. If that is over one, fork them, and kill them on leaving."""
    rows = np.frombuffer(mmap.mmap(-1, 8 * ROW_LENGTH * len(fleet.site_ids))).reshape(-1, ROW_LENGTH)
    batch_of, count = partial(FarmBatch, fleet, faults, model, rows), min(count, len(identities))
    if count == 1:
        yield batch_of(identities)
        return
    warm_up()
    # Farms with a battery take most of the time, so they are dealt out evenly.
    identities = sorted(identities, key=lambda each: not has_battery(fleet.site(each.card.site_id)))
    context, pipes, processes = multiprocessing.get_context("fork"), list[Any](), []
    gc.freeze()  # Or each collector would walk, and so copy, all that the processes share.
    try:
        for index in range(count):
            ours, theirs = context.Pipe()
            pipes.append(ours)
            arguments = theirs, pipes, partial(batch_of, identities[index::count])
            processes.append(context.Process(target=_serve, args=arguments))
            processes[-1].start()
            theirs.close()
        yield ForkedBatches(pipes, rows, {each.card.site_id: i % count for i, each in enumerate(identities)})
    finally:
        gc.unfreeze()
        for process in processes:
            process.kill()
        for process in processes:
            process.join()


def _serve(pipe: Connection, inherited: list[Connection], make_batch: Callable[[], FarmBatch]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    for other in inherited:
        other.close()  # Or we would never see the study die.
    try:
        batch = make_batch()
        while True:
            method, arguments, is_awaited = pipe.recv()
            answer = method(batch, *arguments)
            if is_awaited:
                pipe.send(answer)
    except UserError as error:
        pipe.send(UserError(str(error)))
    except Exception:  # It may be from a researcher's own model. If the study has died, nobody is told.
        pipe.send(RuntimeError(f"a farm of the study failed:\n{traceback.format_exc()}"))
    finally:
        os._exit(0)
