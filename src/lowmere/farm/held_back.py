"""What the battery asked to charge, what it got, and which limit held it back. It stays on the farm."""

import math
import sqlite3
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

from lowmere.core.control.planner import move_kw
from lowmere.core.control.step import LEAST_LEFT_S, StepInputs
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.grid.time import INTERVAL_S

KEPT_ROWS = 31 * DAY
LONGEST_STEP_S = 15.0  # between two samples. Any longer time was not seen.
LEAST_SHORT_KW = 0.5  # as a quarter-hour's mean. A battery that got all but this was not held back.
TABLE = """CREATE TABLE IF NOT EXISTS held_back
    (interval, began_s, asked_kwh, got_kwh, held_by, PRIMARY KEY (interval, began_s))"""


class HeldInterval(NamedTuple):
    """A quarter-hour in which a limit held the battery back, as far as one run of the controller saw it."""

    interval: int
    began_s: float
    asked_kwh: float
    got_kwh: float
    held_by: str  # the limit that did so for longest, in words


class HeldSpan(NamedTuple):
    """Quarter-hours in a row in which one limit held it back. The figures are means."""

    start_s: float
    end_s: float
    asked_kw: float
    got_kw: float
    held_by: str


def asked_kw(
    inputs: StepInputs, stored_kwh: float, load_kw: float, is_refilling: bool, now_s: float
) -> float:
    """What the battery would charge at, by its plan, if nothing limited it until the quarter-hour ends."""
    targets, bounds, battery = inputs
    left = max(INTERVAL_S - now_s % INTERVAL_S, LEAST_LEFT_S) / INTERVAL_S
    usable_kwh = min(max(stored_kwh - bounds.backup_kwh, 0.0), battery.kwh)
    planned_kw = float(move_kw.py_func(targets, usable_kwh, load_kw, math.inf, battery, left))
    short_kwh = max(bounds.backup_kwh - stored_kwh, 0.0) * is_refilling
    return max(planned_kw, min(short_kwh / battery.efficiency * 3600 / (left * INTERVAL_S), battery.kw))


def branch_with_no_room(outlook: RoundInputs | None, site_id: str, interval: int, limit_kw: float) -> str:
    """The branch with no sum that sets this limit on the farm's draw; empty if none does."""
    parts = (
        (float(own_kw[0]), each.branch_id)
        for each in (outlook and outlook.charge_limits) or ()
        for farm, own_kw in each.by_farm_kw(interval, 1)
        if farm == site_id
    )
    lowest_kw, branch_id = min(parts, default=(math.inf, ""))
    return branch_id if lowest_kw < 0 or lowest_kw <= limit_kw else ""


class HeldBack:
    """Adds up one quarter-hour at a time."""

    def __init__(self) -> None:
        self._so_far, self._sampled_s = HeldInterval(-1, 0.0, 0.0, 0.0, ""), -math.inf
        self._held_s = Counter[str]()

    def note(self, now_s: float, asked_kw: float, battery_kw: float, held_by: str) -> HeldInterval | None:
        """Take a sample. Returns its quarter-hour so far, if a limit has held the battery back in that."""
        interval, into_s = divmod(now_s, INTERVAL_S)
        if interval != self._so_far.interval:
            self._so_far, self._held_s = HeldInterval(int(interval), now_s, 0.0, 0.0, ""), Counter()
        step_s = (
            min(now_s - self._sampled_s, into_s) if 0 < now_s - self._sampled_s <= LONGEST_STEP_S else 0.0
        )
        self._sampled_s, got_kwh = now_s, self._so_far.got_kwh + max(battery_kw, 0.0) * step_s / 3600
        # A battery that is held back asks again for what it missed, so the requests must not be added up.
        asked_kwh = max(self._so_far.asked_kwh, got_kwh + asked_kw * (INTERVAL_S - into_s) / 3600)
        self._so_far = self._so_far._replace(asked_kwh=asked_kwh, got_kwh=got_kwh)
        if held_by:
            self._held_s[held_by] += round(step_s)
        return self._so_far._replace(held_by=self._held_s.most_common(1)[0][0]) if self._held_s else None


def add_rows(database: sqlite3.Connection, rows: Iterable[HeldInterval]) -> None:
    """Store these, and drop the oldest beyond what is kept."""
    database.execute(TABLE)
    database.executemany("INSERT OR REPLACE INTO held_back VALUES (?, ?, ?, ?, ?)", rows)
    newest = f"SELECT rowid FROM held_back ORDER BY interval DESC LIMIT {KEPT_ROWS}"
    database.execute(f"DELETE FROM held_back WHERE rowid NOT IN ({newest})")


def read_spans(database: sqlite3.Connection, first: int, end: int) -> list[HeldSpan]:
    """The times from interval `first` until `end` at which it got less than it asked for, newest first."""
    if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'held_back'").fetchone():
        return []
    query = "SELECT interval, 0, max(asked_kwh), total(got_kwh), held_by FROM held_back"
    rows = database.execute(
        f"{query} WHERE interval >= ? AND interval < ? GROUP BY 1 ORDER BY 1", [first, end]
    )
    found = (HeldInterval(*row) for row in rows)
    return list(
        _joined(each for each in found if _mean_kw([each.asked_kwh - each.got_kwh]) > LEAST_SHORT_KW)
    )[::-1]


def _joined(rows: Iterable[HeldInterval]) -> Iterator[HeldSpan]:
    for _, run in groupby(enumerate(rows), lambda pair: (pair[1].interval - pair[0], pair[1].held_by)):
        intervals, _, asked_kwh, got_kwh, names = zip(*(row for _, row in run), strict=True)
        times_s = intervals[0] * INTERVAL_S, (intervals[-1] + 1) * INTERVAL_S
        yield HeldSpan(*times_s, _mean_kw(asked_kwh), _mean_kw(got_kwh), str(names[0]))


def _mean_kw(each_kwh: Sequence[float]) -> float:
    return sum(each_kwh) / len(each_kwh) * 3600 / INTERVAL_S
