"""Flower and Lowmere, one after the other on this machine, at the same size.

Flower's program runs in an environment of its own, which is made on first use.
"""

import argparse
import json
import os
import subprocess
import sys
import venv
from pathlib import Path

import numpy as np

from benchmarks import round as lowmere_round
from benchmarks.arguments import add_silent, parser_for

HERE = Path(__file__).resolve().parent
REQUIREMENT = "flwr==1.42.0"
ENVIRONMENT = HERE.parent / "out" / "flower-1.42.0"
SETTINGS = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "FLWR_HOME": str(ENVIRONMENT / "home"),
    "FLWR_LOG_LEVEL": "ERROR",  # or each client logs each message
}

DIFFERENCES = """\
Flower, plain    Timed from sending 64 parameters until the updates are averaged and 672 values from each
                 client are summed: two exchanges over gRPC streams, with the server on one core. Clients
                 compute nothing, and none is late or reconnects. No TLS, storage, replicas or private sum.
Lowmere          Timed from the updates' deadline until each farm has saved the signed outcome: the check,
                 the keepers' answers and the outcome. Training and uploading come before that, and are in
                 the round's length. Mutual TLS, three replicas with etcd, real replays, a private sum, 5% of
                 farms late and 5% reconnecting. The owner is one event loop but is not pinned, and etcd has
                 other cores. Its quantiles are over farms and rounds; Flower's are over rounds."""


def install() -> None:
    done = ENVIRONMENT / "installed"
    if not done.exists():
        print(f"Installing {REQUIREMENT} in {ENVIRONMENT}", file=sys.stderr)
        venv.create(ENVIRONMENT, clear=True, with_pip=True)
        pip = [ENVIRONMENT / "bin" / "pip", "--quiet", "--disable-pip-version-check"]
        subprocess.run([*pip, "install", REQUIREMENT], check=True)
        done.touch()


def run_flower(program: str, *arguments: int):
    command = [ENVIRONMENT / "bin" / "python", HERE / program, *map(str, arguments)]
    return json.loads(subprocess.check_output(command, env=os.environ | SETTINGS))


def row(name: str, p50_s: float, p99_s: float, note: str) -> str:
    return f"{name:<17}{p50_s:>8.3f}{p99_s:>8.3f}   {note}"


def parse() -> argparse.Namespace:
    parser = parser_for("flower", __doc__)
    parser.add_argument("farms", type=int, nargs="?", default=900, help="and as many Flower clients")
    parser.add_argument("--rounds", type=int, default=24, help="of Lowmere and of plain Flower")
    parser.add_argument("--threads", type=int, default=16, help="in which Flower's server awaits clients")
    add_silent(parser)
    parser.add_argument(
        "--no-ticks", action="store_true", help="no live loop between rounds, which is quicker"
    )
    parser.add_argument("--seed", type=int, default=0, help="of Lowmere's fleet and faults")
    return parser.parse_args()


def main() -> None:
    given = parse()
    install()
    plain_s = run_flower("flower_plain.py", given.farms, given.rounds, given.threads)
    note = f"{given.rounds} rounds after one to warm up; the fastest took {min(plain_s):.3f} s"
    rows = [row("Flower, plain", *np.quantile(plain_s, [0.5, 0.99]), note)]
    ours = lowmere_round.measure(
        lowmere_round.parse(
            [str(given.farms), f"--rounds={given.rounds}", f"--seed={given.seed}", f"--silent={given.silent}"]
            + ["--no-ticks"] * given.no_ticks
        )
    )
    if not ours.summary.published:
        sys.exit(ours.report)
    note = f"{given.rounds} rounds, the first included; {ours.length_s:.3f} s from opening to decision"
    rows.append(row("Lowmere", ours.summary.turnaround_p50_s, ours.summary.turnaround_p99_s, note))
    print(ours.report, "", DIFFERENCES, "", f"{'seconds':<17}{'p50':>8}{'p99':>8}", *rows, sep="\n")
    print(f"p99 over Flower's: {ours.summary.turnaround_p99_s / np.quantile(plain_s, 0.99):.3f}")


if __name__ == "__main__":
    main()
