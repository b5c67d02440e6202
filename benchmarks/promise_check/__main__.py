"""Run a co-op while its nodes fail under load, and hold the record to each promise in docs/promises.md.

Every replica and farm is a process with a network of its own. It needs Linux, root, iproute2, iptables,
strace, three cores and 6 GB. It exits with 1 if a promise was broken, and with 2 if the run could not
be made.
"""

import argparse
import asyncio
import contextlib
import os
import subprocess
import sys
from pathlib import Path

from benchmarks.arguments import parser_for
from benchmarks.driver.network import become_the_router
from benchmarks.promise_check.coop import LAYOUTS
from benchmarks.promise_check.faults import EPISODES
from benchmarks.promise_check.field import FIELD_FAULTS
from benchmarks.promise_check.links import LINK_FAULTS
from benchmarks.promise_check.run import Run
from lowmere.farm.compiling import fill_cache
from lowmere.runtime.files import raise_open_file_limit
from tests.promise_check.timeline import Timeline
from tests.promise_check.verdicts import judge, report

# Whatever is started in these namespaces ends with the run, and can reach nothing outside them.
ISOLATED = "setpriv --pdeathsig KILL unshare --net --mount --pid --fork --kill-child --mount-proc"


def parse() -> argparse.Namespace:
    parser = parser_for("promises", __doc__)
    add = parser.add_argument
    add("out", type=lambda text: Path(text).resolve(), help="a new folder, for the record and the logs")
    add("--seed", type=int, default=0, help="of the faults and the clients' choices, but not their timing")
    add("--replicas", type=int, choices=(3, 5), default=3, help="at the start")
    add("--workers", type=int, choices=(1, 2, 3), default=1, help="on each replica, with as many relays")
    layouts = "with no meter, one or two; with a branch and an export cap; or with nested and small branches"
    add("--layout", choices=LAYOUTS, default="sum", help=layouts)
    add("--minutes", type=float, help="of faults; otherwise each kind comes once, in about 40 minutes")
    add("--faults", nargs="+", choices=EPISODES, metavar="KIND", help=f"some of: {', '.join(EPISODES)}")
    add("--farm-faults", nargs="+", choices=FIELD_FAULTS, metavar="KIND", help=", ".join(FIELD_FAULTS))
    add("--link-faults", nargs="+", choices=LINK_FAULTS, metavar="KIND", help=", ".join(LINK_FAULTS))
    endings = "then restore a backup, recover from a minority, rebuild with no disk left, revoke a replica, "
    endings += "or let the closing overload last for a quarter-hour"
    add("--ending", choices=("restore", "recover", "rebuild", "theft", "breach"), help=endings)
    earlier = "a built checkout of an earlier release, on which the co-op begins"
    add("--upgrade-from", type=lambda text: Path(text).resolve(), metavar="FOLDER", help=earlier)
    add(
        "--stop-when-ready", action="store_true", help="after each fault, stop a replica once that is allowed"
    )
    add("--round-s", type=int, default=6, help="the length of a round")
    add("--recheck", action="store_true", help="only judge the record that is in the folder")
    add("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.isolated and os.getpid() != 1:
        parser.error("--isolated is only for the run's own namespaces")
    if options.out.exists() != options.recheck:
        parser.error(f"{options.out} " + ("does not exist" if options.recheck else "already exists"))
    return options


async def _run(options: argparse.Namespace) -> None:
    async with contextlib.AsyncExitStack() as stack:
        await Run(options, stack).run()


def main() -> int:
    options = parse()
    if options.isolated:
        options.out.mkdir(parents=True)
        become_the_router()
        raise_open_file_limit()
        fill_cache()
        asyncio.run(_run(options))
        return 0
    again = [*ISOLATED.split(), sys.executable, "-m", __package__, *sys.argv[1:], "--isolated"]
    if not options.recheck and subprocess.run(again, check=False).returncode:
        return 2
    if not (run := Timeline.read(options.out))["log"]:
        print(f"The run in {options.out} did not end, so it can't be judged.", file=sys.stderr)
        return 2
    verdicts = judge(run)
    print(*report(run, verdicts), sep="\n")
    return int(any(each.failures for each in verdicts.values()))


if __name__ == "__main__":
    sys.exit(main())
