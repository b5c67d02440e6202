"""Runs a command, and now and then freezes its processes for 1 to 3 s, as a busy machine might.

    .venv/bin/python scripts/with_stalls.py .venv/bin/pytest tests/deployment

A test that then fails depends on real time. Only the command and what it starts are signalled.
"""

import argparse
import contextlib
import random
import subprocess
import sys
import time

import psutil


def stall(root: psutil.Process, part: float) -> None:
    """A process that its test has paused stays paused."""
    with contextlib.ExitStack() as frozen:
        for process in root, *root.children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                if random.random() < part and process.status() != psutil.STATUS_STOPPED:
                    process.suspend()
                    frozen.callback(resume, process)
        time.sleep(random.uniform(1, 3))


def resume(process: psutil.Process) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        process.resume()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--every", type=float, default=20, help="the mean seconds between stalls")
    parser.add_argument(
        "--part",
        type=float,
        default=1,
        help="of the processes that each stall freezes; below 1, its end may undo a test's own pause",
    )
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    with subprocess.Popen(options.command) as running:
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                return running.wait(options.every * random.uniform(0.5, 1.5))
            stall(psutil.Process(running.pid), options.part)


if __name__ == "__main__":
    sys.exit(main())
