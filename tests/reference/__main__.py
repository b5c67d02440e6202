"""Shows that a restructuring has changed no decision.

    .venv/bin/python -m tests.reference compare    # exits with 1, and prints the first lines that differ
    .venv/bin/python -m tests.reference record     # after a change of behaviour that was meant

Another processor can round differently, and a closed loop then drifts apart. So on a new machine, record
with the unchanged code first. For the same reason, CI does not compare with the recorded traces.
"""

import argparse
import multiprocessing
import os
import sys
from pathlib import Path

from tests.reference.traces import SCENARIOS, differences, played, read, write


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=("compare", "record"))
    parser.add_argument("--folder", type=Path, default=Path(__file__).with_name("recorded"))
    options, has_differed = parser.parse_args(), False
    with multiprocessing.get_context("fork").Pool(min(len(os.sched_getaffinity(0)), len(SCENARIOS))) as pool:
        for name, trace in zip(SCENARIOS, pool.imap(played, SCENARIOS), strict=True):
            if options.action == "record":
                write(options.folder, name, trace)
            found = differences(read(options.folder, name), trace)
            print(
                f"{name}: {len(trace):,} lines, {'which differ' if found else 'as recorded'}",
                *found,
                sep="\n",
            )
            has_differed |= bool(found)
    return has_differed


if __name__ == "__main__":
    sys.exit(main())
