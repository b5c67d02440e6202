"""Light farms' datagrams: the keys that they have kept from before the run, and their lost lines."""

from collections.abc import Callable

from lowmere.client.connection import DatagramAccess
from lowmere.core.protocol.datagrams.sealing import farm_key, farm_name
from lowmere.farm.config import FarmConfig
from lowmere.farm.round_client import RoundClient
from lowmere.runtime.pki.checks import key_fingerprint
from tests.scale_check.plan import Run


class KeptKeys:
    """Gives farms each replica's keys, as a farm has them on its disk once it has run for two minutes."""

    def __init__(self, run: Run) -> None:
        self._replicas = [(each, run.keys.of_replica(each.name, 1)) for each in run.plan.servers]

    def give(self, farm: RoundClient, config: FarmConfig) -> None:
        site_id, keys = config.site.site_id, farm.ticks.keys
        name = farm_name(bytes.fromhex(config.cluster_key), site_id, key_fingerprint(config.tls.certificate))
        for server, own in self._replicas:
            address = server.worker_for(site_id)
            key = farm_key(own.tls.private_numbers().private_value.to_bytes(32), name)
            port = int(address.rpartition(":")[2])
            keys.by_address[address] = DatagramAccess(own.listed.tls_key, server.host, port, key)
        keys.on_change()


def lose_while(farm: RoundClient, is_away: Callable[[], bool]) -> None:
    """Drop a farm's datagrams, both ways, while `is_away`. Its `FaultyLink` sees only those over TLS."""
    machine = farm.ticks.machine
    outbox, received = machine.outbox, machine.received
    machine.outbox = lambda: [each for each in outbox() if not is_away()]
    machine.received = lambda now_s, data: None if is_away() else received(now_s, data)
