"""The whole check: hear every farm, in as many processes as help, then judge each feeder."""

import gc
import multiprocessing
import os
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lowmere.grid.arrays import unpack
from lowmere.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.checker.dispatch import SteppedRun
from lowmere.lab.checker.farm_history import FarmHistory
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.observations import Observations
from lowmere.lab.checker.run_data import RunData
from lowmere.lab.checker.signals import Broadcasts
from lowmere.lab.checker.sums import Sums
from lowmere.lab.checker.updates import Updates
from lowmere.lab.checker.versions import Versions
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.history import AnyEvent, Booted, SignalSeen, Stepped, read_events
from lowmere.protocol.messages import Signal

_shared: list[RunData] = []  # with forked processes, to which the traces are too large to send


class Hearing(NamedTuple):
    tally: CheckReport
    feeders: defaultdict[str, Observations]
    site_ids: set[str]


def verify_run(run: Path, fleet: Fleet | None = None, processes: int | None = None) -> CheckReport:
    archive = RunData(run, fleet)
    tally, feeders, site_ids = _hear_everyone(archive, processes or len(os.sched_getaffinity(0)))
    for site_id in set(archive.fleet.site_ids) - site_ids:
        tally.notes["farms with no history at all"] += 1
        FarmHistory(archive, site_id, feeders[archive.fleet.feeder_of(site_id).feeder_id], tally).finish()
    for feeder in archive.fleet.feeders:
        feeder_id, testimony = feeder.feeder_id, feeders[feeder.feeder_id]
        Versions(archive, feeder_id, testimony, tally).judge()
        updates, sums = Updates(archive, feeder_id, testimony, tally), Sums(archive, feeder, testimony, tally)
        sums.judge_sets()
        for _, evidence in sorted(archive.evidence[feeder_id].items()):
            sums.judge(evidence, updates.judge(evidence))
    _judge_draws(archive, [feeders[feeder.feeder_id] for feeder in archive.fleet.feeders], tally)
    tally.changes = tuple(f"round {each.round}: {each.change.what}" for each in archive.operations)
    return tally


def _hear_everyone(archive: RunData, processes: int) -> Hearing:
    batches = min(len(archive.hosts), 2 * processes)
    whole = Hearing(CheckReport(), defaultdict(Observations), set())
    _shared[:] = [archive]
    try:
        with ProcessPoolExecutor(min(processes, batches), multiprocessing.get_context("fork")) as pool:
            for part in pool.map(_hear, (archive.hosts[start::batches] for start in range(batches))):
                whole.tally.add(part.tally)
                whole.site_ids.update(part.site_ids)
                for feeder_id, testimony in part.feeders.items():
                    whole.feeders[feeder_id].add(testimony)
    finally:
        _shared.clear()
    return whole


def _hear(hosts: Iterable[Path]) -> Hearing:
    gc.freeze()  # Or the collector would write to, and so copy, all that is shared.
    archive, hearing = _shared[0], Hearing(CheckReport(), defaultdict(Observations), set())
    for host in hosts:
        witnesses: dict[str, FarmHistory] = {}
        for site_id, event in _farms_events(archive, host, hearing.tally):
            if site_id not in witnesses:
                testimony = hearing.feeders[archive.fleet.feeder_of(site_id).feeder_id]
                witnesses[site_id] = FarmHistory(archive, site_id, testimony, hearing.tally)
            witnesses[site_id].replay(event)
        for witness in witnesses.values():
            witness.finish()
        hearing.site_ids.update(witnesses)
    return hearing


def _farms_events(
    archive: RunData, host: Path, tally: CheckReport
) -> Iterator[tuple[str, AnyEvent | SteppedRun]]:
    """A host's events by farm, with steps unpacked. Its signals are judged on the way."""
    broadcasts, replica_list = Broadcasts(archive.owners, tally), ""
    valid: dict[int, Signal | None] = {}  # by number
    for event in read_events(host):
        if isinstance(event, SignalSeen):
            feeder_id = archive.fleet.feeder_of(event.site_id).feeder_id
            valid[event.number] = event.signal if broadcasts.see(event, feeder_id, replica_list) else None
        elif isinstance(event, Stepped):
            arrivals = np.frombuffer(zlib.decompress(event.signals), "u4").reshape(-1, 2).tolist()
            signals = [(before, signal) for before, number in arrivals if (signal := valid.get(number))]
            battery_kw = unpack(zlib.decompress(event.battery_kw))
            yield event.site_id, SteppedRun(event.first_s, event.stored_kwh, battery_kw, signals)
        else:
            replica_list = event.replica_list if isinstance(event, Booted) else replica_list
            yield event.site_id, event


def _judge_draws(archive: RunData, feeders: Sequence[Observations], tally: CheckReport) -> None:
    ledger = Accounting(archive.fleet, archive.rounds * INTERVALS_PER_HOUR)
    draw_kw = ledger.idle_kw + np.array([each.battery_kw for each in feeders])
    for (row, column), breached in np.ndenumerate(ledger.breached(draw_kw)):
        feeder_id, round = archive.fleet.feeders[row].feeder_id, column // INTERVALS_PER_HOUR + 1
        if archive.operated[feeder_id].can_judge(tally, Invariant.NO_BREACH, round, not breached):
            figures = draw_kw[row, column], ledger.cap_kw[row, column]
            example = "feeder {}, round {}: {:.0f} of {:.0f} kW"
            tally.expect(Invariant.NO_BREACH, not breached, example, feeder_id, round, *figures)
