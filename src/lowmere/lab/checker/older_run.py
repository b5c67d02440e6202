"""The check of a run that an earlier release made.

Its history and evidence follow that release's protocol, so only its tables are judged here.
"""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from lowmere.errors import UserError
from lowmere.lab.checker.breaches import judge_breaches
from lowmere.lab.checker.invariants import CheckReport, Events, judged_with
from lowmere.lab.checker.rules import Rules
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.report.run import read_run

WHY = "an earlier release made the run, and only that release can replay its history"


def verify_older_run(path: Path, fleet: Fleet | None, recorded: Events) -> CheckReport:
    """Judges the cap and the versions' digests, and sets aside all else that `recorded` events allow."""
    run, report = read_run(path, fleet), CheckReport()
    by_feeder = {feeder.feeder_id: Rules(report, feeder.feeder_id) for feeder in run.fleet.feeders}
    for row in run.rounds:
        if row["outcome"] == "published":
            by_feeder[row["feeder_id"]].version_seen(row["version"], row["policy_sha256"])
    try:
        adoptions = pq.read_table(path / "adoptions.parquet").to_pylist()
    except FileNotFoundError:
        adoptions = []
    except (OSError, pa.ArrowInvalid) as error:
        raise UserError(f"{path} is damaged: {error}") from None
    for row in adoptions:
        rules = by_feeder[run.fleet.feeder_of(row["site_id"]).feeder_id]
        rules.version_seen(row["version"], row["policy_sha256"])
    added_kw = run.powers.added_kw
    feeders_kw = [added_kw[[run.fleet.row(s.site_id) for s in f.sites]].sum(0) for f in run.fleet.feeders]
    farms_kw = dict(zip(run.fleet.site_ids, added_kw, strict=True))
    judge_breaches(run.fleet, run.operations, feeders_kw, report, farms_kw)
    for invariant in judged_with(recorded):
        if not report.checked[invariant]:
            report.set_aside(invariant, 1, WHY)
    report.changes = tuple(f"round {each.round}: {each.change.what}" for each in run.operations)
    return report
