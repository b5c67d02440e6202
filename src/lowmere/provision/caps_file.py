"""The file of `lowmere caps load`: caps that repeat by day and month, and caps with dates."""

import calendar
import math
import re
from collections.abc import Sequence
from datetime import UTC, datetime, tzinfo
from pathlib import Path
from typing import Any, NamedTuple

from lowmere.core.grid.cap_schedule import MAX_PERIODS, Direction, Period, Target
from lowmere.core.grid.local_hours import STEP_TIMES, WEEKDAYS
from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.caps import target_problem
from lowmere.provision.rosters import known_branch
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.cells import BadInput, Row
from lowmere.runtime.tables.table import shortened
from lowmere.runtime.tables.times import TimeReader

COLUMNS = ("cap_kw",)
KNOWN_COLUMNS = (*COLUMNS, "feeder_id", "branch_id", "site_id", "direction", "start", "end", "days", "months")
REMARKS = ("note", "notes", "comment", "comments")  # Any other column that is ignored could widen a cap.
_DAYS = [name.lower() for name in calendar.day_name]
_MONTHS = [name.lower() for name in calendar.month_name[1:]]
_CLOCK = re.compile(r"(\d{1,2})(?:[:.h](\d\d)(?::00)?)? ?(?:([ap])\.?m\.?)?", re.IGNORECASE)
_RANGE = re.compile(r"\s*(?:[-\u2013]|\bto\b)\s*")
_AS_A_DATE = re.compile(r"[^\W\d]|/|\d\.\s*\d")  # beside a number: the 9-Apr, 4/9 and 4. 9. that 4-9 becomes

Request = dict[str, Any]  # as the API takes one cap


class _Target(NamedTuple):
    branch_id: str
    site_id: str
    direction: Direction


def read_caps(path: Path, feeder_id: str, zone: tzinfo | None) -> dict[str, list[Request]]:
    """Each feeder's caps. The rows with no dates make one schedule for each target. Raises BadInput.

    `feeder_id` is for rows that name no feeder, and `zone` for dates that have no offset.
    """
    table = cells.read_table(path, COLUMNS)
    # Months and hours can add up by chance, so a row that does not call itself a total is a cap.
    rows = list(cells.rows_of(table, needs_label=True))
    dated = [row for row in rows if _has_dates(row)]
    stamps = [text for row in dated for key in ("start", "end") if (text := row.cells.get(key))]
    read = TimeReader(lambda: iter(stamps), is_series=False)
    requests: dict[str, list[Request]] = {}
    schedules: dict[tuple[str, _Target], list[Period]] = {}
    for row in rows:
        if not (feeder := row.cells.get("feeder_id") or feeder_id):
            raise row.bad("feeder_id", "no feeder is named; give one here, or with --feeder")
        if feeder_id and feeder != feeder_id:
            raise row.bad("feeder_id", f"found {shortened(feeder)!r}, but --feeder is {feeder_id!r}")
        target, cap_kw = _target(row), row.get("cap_kw", cells.between(0))
        if _has_dates(row):
            request = target._asdict() | {"cap_kw": cap_kw} | _dates(row, read, zone)
            requests.setdefault(feeder, []).append(request)
            continue
        (periods := schedules.setdefault((feeder, target), [])).append(_period(row, cap_kw))
        if len(periods) > MAX_PERIODS:
            raise BadInput(f"{path}, row {row.number}: a schedule may have at most {MAX_PERIODS:,} rows")
    for (feeder, target), periods in schedules.items():
        requests.setdefault(feeder, []).append(target._asdict() | {"schedule": {"periods": periods}})
    if not requests:
        raise BadInput(f"{path} holds no caps")
    return requests


def known_target(row: Row, feeder: Feeder) -> Target:
    """What a row caps: the direction, and any branch or site, which must be one of this feeder's."""
    target = _direction_of(row), known_branch(row, feeder), row.cells.get("site_id", "")
    if problem := target_problem(feeder, *target):
        raise row.bad(problem.field, problem.sentence)
    return target


def _direction_of(row: Row) -> Direction:
    """A row's direction, which is import unless it says export."""
    match row.cells.get("direction", "").lower():
        case "" | "import":
            return "import"
        case "export":
            return "export"
    raise row.bad("direction", f"found {shortened(row.cells['direction'])!r}; expected import or export")


def _target(row: Row) -> _Target:
    return _Target(row.cells.get("branch_id", ""), row.cells.get("site_id", ""), _direction_of(row))


def _has_dates(row: Row) -> bool:
    texts = (row.cells.get(key, "") for key in ("start", "end"))
    return any(text and not _CLOCK.fullmatch(text) for text in texts)


def _dates(row: Row, read: TimeReader, zone: tzinfo | None) -> dict[str, datetime]:
    times = {
        key: datetime.fromtimestamp(row.text(key, lambda text: cells.unix_s(text, read, zone)), UTC)
        for key in ("start", "end")
        if row.cells.get(key)
    }
    for key in "days", "months":
        if row.cells.get(key):
            raise row.bad(key, "a row with dates doesn't repeat; give only times of day, such as 10:00")
    if len(times) == 2 and times["end"] <= times["start"]:
        raise row.bad("end", f"found {row.cells['end']}; expected a time after {row.cells['start']}")
    return times


def _period(row: Row, cap_kw: float) -> Period:
    first, last = (row.text(key, _minute_of_day) if row.cells.get(key) else 0 for key in ("start", "end"))
    if first == last != 0:
        raise row.bad("end", f"found {row.cells['end']}; expected another time than the start")
    first_step, end_step = first // 5, math.ceil(last / 5) or -1
    if 0 < last < first and first_step <= end_step:  # Widened, it leaves no step out.
        first_step, end_step = 0, -1
    start, end = STEP_TIMES[first_step], STEP_TIMES[end_step]
    days = row.text("days", _days) if row.cells.get("days") else None
    months = row.text("months", _months) if row.cells.get("months") else None
    return Period(start, end, tuple(WEEKDAYS[each] for each in days) if days else None, months, cap_kw=cap_kw)


def _minute_of_day(text: str) -> int:
    found = _CLOCK.fullmatch(text)
    assert found
    hour, minute = int(found[1]), int(found[2] or 0)
    if found[3] and 1 <= hour <= 12:
        hour = hour % 12 + 12 * (found[3].lower() == "p")
    # After a point, 50 may be half an hour, or a spreadsheet's half of a day.
    if minute > 59 or (hour, minute) > (24, 0) or ("." in text[:3] and minute % 15):
        raise ValueError(f"found {text}; expected a time of day, such as 08:15")
    return 60 * (hour % 24) + minute


def _days(text: str) -> tuple[int, ...] | None:
    text = re.sub(r"week ?ends?", "sat-sun", re.sub(r"week ?days?", "mon-fri", text.lower()))
    return _places(text, _DAYS, "days, such as mon-fri")


def _months(text: str) -> tuple[int, ...] | None:
    if re.search(r"\d", text) and _AS_A_DATE.search(re.sub(r"\b(and|to)\b", "", text.lower())):
        raise ValueError(
            f"found {shortened(text)!r}, which a spreadsheet may have made into a date; "
            "write the months by name, such as apr-sep"
        )
    named = re.sub(r"\b0?([1-9]|1[0-2])\b", lambda number: _MONTHS[int(number[1]) - 1], text.lower())
    places = _places(named, _MONTHS, "months, such as oct-mar or 6 7 8")
    return places and tuple(place + 1 for place in places)


def _places(text: str, names: Sequence[str], expected: str) -> tuple[int, ...] | None:
    """Where the listed names come among `names`; None for all. A range may run round the end."""
    if text in ("all", "any", "daily", "every day", "*"):
        return None
    places = set[int]()
    for part in filter(None, re.split(r"[\s,;/&+]+|\band\b", _RANGE.sub("-", text.replace(".", "")))):
        ends = [[n for n, name in enumerate(names) if name.startswith(end)] for end in part.split("-")]
        if len(ends) > 2 or any(len(each) != 1 for each in ends):
            raise ValueError(f"found {shortened(part)!r}; expected {expected}")
        first, last = ends[0][0], ends[-1][0]
        places.update((first + step) % len(names) for step in range((last - first) % len(names) + 1))
    if not places:
        raise ValueError(f"found {shortened(text)!r}; expected {expected}")
    return tuple(sorted(places))
