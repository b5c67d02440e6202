"""python -m tests.schedules.whole [--first SEED] [--count N] [--jobs N] [--short] [--timed] [--trace]"""

import argparse
import multiprocessing
import os
import sys
import time

from tests.schedules.sweep import describe
from tests.schedules.whole.harsh import drawn_harsh, drawn_tree, with_timed_caps
from tests.schedules.whole.scenario import Scenario, drawn
from tests.schedules.whole.truth import check_the_proof
from tests.schedules.whole.world import World


def played(scenario: Scenario) -> World:
    return World(scenario).run(check_the_proof if scenario.least_s else None)


def attempt(scenario: Scenario) -> tuple[bool, str]:
    """Whether the seed failed, and a line about it."""
    started_s = time.process_time()
    world = played(scenario)
    means = ", ".join(f"{name} at {part:.0%} of its cap" for name, part in world.checker.caps.highest.items())
    took = f"{world.loop.time():.0f} s in {time.process_time() - started_s:.1f}"
    said = world.breach or means or "kept; no mean was judged"
    return bool(world.breach), f"seed {scenario.seed} ({scenario.kind}, {took}): {said}"


def main() -> int:
    parser = argparse.ArgumentParser(
        description="Run whole nodes through seeded faults, and check each step."
    )
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--trace", action="store_true", help="run the first seed alone, and print its events")
    # Off by default, since no quarter-hour's mean is then judged. Use it to hunt for races: a seed takes a
    # third of the time (journal/decisions/whole-nodes.md).
    parser.add_argument("--short", action="store_true", help="as many faults, within 200 s")
    parser.add_argument("--harsh", action="store_true", help="overloads, poor devices and every cap")
    parser.add_argument("--timed", action="store_true", help="add timed caps on export and on single sites")
    parser.add_argument("--trees", action="store_true", help="random trees, under timed steps both ways")
    parser.add_argument("--kind", default="", help="of feeder, for every seed: such as `tree`")
    options = parser.parse_args()
    draw = drawn_harsh if options.harsh else drawn
    seeds = range(options.first, options.first + options.count)
    scenarios = [drawn_tree(n) if options.trees else draw(n, options.short, options.kind) for n in seeds]
    scenarios = list(map(with_timed_caps, scenarios)) if options.timed else scenarios
    if options.trace:
        world = played(scenarios[0])
        for index, (now_s, event) in enumerate(world.history):
            print(f"{index:5} {now_s:8.3f} {describe(event)}")
        print(world.breach or "Every promise was kept.")
        return bool(world.breach)
    failures = 0
    with multiprocessing.get_context("fork").Pool(options.jobs) as pool:
        for has_failed, line in pool.imap(attempt, scenarios):
            print("FAILED " * has_failed + line, flush=True)
            failures += has_failed
    print(f"{failures} of {options.count} failed")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
