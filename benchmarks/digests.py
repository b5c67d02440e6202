"""Prints a digest of each of a few short studies, to show that a refactoring changed no result.

    python -m benchmarks.digests > before.txt     # and again after the change; the two must be the same

A digest covers every battery's power in every interval, and each round's outcome. It depends on the
machine's floating point, so compare runs on one machine.
"""

import hashlib
import tempfile
from pathlib import Path

import pyarrow.parquet as pq

from lowmere.lab.fleet.faults import Chances, Faults, SiteEvent
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.study.study import Study, StudyOptions

SITES, DAYS = 30, 9
KINDS = {
    "window": {},
    "market": {"market": True},
    "drift": {"drift": True},
    "metered": {"meter": True, "spiky": True},
}
STUDIES = [  # the kind of fleet, and the rule
    ("window", "default"),
    ("market", "default"),
    ("drift", "default"),
    ("metered", "default"),
]
ROUND_COLUMNS = ["round", "outcome", "sites_checked", "updates_counted", "checked_peak_kw"]


def digest(kind: str, rule: str, out: Path) -> str:
    fleet = generate(SITES, days=DAYS, seed=1, **KINDS[kind])
    few, most = frozenset(fleet.site_ids[:5]), frozenset(fleet.site_ids[4:])
    events = SiteEvent(10, "cut_off", few, rounds=16), SiteEvent(34, "cut_off", most, rounds=2)
    faults = Faults(1, Chances(0.1, 0.1, 0.1, 0.1), events)
    Study(fleet, out, StudyOptions(rule=rule, processes=2), faults).run()
    tables = (
        pq.read_table(out / "dispatch.parquet"),
        pq.read_table(out / "rounds.parquet", columns=ROUND_COLUMNS),
    )
    rows = sorted(repr(row) for table in tables for row in table.to_pylist())
    return hashlib.sha256("\n".join(rows).encode()).hexdigest()[:16]


def main() -> None:
    for kind, rule in STUDIES:
        with tempfile.TemporaryDirectory() as folder:
            print(f"{kind:8}{rule:15}{digest(kind, rule, Path(folder, 'run'))}", flush=True)


if __name__ == "__main__":
    main()
