"""Times as people write them, and rows of a time series. What could be read two ways is refused."""

import contextlib
import re
from collections.abc import Callable, Iterable
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from functools import cached_property, lru_cache
from itertools import pairwise
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from lowmere.errors import UserError
from lowmere.runtime.tables.table import shortened

YEARS = range(1970, 9999)
JITTER_S = 5  # A time this near to a whole minute is meant for it.
SERIAL_DAYS = range(36_526, 73_051)  # 2000 to 2099, as spreadsheets count them
MAX_OFFSETS = 4  # in a series: none, UTC, winter and summer. The end of `13:00-13:15` looks like one.
# Evenly spaced rows are a step of their own, and not a run of missing rows, if there are this many of them,
STEP_ROWS = 24
STEP_ROWS_AT_AN_END = 4  # or this many at the start or the end of the file.

_YEAR_FIRST = r"[0-9]{4}[-/.][0-9]{1,2}[-/.][0-9]{1,2}"
_YEAR_LAST = r"[0-9]{1,2}[-/.][0-9]{1,2}[-/.][0-9]{4}"
_NAMED_MONTH = r"(?:[0-9]{1,2}[-. ]+[a-z]{3,9}|[a-z]{3,9}\.? [0-9]{1,2})[-,. ]+[0-9]{4}"
_SHORT_YEAR = r"[0-9]{1,2}-[a-z]{3,4}-[0-9]{2}"  # Excel's 18-Oct-25
_STAMP = re.compile(
    rf"({_YEAR_FIRST}|{_YEAR_LAST}|{_NAMED_MONTH}|{_SHORT_YEAR})(?:[T, ]+(.+))?", re.IGNORECASE
)
_CLOCK = re.compile(
    r"([0-9]{1,2})(:[0-9:.]+) ?(?:([ap])\.?m\.?)? ?(?:z|utc|gmt)?([-+][0-9:]+)?", re.IGNORECASE
)
_SERIAL = re.compile(r"([0-9]{5})(?:(?: 0)?[.,]([0-9]{1,20})| ([01])| (.*:.*))?")


class WrongForm(ValueError):
    """Not even a column's first time is in the form that was given."""


class TimeReader:
    """Reads one column's times. A ValueError says what is wrong with a cell."""

    def __init__(
        self,
        stamps: Callable[[], Iterable[str]] = tuple,
        form: str | None = None,
        is_day_first: bool | None = None,
        is_series: bool = True,
        has_gaps: bool = False,
    ) -> None:
        """`stamps` gives the whole column, if it is needed to tell day from month. `form` is strptime's.

        Only the dates of a series with no gaps can be expected to be consecutive days.
        """
        self._stamps, self._form, self._given_order, self._is_series = stamps, form, is_day_first, is_series
        self._offsets, self._is_consecutive = set[timedelta | None](), is_series and not has_gaps

    def __call__(self, text: str) -> datetime:
        """The time, which has no zone unless the text gives an offset."""
        stamp, days = re.subn(r"(?<=[ T])24(?=:00)", "00", text) if "24:" in text else (text, 0)
        try:
            found = self._parse(stamp)
        except (ValueError, OverflowError, re.error):
            wanted = self._form or "2026-10-25 17:30+01:00"
            kind = WrongForm if self._form and not self._offsets else ValueError
            raise kind(f"{shortened(text)!r} is not a time like {wanted}") from None
        if found is None:
            raise ValueError(f"{text!r} may have the day or the month first; write it like 2026-10-25 17:30")
        if found.year not in YEARS:
            raise ValueError(f"{text!r} is in the year {found.year}")
        self._offsets.add(found.utcoffset())
        if self._is_series and len(self._offsets) > MAX_OFFSETS:
            raise ValueError(
                f"{text!r} has yet another offset from UTC; if it is a span, give only its start"
            )
        return found + timedelta(days) if days else found

    def _parse(self, stamp: str) -> datetime | None:
        if self._form in (None, "%s") and len(stamp) in (10, 13) and stamp.isdigit():  # seconds, or ms
            return datetime.fromtimestamp(int(stamp[:10]), UTC)
        if self._form:
            return datetime.strptime(stamp, self._form)
        if (serial := _SERIAL.fullmatch(stamp)) and int(serial[1]) in SERIAL_DAYS:
            return _from_serial(*serial.groups(""))
        with contextlib.suppress(ValueError):
            return datetime.fromisoformat(stamp)
        if not (parts := _STAMP.fullmatch(stamp)):
            raise ValueError
        days = {day for order in self._orders if (day := _date(parts[1], order))}
        if not days:
            raise ValueError
        return datetime.combine(days.pop(), _clock(parts[2])) if len(days) == 1 else None

    @cached_property
    def _orders(self) -> list[bool]:
        """Whether the day may come first, or the month: by which reads every date, or as consecutive days."""
        if self._given_order is not None:
            return [self._given_order]
        texts = {parts[1] for stamp in self._stamps() if (parts := _STAMP.fullmatch(stamp))}
        days = {order: {_date(text, order) for text in texts} for order in (True, False)}
        orders = [order for order in days if None not in days[order]] or list(days)
        in_a_row = [
            order
            for order in orders
            if all((late - early).days == 1 for early, late in pairwise(sorted(filter(None, days[order]))))
        ]
        return in_a_row if in_a_row and self._is_consecutive else orders


def _from_serial(days: str, decimals: str, more_days: str, clock: str) -> datetime:
    """A spreadsheet's count of days. It is taken for the roundest time that its decimals allow."""
    seconds, unsure_s = 86_400 * float(f"0.{decimals}"), 86_400 / 10 ** max(len(decimals), 3)
    near_s = (step_s * round(seconds / step_s) for step_s in (300, 60))
    seconds = next((each for each in near_s if abs(each - seconds) <= unsure_s), round(seconds))
    day = date(1899, 12, 30) + timedelta(int(days) + int(more_days or 0))
    return datetime.combine(day, _clock(clock)) + timedelta(seconds=seconds)


@lru_cache(4096)
def _date(text: str, is_day_first: bool) -> date | None:
    words = re.findall("[0-9]+|[a-z]{3}(?<![a-z]{4})", text.lower())
    if re.fullmatch(_SHORT_YEAR, text.lower()):
        form = "%d %b %y"
    elif not all(word.isdigit() for word in words):
        form = "%d %b %Y" if words[0].isdigit() else "%b %d %Y"
    elif len(words[0]) == 4:
        form = "%Y %m %d"
    else:  # Nobody who puts the month first uses points.
        form = "%d %m %Y" if is_day_first or "." in text else "%m %d %Y"
    with contextlib.suppress(ValueError):
        return datetime.strptime(" ".join(words), form).date()
    return None


@lru_cache(4096)
def _clock(text: str | None) -> time:
    if not (parts := _CLOCK.fullmatch(text or "0:00")) or (parts[3] and not 1 <= int(parts[1]) <= 12):
        raise ValueError
    hour = int(parts[1]) % 12 + 12 * (parts[3].lower() == "p") if parts[3] else int(parts[1])
    offset = parts[4] or ("Z" if re.search("z|utc|gmt", parts[0].lower()) else "")
    return time.fromisoformat(f"{hour:02}{parts[2]}{offset}")


def zone_named(name: str | None) -> tzinfo | None:
    """The zone that `--timezone` names, if it is given. Raises UserError."""
    try:
        return ZoneInfo(name) if name else None
    except (KeyError, ValueError, OSError):
        raise UserError(f"--timezone {name} is unknown; give a name such as Europe/Dublin") from None


class SkippedTime(ValueError):
    """A local time in the hour that the clocks left out."""


def unix_times_s(moment: datetime, zone: tzinfo | None) -> tuple[float, float]:
    """The first and the last Unix time that a moment can be. They differ in the hour that comes twice."""
    if moment.tzinfo:
        return (unix_s := moment.timestamp()), unix_s
    if not zone:
        raise ValueError(f"{moment} has no offset, so give --timezone (UTC, Europe/Dublin...)")
    first_s, last_s = (moment.replace(tzinfo=zone, fold=fold).timestamp() for fold in (0, 1))
    if first_s > last_s:
        raise SkippedTime(f"the clocks skipped {moment} in {zone}; is the file in UTC?")
    return first_s, last_s


def by_row_order(first_s: NDArray[np.float64], last_s: NDArray[np.float64]) -> NDArray[np.float64]:
    """Each row's Unix time. The order of the rows, which may be newest first, tells repeated hours apart."""
    way = -1 if len(first_s) and first_s[0] > first_s[-1] else 1
    times_s, later_s = first_s[::way].copy(), last_s[::way]
    for row in np.flatnonzero(times_s != later_s):
        if row and times_s[row] <= times_s[row - 1]:
            times_s[row] = later_s[row]
    return times_s[::way]


def steps_s(times_s: NDArray[np.float64]) -> NDArray[np.float64]:
    """How long each row lasts from its time, for two or more rising times. The step may change on the way.

    It is NaN for rows between two different steps, whose own can't be told from a gap.
    """
    gaps_s = np.diff(times_s)
    starts = np.flatnonzero(np.diff(gaps_s, prepend=np.nan))
    counts = np.diff(starts, append=len(gaps_s))
    is_step = counts >= STEP_ROWS
    is_step[[0, -1]] = counts[[0, -1]] >= STEP_ROWS_AT_AN_END
    if not is_step.any():
        values, uses = np.unique(gaps_s, return_counts=True)
        return np.full(len(times_s), values[uses.argmax()])
    known = np.flatnonzero(np.repeat(is_step, counts))
    rows = np.arange(len(times_s))
    before_s = gaps_s[known[(np.searchsorted(known, rows, "right") - 1).clip(0)]]
    after_s = gaps_s[known[np.searchsorted(known, rows).clip(max=len(known) - 1)]]
    return np.where(before_s == after_s, before_s, np.nan)
