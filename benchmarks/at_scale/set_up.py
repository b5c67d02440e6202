"""Brings one replica to the state of a co-op that has run for weeks, before anything is timed."""

import asyncio
import os
import shutil
import sys
import time
from pathlib import Path

from benchmarks.at_scale.joins import joins
from benchmarks.driver.history import filed_history, store_all
from benchmarks.driver.machines import Machine
from lowmere.core.protocol.owner.round_config import with_noise_floor
from lowmere.lab.run.scenario import tariff_days
from lowmere.provision.folders import write_replica
from lowmere.replica.config import read_replica_config
from lowmere.replica.copy_place import with_a_witness
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap, put_tariff
from lowmere.store.client import Client, Get, revision_of, under
from lowmere.store.copy_notes import fresh_notes
from lowmere.store.feeder_log import persist
from lowmere.store.segments import SegmentFolder
from tests.scale_check.plan import Run

DOWN_S = 3.0  # for which all replicas are off, before the farms and they start


async def set_up(run: Run, number: int, replica: Machine) -> dict[str, int]:
    """Founds it, with joined farms and history, and then switches it off. Returns each feeder's size.

    It ends the program if that is not done in time, since a half-filled store would give false figures.
    """
    plan, fleet, server = run.plan, run.fleet(), run.plan.servers[number]
    feeders, prices = tuple(map(with_noise_floor, fleet.feeders)), tariff_days(fleet)
    sizes = {feeder.feeder_id: len(feeder.sites) for feeder in feeders}
    del fleet
    bootstrap = Bootstrap(run.settings, feeders, (run.operator,), by_invitation=True)
    write_replica(replica.folder, run.keys, bootstrap, server, plan.servers, server.listen_host)
    puts = filed_history(replica.disk, sizes, run.start_s, plan.history_days)
    _copy_history_outside(replica)
    puts += joins(run.keys.enrolment, plan.seed, feeders) if number == 0 else []
    replica.start()
    try:
        async with replica.store() as store, asyncio.timeout(run.connect_s - DOWN_S - time.time()):
            if number == 0:
                await store_all(store, puts[:-1])
                await persist(lambda _: put_tariff(store, prices))
                await store_all(store, puts[-1:])
            while not await persist(lambda _: _is_copied(store, replica.name, plan.farms)):
                await asyncio.sleep(0.5)
    except TimeoutError:
        sys.exit(
            f"{replica.name} was not set up when the farms were to start; give a later --start, or --set-up-s"
        )
    print(f"{replica.name} is set up, with {run.connect_s - time.time():.0f} s to spare", file=sys.stderr)
    await asyncio.sleep(run.connect_s - DOWN_S - time.time())
    await replica.power_off()
    await asyncio.sleep(run.connect_s - time.time())
    return sizes


def _copy_history_outside(replica: Machine) -> None:
    os.environ["XDG_STATE_HOME"] = replica.env["XDG_STATE_HOME"]
    copy = Path(str(with_a_witness(read_replica_config(replica.config)).outside_copy))
    if (files := SegmentFolder.on_disk(str(replica.disk)).path).exists():
        shutil.copytree(files, SegmentFolder.beside(copy).path)


async def _is_copied(store: Client, name: str, farms: int) -> bool:
    """Whether this replica's outside copy holds the notice that the set-up writes last."""
    notice, notes = await store.read(Get(layout.NOTICE), under(layout.COPIES))
    claims, note = under(layout.CLAIMS), fresh_notes(notes).get(name)
    is_copied = bool(notice and note and note.revision >= revision_of(notice))
    return is_copied and await store.count(claims.key, claims.end) == farms
