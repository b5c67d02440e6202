"""Replicas as they are deployed: `lowmere replica`, with an outside copy, and a month's history."""

import time
from collections.abc import Mapping
from pathlib import Path

from benchmarks.driver.history import store_history
from lowmere.lab.cluster.processes import ReplicaProcess
from lowmere.replica.config import read_replica_config
from lowmere.store.client import Client


def deployed(config: Path, log: Path | None) -> ReplicaProcess:
    """The replica, not yet started. It keeps the default outside copy, in a folder beside its own."""
    replica = ReplicaProcess.deployed(config, log)
    replica.env["XDG_STATE_HOME"] = str(config.absolute().parent.with_name("state"))
    return replica


def store_of(config: Path, deadline_s: float | None = None) -> Client:
    """A client of this replica's store. Close it."""
    member = read_replica_config(config).member
    return Client(member.local_client_url, member.tls.client(), deadline_s)


async def age(config: Path, sizes: Mapping[str, int]) -> None:
    """Give the new cluster of this running replica its history. `sizes` has each feeder's count of farms."""
    store = store_of(config)
    try:
        await store_history(store, sizes, time.time())
    finally:
        await store.close()
