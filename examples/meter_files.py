"""Writes a folder for `lowmere fleet import`, as a co-op would gather it, from made-up dairy farms.

Two farms in three give a file laid out as those of ESB Networks are, and the others plain CSV.
"""

import sys
from pathlib import Path
from zoneinfo import ZoneInfo

import numpy as np

from lowmere.core.grid.time import time_at
from lowmere.lab.fleet.folder import Fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate

DUBLIN = ZoneInfo("Europe/Dublin")


def esb_lines(mprn: str, first: int, load_kw: np.ndarray) -> list[str]:
    """Half-hourly import and export, stamped at the end in Irish time, newest first."""
    lines = []
    for index, kw in enumerate(load_kw.reshape(-1, 2).mean(1)):
        end = time_at(first + 2 * index + 2).astimezone(DUBLIN)
        for way, value in (("Export", -kw), ("Import", kw)) if np.isfinite(kw) else ():
            lines.append(
                f"{mprn},32000000,{max(value, 0):.3f},Active {way} Interval (kW),{end:%d-%m-%Y %H:%M}"
            )
    return ["MPRN,Meter Serial Number,Read Value,Read Type,Read Date and End Time", *reversed(lines)]


def plain_lines(first: int, demand_kw: np.ndarray, solar_kw: np.ndarray) -> list[str]:
    rows = enumerate(zip(demand_kw, solar_kw, strict=True), first)
    return [
        "time,demand_kw,solar_kw",
        *(f"{time_at(at)},{demand:.3f},{solar:.3f}" for at, (demand, solar) in rows),
    ]


def write(fleet: Fleet, folder: Path) -> None:
    write_fleet(fleet, folder)  # for its tariff
    (folder / "traces.parquet").unlink()
    (folder / "meters").mkdir(exist_ok=True)
    (feeder,) = fleet.feeders
    files = {
        "feeders.csv": ["feeder_id,cap_kw", f"north,{feeder.cap_kw:g}"],
        "fleet.toml": ['timezone = "Europe/Dublin"'],
        "sites.csv": ["site_id,battery_kwh,battery_kw,mprn"],
    }
    for row, site_id in enumerate(fleet.site_ids):
        battery, mprn = fleet.site(site_id).battery, str(10_000_000_000 + row) if row % 3 else ""
        demand_kw, solar_kw = fleet.demand_kw[row], fleet.solar_kw[row]
        files["sites.csv"].append(f"{site_id},{battery.kwh:g},{battery.kw:g},{mprn}")
        if mprn:
            files[f"meters/HDF_kW_{mprn}.csv"] = esb_lines(mprn, fleet.first_interval, demand_kw - solar_kw)
        else:
            files[f"meters/{site_id}.csv"] = plain_lines(fleet.first_interval, demand_kw, solar_kw)
    for name, lines in files.items():
        (folder / name).write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    if (out := Path(sys.argv[1])).exists():
        sys.exit(f"{out} exists already; give a new folder")
    write(generate(24, days=12, seed=1, spiky=True), out)
