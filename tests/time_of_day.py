"""A pytest plugin that starts tests at a fixed time of day, so that none meets a new quarter-hour by chance.

It moves `time.time` forward, in the test's process and in the Python programs that it starts, as each file's
tests begin. `datetime.now`, files' times and OpenSSL keep the real time: use `now()` in place of the first.
"""

import os
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest

from tests.jumping_time import CLOCK

TESTS = Path(__file__).parent
SEAM = TESTS / "deployment/wrong_clock"
FOLDERS = "coordinator", "deployment", "enrolment", "farm", "hostile", "meter", "tariffs", "upgrade"
# These set their own clocks, or run programs in places that the seam can't reach.
EXCEPT = "test_guide.py", "test_guide_under_systemd.py", "test_lowest_versions.py"
TIME_OF_DAY_S = 10 * 3600 + 60  # 10:01 UTC
LATER_S = {"test_wall_clock.py": 540}  # It may have to wait for the end of its first quarter-hour.
# On the first day on which the real clock can't overtake it during a run.
START_S = (time.time() + 3 * 3600 - TIME_OF_DAY_S) // 86400 * 86400 + 86400 + TIME_OF_DAY_S

_environment = pytest.MonkeyPatch()
_file: Path | None = None


def now() -> datetime:
    return datetime.fromtimestamp(time.time(), UTC)


def pytest_collectstart(collector: pytest.Collector) -> None:
    """A file may work out a time as it is imported."""
    _set_for(collector.path)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    _set_for(item.path)


def _set_for(file: Path) -> None:
    """Within a file the clock runs on, since its tests may share a co-op."""
    global _file
    if file == _file:
        return
    _file, CLOCK.offset_s = file, 0.0
    _environment.undo()
    if file.parent in [TESTS / folder for folder in FOLDERS] and file.name not in EXCEPT:
        CLOCK.offset_s = START_S + LATER_S.get(file.name, 0) - time.time()
        _environment.setenv("CLOCK_OFFSET_S", str(CLOCK.offset_s))
        _environment.setenv("PYTHONPATH", str(SEAM), prepend=os.pathsep)
