"""Running a small fleet on the real cluster, and reading back only what the run left on disk."""

import json
from collections.abc import Collection
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet as pq

from lowmere.compile_cache import COMPILED_LATE
from lowmere.core.grid.site import INTERVALS_PER_HOUR, UNSTATED_KW, Feeder
from lowmere.core.protocol.records import Evidence
from lowmere.lab.cluster.simulation import Simulation, SimulationOptions
from lowmere.lab.fleet.faults import Faults, read_faults
from lowmere.lab.fleet.folder import HISTORY, Fleet, with_connections
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.folder import LOGS, stored_evidence


@dataclass
class Run:
    fleet: Fleet
    path: Path

    def rows(self, name: str) -> list[dict]:
        return pq.read_table(self.path / f"{name}.parquet").to_pylist()

    @property
    def manifest(self) -> dict:
        return json.loads((self.path / "run.json").read_text())

    @property
    def evidence(self) -> list[Evidence]:
        return list(stored_evidence(self.path))

    def published(self) -> dict[tuple[str, int], str]:
        rows = [row for row in self.rows("rounds") if row["outcome"] == "published"]
        return {(row["feeder_id"], row["version"]): row["policy_sha256"] for row in rows}

    def published_rounds(self) -> list[int]:
        """Those in which every feeder published."""
        published, rounds = self.published(), range(1, self.manifest["rounds"] + 1)
        return [n for n in rounds if all((each.feeder_id, n) in published for each in self.fleet.feeders)]

    def assert_promises_kept(self, crashed: Collection[str] = ()) -> None:
        """Only the farms in `crashed` may ever run no version."""
        published, held = self.published(), dict.fromkeys(self.fleet.site_ids, 0)
        assert self.manifest["summary"]["breaches"] == 0
        for row in sorted(self.rows("adoptions"), key=lambda row: row["held_s"]):
            assert published[self._key(row)] == row["policy_sha256"]
            assert row["version"] > held[row["site_id"]]
            held[row["site_id"]] = row["version"]
        for row in self.rows("dispatch"):
            if row["version"] is None:
                assert row["site_id"] in crashed and row["mode"] == "fallback" and row["battery_kw"] <= 0
            else:
                assert row["version"] == 0 or self._key(row) in published
        active = {feeder.feeder_id: 0 for feeder in self.fleet.feeders}
        for row in self.rows("rounds"):
            assert row["base_version"] == active[row["feeder_id"]], "a published version was forgotten"
            active[row["feeder_id"]] = row["version"] or row["base_version"]

    def _key(self, row: dict) -> tuple[str, int]:
        return self.fleet.feeder_of(row["site_id"]).feeder_id, row["version"]


def with_meters(feeder: Feeder, meters: int) -> Feeder:
    return msgspec.structs.replace(feeder, metered=meters > 0, meters=meters or 2)


def congested(sites: int = 24, feeders: int = 1, meters: int = 2) -> Fleet:
    """A fleet with a high, flat load, whose batteries charge up to the cap in rounds 1 to 4.

    Sites with no battery draw more than they ever have, so in round 1 only the signal keeps the cap.
    """
    fleet = generate(sites, feeders, days=9, seed=1)
    fleet = replace(fleet, feeders=tuple(with_meters(feeder, meters) for feeder in fleet.feeders))
    share_kw = np.array([[fleet.site(site_id).share_kw] for site_id in fleet.site_ids])
    demand_kw = 0.4 * share_kw + np.minimum(fleet.demand_kw, 0.2 * share_kw)
    rows = [fleet.row(site_id) for site_id in fleet.site_ids if not fleet.site(site_id).battery.kwh]
    demand_kw[rows, HISTORY:] += 0.15 * share_kw.sum() / len(rows)
    import_price = np.roll(fleet.import_price, 4 * INTERVALS_PER_HOUR)
    fleet = replace(fleet, demand_kw=demand_kw, solar_kw=0 * fleet.solar_kw, import_price=import_price)
    return with_connections(replace(fleet, feeders=tuple(map(_unlisted, fleet.feeders))))


def _unlisted(feeder: Feeder) -> Feeder:
    sites = (msgspec.structs.replace(site, import_kw=UNSTATED_KW) for site in feeder.sites)
    return msgspec.structs.replace(feeder, sites=tuple(sites))


def simulate(fleet: Fleet, folder: Path, faults: dict | Faults, **options) -> Run:
    folder.mkdir(exist_ok=True)
    if isinstance(faults, dict):
        (folder / "faults.json").write_text(json.dumps(faults))
        faults = read_faults(folder / "faults.json", fleet, None)
    Simulation(fleet, folder / "run", SimulationOptions(**options), faults).run()
    logs = "".join(log.read_text(errors="replace") for log in (folder / "run" / LOGS).iterdir())
    assert not [line for line in logs.splitlines() if COMPILED_LATE in line]
    return Run(fleet, folder / "run")
