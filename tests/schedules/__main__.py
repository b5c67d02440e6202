"""python -m tests.schedules [--first SEED] [--count N] [--jobs N] [--live | --hostile] [--trace]"""

import argparse
import os
import sys
import time

from tests.schedules.sweep import describe, schedule_of, sweep


def main() -> int:
    parser = argparse.ArgumentParser(description="Run seeded schedules, and check each against the promises.")
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=10_000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    # These two are off by default, since each replaces the plain schedules. Use --live after a change to the
    # live loop: it found two bugs in its first 300 (journal/decisions/checking-the-closed-loop.md).
    parser.add_argument("--live", action="store_true", help="schedules of the live sum, signal and grants")
    # Use --hostile after a change to the secure sum: it found one bug in its first 300
    # (journal/fixes/tests/checking-the-proved-sum.md).
    parser.add_argument("--hostile", action="store_true", help="with a hostile farm, and prying questions")
    parser.add_argument("--trace", action="store_true", help="run the first seed alone, and print its events")
    options = parser.parse_args()
    if options.trace:
        options.count = options.jobs = 1
        schedule = schedule_of(options.first, options.live, options.hostile)
        for index, (now_s, event) in enumerate(schedule.run()):
            print(f"{index:5} {now_s:8.3f} {describe(event)}")
    started_s = time.monotonic()
    seeds = range(options.first, options.first + options.count)
    failures, tally = sweep(seeds, options.jobs, live=options.live, hostile=options.hostile)
    for name, count in sorted(tally.items()):
        print(f"{count:10,} {name}")
    print(*failures, f"{len(failures)} failed, in {time.monotonic() - started_s:.0f} s", sep="\n")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
