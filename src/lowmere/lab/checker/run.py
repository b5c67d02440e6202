"""The check of a whole run: every farm's history is replayed in parallel, then each feeder is judged."""

import gc
import os
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.messages import SUM_FORMAT
from lowmere.core.protocol.signal_messages import Signal
from lowmere.core.secagg.live.values import TICK_S
from lowmere.lab.checker.breaches import judge_breaches
from lowmere.lab.checker.dispatch import SteppedRun
from lowmere.lab.checker.farm_history import FarmHistory
from lowmere.lab.checker.increments import Increments
from lowmere.lab.checker.invariants import CheckReport, Events, Invariant
from lowmere.lab.checker.live_sums import EpochSums, judge_noise, judge_ticks
from lowmere.lab.checker.observations import Observations
from lowmere.lab.checker.older_run import verify_older_run
from lowmere.lab.checker.run_data import RunData
from lowmere.lab.checker.signals import Broadcasts
from lowmere.lab.checker.sums import Sums
from lowmere.lab.checker.updates import Updates
from lowmere.lab.checker.versions import Versions
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.feeder_load import feeder_loads
from lowmere.lab.run.folder import is_older, read_manifest
from lowmere.lab.run.history import (
    AnyEvent,
    Booted,
    Heard,
    SignalSeen,
    Stepped,
    Synchronised,
    read_with_holes,
)
from lowmere.runtime.pool import process_pool

RECORDED = ~(Events.COMMITS | Events.CALM | Events.CALLS)  # the events that a run folder has

_shared: list[RunData] = []  # with forked processes, to which the traces are too large to send


class Replayed(NamedTuple):
    """The result of replaying some farms' histories."""

    report: CheckReport
    feeders: defaultdict[str, Observations]
    site_ids: set[str]


def verify_run(run: Path, fleet: Fleet | None = None, processes: int | None = None) -> CheckReport:
    """Checks a run folder against the invariants. The defaults are the run's own fleet, and every core."""
    manifest = read_manifest(run)
    if is_older(manifest) or manifest.get("sum_format", SUM_FORMAT) < SUM_FORMAT:
        return verify_older_run(run, fleet, RECORDED)
    data = RunData(run, fleet)
    report, feeders, site_ids = _replay_all(data, processes or len(os.sched_getaffinity(0)))
    for site_id in set(data.fleet.site_ids) - site_ids:
        report.notes["farms with no history at all"] += 1
        FarmHistory(data, site_id, feeders[data.fleet.feeder_of(site_id).feeder_id], report).finish()
    loads = feeder_loads(data.fleet, data.faults)
    for feeder in data.fleet.feeders:
        feeder_id, observed = feeder.feeder_id, feeders[feeder.feeder_id]
        Versions(data, feeder_id, observed, report).judge()
        updates, sums = Updates(data, feeder_id, observed, report), Sums(data, feeder, observed, report)
        sums.judge_sets()
        for _, evidence in sorted(data.evidence[feeder_id].items()):
            sums.judge(evidence, updates.judge(evidence))
        _judge_live_sums(data, feeder, observed, report)
        Increments(data, feeder, loads[feeder_id], observed, report).judge()
    battery_kw = [feeders[feeder.feeder_id].battery_kw for feeder in data.fleet.feeders]
    farms_kw = {site_id: kw for each in feeders.values() for site_id, kw in each.added_kw.items()}
    judge_breaches(data.fleet, data.operations, battery_kw, report, farms_kw)
    _compare_rounds(data, report)
    report.changes = tuple(f"round {each.round}: {each.change.what}" for each in data.operations)
    return report


def _judge_live_sums(data: RunData, feeder: Feeder, observed: Observations, report: CheckReport) -> None:
    def expect(claim: Invariant, holds: object, tick: int, example: str) -> None:
        round = data.round_at(int(tick * TICK_S // INTERVAL_S))
        if data.operated[feeder.feeder_id].can_judge(report, claim, round, holds):
            report.expect(
                claim, holds, "feeder {}, round {}, tick {}: {}", feeder.feeder_id, round, tick, example
            )

    judge_ticks(observed.epochs.values(), expect)
    noises = []
    for terms, told in observed.epochs.items():
        sums = EpochSums(terms, told, feeder, observed.blind, expect)
        noises.append((terms.first_tick, sums.judge()))
        report.gaps["reports in live sums that no history has"] += sums.unrecorded
    judge_noise(noises, expect)


def _replay_all(data: RunData, processes: int) -> Replayed:
    batches = min(len(data.hosts), 2 * processes)
    whole = Replayed(CheckReport(), defaultdict(Observations), set())
    _shared[:] = [data]
    try:
        with process_pool(min(processes, batches), "fork") as pool:
            for part in pool.map(_replay, (data.hosts[start::batches] for start in range(batches))):
                whole.report.add(part.report)
                whole.site_ids.update(part.site_ids)
                for feeder_id, observed in part.feeders.items():
                    whole.feeders[feeder_id].add(observed)
    finally:
        _shared.clear()
    return whole


def _replay(hosts: Iterable[Path]) -> Replayed:
    gc.freeze()  # Or the collector would write to, and so copy, all that is shared.
    data, replayed = _shared[0], Replayed(CheckReport(), defaultdict(Observations), set())
    for host in hosts:
        histories: dict[str, FarmHistory] = {}
        for site_id, event in _farms_events(data, host, replayed.report):
            if site_id not in histories:
                observed = replayed.feeders[data.fleet.feeder_of(site_id).feeder_id]
                histories[site_id] = FarmHistory(data, site_id, observed, replayed.report)
            histories[site_id].replay(event)
        is_cut_short = any(history.lacks_last_dispatch for history in histories.values())
        for history in histories.values():
            history.finish(is_cut_short)
        replayed.site_ids.update(histories)
    return replayed


def _farms_events(
    data: RunData, host: Path, report: CheckReport
) -> Iterator[tuple[str, AnyEvent | SteppedRun | None]]:
    """A host's events by farm, with steps unpacked, and None for a hole. Signals are judged on the way."""
    broadcasts, replica_list = Broadcasts(data.owners, report, data.is_remote), ""
    valid: dict[int, Signal | None] = {}  # by number
    booted: set[str] = set()
    for event in read_with_holes(host):
        if event is None:  # Nothing says whose events it held.
            report.gaps["places at which a history file is damaged"] += 1
            valid.clear()  # The host may have begun its numbers again.
            yield from ((site_id, None) for site_id in booted)
        elif isinstance(event, SignalSeen):
            if not booted:  # Only a boot says whose signatures are good.
                continue
            feeder_id = data.fleet.feeder_of(event.site_id).feeder_id
            valid[event.number] = event.signal if broadcasts.see(event, feeder_id, replica_list) else None
        elif isinstance(event, Stepped):
            arrivals = np.frombuffer(zlib.decompress(event.signals), "u4").reshape(-1, 2).tolist()
            if any(number not in valid for _, number in arrivals):
                report.gaps["times that a history named a signal that was lost"] += 1
                yield event.site_id, None
                continue
            signals = [(before, signal) for before, number in arrivals if (signal := valid[number])]
            battery_kw = unpack(zlib.decompress(event.battery_kw))
            yield (
                event.site_id,
                SteppedRun(event.first_s, event.stored_kwh, battery_kw, signals, event.live_sum_ticks()),
            )
        else:
            if isinstance(event, Synchronised | Heard):
                broadcasts.note_time(event.now_s, event.wall_s)
            if isinstance(event, Booted):
                replica_list = event.replica_list
                booted.add(event.site_id)
            yield event.site_id, event


def _compare_rounds(data: RunData, report: CheckReport) -> None:
    if data.results is None:
        report.gaps["run that did not finish"] += 1
        return
    filed = {(row["feeder_id"], row["round"], row["policy_sha256"]) for row in data.results.rounds}
    evidence = [each for rounds in data.evidence.values() for each in rounds.values()]
    differing = filed ^ {(each.feeder_id, each.round, each.policy_sha256) for each in evidence}
    report.gaps["rounds on which rounds.parquet and the evidence differ"] += len(
        {each[:2] for each in differing}
    )
