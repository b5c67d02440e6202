"""Every machine's folder, as the co-op's own commands write them. The checker knows their keys."""

import dataclasses
from pathlib import Path

from msgspec.structs import replace

from lowmere.core.grid.site import DAY, Site
from lowmere.farm.database import FarmDatabase
from lowmere.provision.folders import Server, write_farm, write_meter, write_replica
from lowmere.provision.keys import CoopKeys, ReplicaKeys
from lowmere.store.catalogue import Bootstrap
from tests.schedules import workload
from tests.schedules.whole import plant, store
from tests.schedules.whole.scenario import REPLICAS

SERVERS = [Server(name, f"127.0.1.{number}", store.PORT, 1) for number, name in enumerate(REPLICAS, 1)]


class _KnownKeys(CoopKeys):
    def of_replica(self, name: str, since: int) -> ReplicaKeys:
        keys, known = super().of_replica(name, since), workload.REPLICAS[REPLICAS.index(name)]
        listed = replace(keys.listed, signing_key=known.public_key)
        return dataclasses.replace(keys, signing=known.key.private_bytes_raw(), listed=listed)


def write_folders(folder: Path, bootstrap: Bootstrap) -> None:
    """Each farm has imported its last eight days."""
    keys = dataclasses.replace(_KnownKeys.create(), enrolment=workload.ENROLMENT, signing=workload.SIGNING)
    (feeder,) = bootstrap.feeders
    for server in SERVERS:
        write_replica(folder / server.name, keys, bootstrap, server, SERVERS, server.host)
    for site in feeder.sites:
        home = folder / site.site_id
        write_farm(
            home, keys, feeder.feeder_id, site, SERVERS, workload.secret(site.site_id), bootstrap.settings
        )
        import_history(home, site)
    for meter_id in bootstrap.meters[feeder.feeder_id]:
        write_meter(folder / f"meter-{meter_id}", keys, feeder.feeder_id, feeder.cap_kw, meter_id, SERVERS)


def import_history(home: Path, site: Site) -> None:
    past = range(plant.FIRST - 8 * DAY, plant.FIRST - 1)
    FarmDatabase(home / "data").add_history({each: plant.usual_kw(site, each) for each in past}, False)
