"""Kill or pause the owner or the store's leader in each phase of a round, and print what that cost."""

import argparse
import itertools
import tempfile
from pathlib import Path

import pyarrow.parquet as pq

from benchmarks.arguments import add_silent, parser_for
from benchmarks.driver.simulation import AgedSimulation
from lowmere.lab.cluster.simulation import SimulationOptions
from lowmere.lab.fleet.faults import NO_FAULTS, Chances, Faults, ReplicaEvent
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.folder import stored_evidence

FIRST_ROUND = 2  # Round 1 also pays for first key agreements.
CHOICES = {
    "do": ("kill", "pause"),
    "replica": ("owner", "store_leader"),
    "phase": ("collect", "merge", "check", "publish"),
}


def parse() -> argparse.Namespace:
    parser = parser_for("failover", __doc__)
    parser.add_argument("farms", type=int, nargs="?", default=900, help="on one feeder")
    for name, choices in CHOICES.items():
        parser.add_argument(f"--{name}", nargs="+", choices=choices, default=choices, help="a round for each")
    parser.add_argument("--replicas", type=int, default=3, help="3 or 5")
    add_silent(parser)
    parser.add_argument("--seed", type=int, default=0, help="of the fleet, the faults and the farms")
    parser.add_argument("--out", type=Path, help="keep the run folder here")
    return parser.parse_args()


def report(run: Path, site_ids: list[str], faults: Faults) -> None:
    """A refused round has no adoptions, so its turnaround ends at the decision."""
    adoptions = pq.read_table(run / "adoptions.parquet").group_by("version").aggregate([("held_s", "max")])
    held_s = dict(zip(adoptions["version"].to_pylist(), adoptions["held_s_max"].to_pylist(), strict=True))
    lengths_s = pq.read_table(run / "rounds.parquet")["length_s"].to_pylist()
    names = {each.round: f"{each.do} {each.replica} in {each.phase}" for each in faults.replica_events}
    print(f"{'':32}outcome    turnaround   length  counted  checked (of farms left alone)")
    for evidence, length_s in zip(stored_evidence(run), lengths_s, strict=True):
        round = evidence.round
        alone = {site for site in site_ids if faults.for_site(site, round) == NO_FAULTS.for_site(site, round)}
        turnaround_s = held_s.get(evidence.version, evidence.decided_s) - evidence.uploads_due_s
        counted, checked = (
            len(alone & set(each)) / len(alone) for each in (evidence.counted, evidence.checked)
        )
        print(
            f"{names.get(round, 'no fault'):32}{'published' if evidence.version else 'refused':11}"
            f"{turnaround_s:8.2f} s{length_s:7.2f} s{counted:9.1%}{checked:9.1%}"
        )


def main() -> None:
    given = parse()
    cases = itertools.product(given.phase, given.replica, given.do)
    events = tuple(ReplicaEvent(i, do, who, phase) for i, (phase, who, do) in enumerate(cases, FIRST_ROUND))
    faults = Faults(
        given.seed, Chances(late=0.05, reconnect=0.05, silent=given.silent), replica_events=events
    )
    rounds = events[-1].round
    fleet = generate(given.farms, 1, days=8 + rounds // 24, seed=given.seed)
    with tempfile.TemporaryDirectory() as folder:
        out = given.out or Path(folder)
        simulation = AgedSimulation(
            fleet, out, SimulationOptions(rounds, given.replicas, seed=given.seed), faults
        )
        result = simulation.run()
        report(out, list(fleet.site_ids), faults)
    print(f"upload window {simulation.timings.upload_window_s:g} s; {result.summary.breaches} breaches")
    for note in result.notes:
        print(f"gave up: {note}")


if __name__ == "__main__":
    main()
