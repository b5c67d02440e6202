"""Writes the files for the tutorial's co-op of nine farms, with readings and prices around today.

Power is cheap for the next three hours, so that there is something to see.
"""

import math
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

FARMS = ("ash", "brook", "croft", "dale", "elm", "fen", "glebe", "heath", "ivy")
DAY = 96


def stamp(interval: int) -> str:
    return datetime.fromtimestamp(900 * interval, UTC).isoformat()


def demand_kw(after_milking: int) -> float:
    """So many quarter-hours after the height of a milking. There are two a day."""
    return 20 + 15 * math.cos(2 * math.pi * after_milking / DAY) ** 8


def write(folder: Path, until_milking: int = DAY // 4) -> None:
    """Milking is so many quarter-hours from now, so that the trial goes alike at any time of day."""
    now = int(time.time() // 900)
    intervals = range(now - 8 * DAY, now + 2 * DAY)
    tables = {
        "feeders.csv": ["feeder_id,cap_kw", "north,900"],
        "sites.csv": [
            "site_id,feeder_id,share_kw,battery_kwh,battery_kw,efficiency,wear_per_kwh,import_kw",
            *(f"{farm},north,90,400,100,0.95,0.03,250" for farm in FARMS),
        ],
        "tariff.csv": [
            "time,import_price,export_price",
            *(
                f"{stamp(i)},{0.08 + (i - now) % DAY / 500 if (i - now) % DAY < 12 else 0.35},0.05"
                for i in intervals
            ),
        ],
        "meter.csv": [
            "time,demand_kw,solar_kw",
            *(f"{stamp(i)},{demand_kw(i - now - until_milking):.1f},0" for i in intervals),
        ],
    }
    folder.mkdir(parents=True, exist_ok=True)
    for name, lines in tables.items():
        (folder / name).write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    write(Path(sys.argv[1]))
