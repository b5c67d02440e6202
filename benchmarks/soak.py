"""Run a synthetic fleet on the real cluster under seeded random faults, and check every promise."""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import pyarrow.parquet as pq

from benchmarks.arguments import parser_for
from benchmarks.driver.simulation import AgedSimulation
from lowmere.lab.cluster.simulation import SimulationOptions
from lowmere.lab.fleet.faults import read_faults
from lowmere.lab.fleet.folder import read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from tests.cluster.random_faults import random_faults


def parse() -> argparse.Namespace:
    parser = parser_for("soak", __doc__)
    parser.add_argument("out", type=Path, help="gets fleet/, faults.json and run/")
    parser.add_argument("--farms", type=int, default=900, help="on one feeder")
    parser.add_argument("--rounds", type=int, default=64, help="about half of them bring a fault")
    parser.add_argument("--replicas", type=int, default=3, choices=(3, 5), help="in the cluster")
    parser.add_argument("--upload-window", type=float, help="seconds")
    parser.add_argument("--farms-per-process", type=int, help="one process a core")
    # These three widen what is tested, and are off by default so that the plain soak tests the co-op's own
    # case. Use --metered after a change to the meters' code, with --spiky, since ordinary fleets seldom need
    # the signal. Such a run found P3 broken once: journal/fixes/live-loop/checking-the-live-signal.md.
    parser.add_argument("--metered", action="store_true", help="steer by two meters, which also fail")
    parser.add_argument("--spiky", action="store_true", help="loads that switch, and follow the weather")
    # Use --hostile after a change to the secure sum. Its two recorded runs broke no claim:
    # journal/fixes/tests/checking-the-proved-sum.md.
    parser.add_argument("--hostile", action="store_true", help="farms also spoil their sums, and lie")
    parser.add_argument("--seed", type=int, default=0, help="of the fleet, the faults and the farms")
    return parser.parse_args()


def simulate(given: argparse.Namespace) -> None:
    out = given.out
    days = 8 + given.rounds // 24
    generated = generate(given.farms, 1, days, given.seed, spiky=given.spiky, meter=given.metered)
    write_fleet(generated, out / "fleet")
    planned = random_faults(given.seed, given.rounds, given.replicas, live=True, hostile=given.hostile)
    (out / "faults.json").write_text(json.dumps(planned, indent=2) + "\n")
    fleet, began_s = read_fleet(out / "fleet"), time.monotonic()
    options = SimulationOptions(
        given.rounds, given.replicas, "default", given.seed, given.upload_window, given.farms_per_process
    )
    AgedSimulation(fleet, out / "run", options, read_faults(out / "faults.json", fleet, given.replicas)).run(
        lambda round: print(f"round {round} after {time.monotonic() - began_s:.0f} s", file=sys.stderr)
    )


def report(out: Path) -> bool:
    """Says whether every wait ended, nothing raised, no cap was breached, and only outages cost a round."""
    run = json.loads((out / "run/run.json").read_text())
    events = json.loads((out / "faults.json").read_text())["events"]
    rows = {row["round"]: row for row in pq.read_table(out / "run/rounds.parquet").to_pylist()}
    kinds = Counter(
        "kill_all" if len(each["replicas"]) > 1 else each["do"] for each in run["strikes"] if each["replicas"]
    )
    kinds.update(f"{each['do']} {each.get('disk', '')}".strip() for each in events if "replica" not in each)
    outages = [range(e["round"], e["round"] + e["rounds"]) for e in events if e.get("replica") == "all"]
    lost = [n for n in range(1, run["rounds"] + 1) if n not in rows or rows[n]["outcome"] != "published"]
    others = [n for n in lost if not any(n in outage for outage in outages)]
    print(
        f"Rounds      {run['rounds']} on {run['replicas']} replicas; breaches: {run['summary']['breaches']}"
    )
    print(f"Faults      {kinds.total()}: {', '.join(f'{n} {kind}' for kind, n in sorted(kinds.items()))}")
    print(f"Lost        {len(lost) - len(others)} rounds with every replica down, and {len(others)} others")
    for round in others:
        print(f"Lost        round {round}: {rows[round]['reason'] if round in rows else 'never decided'}")
    for note in run["notes"]:
        print(f"Gave up     {note}")
    raised = [log for log in (out / "run/logs").iterdir() if b"Traceback" in log.read_bytes()]
    for log in raised:
        print(f"Traceback   in {log}")
    return not (run["notes"] or run["summary"]["breaches"] or others or raised)


def main() -> None:
    given = parse()
    simulate(given)
    healed = report(given.out)
    sys.stdout.flush()
    verify = [Path(sys.executable).with_name("lowmere"), "verify", given.out / "run"]
    sys.exit(subprocess.run(verify, check=False).returncode or not healed)


if __name__ == "__main__":
    main()
