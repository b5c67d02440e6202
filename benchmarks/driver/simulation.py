"""The simulation that benchmarks time."""

import contextlib

from benchmarks.driver.history import store_history
from lowmere.lab.cluster.control_server import ControlServer
from lowmere.lab.cluster.local import LocalCluster
from lowmere.lab.cluster.simulation import Simulation


class AgedSimulation(Simulation):
    """Its replicas keep outside copies, as deployed ones do, and its store holds a month's history."""

    keeps_outside_copies = True

    async def _start_processes(
        self, stack: contextlib.AsyncExitStack, server: ControlServer, address: str
    ) -> LocalCluster:
        cluster = await super()._start_processes(stack, server, address)
        first = cluster.replicas[0]
        sizes = {feeder.feeder_id: len(feeder.sites) for feeder in self._fleet.feeders}
        # `lowmere verify` would take an audit log's entries for changes in this run, and judge less.
        await store_history(
            first.client, first.disk, sizes, self._bootstrap.settings.epoch_s, is_audited=False
        )
        return cluster
