"""Each feeder's measured draw and cap in every quarter-hour, kept for the month's proof.

A day is one value, under a name that its content gives it. So a restore can only add to what a store holds,
and a day may then have several values until it is next written.
"""

import hashlib
from collections.abc import Iterable, Sequence
from typing import ClassVar

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.bounded import Bounded
from lowmere.core.grid.site import DAY
from lowmere.core.live.means import MeasuredInterval
from lowmere.core.protocol.codec import decode, encode
from lowmere.store import layout
from lowmere.store.client import Client, Condition, Delete, Get, Put
from lowmere.store.layout import FeederKeys
from lowmere.store.segments import Fetch, fetch_values, index_from, no_history, segments_in, series_of

KEPT_DAYS = 14 * 31  # 13 whole months, and the present one


class RecordedDraw(Struct, frozen=True, array_like=True):
    """One quarter-hour, as `MeasuredInterval` has it. Whole numbers keep a year small."""

    FORMAT: ClassVar[int] = 2

    is_metered: bool  # or else it is the farms' live sum
    covered_s: int
    mean_w: int
    cap_w: int
    below_w: int  # how far the true mean of the whole quarter-hour may be below `mean_w`
    above_w: int
    is_bounded: bool = False  # In an earlier release's records, those two hold only some of the doubts.
    binding_s: int | None = None  # for which the cap had no room left, as far as one owner saw

    @classmethod
    def of(cls, measured: MeasuredInterval, is_metered: bool, binding_s: int | None = None) -> "RecordedDraw":
        """The record of an interval that has ended."""
        figures_kw = measured.mean_kw, measured.cap_kw, *measured.proved_bounds
        mean_w, cap_w, least_w, most_w = (round(1000 * kw) for kw in figures_kw)
        return cls(
            is_metered,
            round(measured.covered_s),
            mean_w,
            cap_w,
            mean_w - least_w,
            most_w - mean_w,
            True,
            binding_s,
        )

    @property
    def bounds(self) -> Bounded:
        """Of the true mean over the whole quarter-hour, in kW."""
        if self.is_bounded:
            return Bounded((self.mean_w - self.below_w) / 1000, (self.mean_w + self.above_w) / 1000)
        doubts_kw = self.below_w / 1000, self.above_w / 1000
        figures = self.covered_s, self.mean_w / 1000, self.cap_w / 1000, doubts_kw
        return MeasuredInterval.of_earlier_release(self.is_metered, *figures).bounds


Draws = dict[tuple[int, str], RecordedDraw]  # by interval and constraint


async def read_draws(
    client: Client, feeder_id: str, first: int, end: int, fetch: Fetch = no_history
) -> Draws:
    """What is recorded of the intervals from `first` up to `end`."""
    keys = FeederKeys(feeder_id)
    span = Get(keys.draws(first // DAY), keys.draws(end // DAY + 1))
    items, index = await client.read(span, index_from(series_of(span.key), first // DAY))
    values: list[bytes] = []
    for segment in segments_in(each.key for each in index):
        if segment.first * DAY < end:
            values += (await fetch_values(segment, fetch)).values()
    values += [each.value for each in items]
    return {at: each for at, each in _merged(values).items() if first <= at[0] < end}


async def add_draws(client: Client, feeder_id: str, draws: Draws, fence: Sequence[Condition]) -> None:
    """Records these intervals, if the `fence` holds. See `_is_news` for the records that they replace."""
    keys = FeederKeys(feeder_id)
    for day in sorted({interval // DAY for interval, _ in draws}):
        (items,) = await client.read(Get(keys.draws(day), keys.draws(day + 1)))
        known = _merged(each.value for each in items)
        told = {
            at: _with_longest_binding(new, known.get(at)) for at, new in draws.items() if at[0] // DAY == day
        }
        news = {at: new for at, new in told.items() if _is_news(new, known.get(at))}
        if not news:
            continue
        value = encode(dict(sorted((known | news).items())))
        key = keys.draws(day) + hashlib.sha256(value).hexdigest()[:16]
        gone = [Delete(each.key) for each in items if each.key != key] or await _expired(client, keys, day)
        await client.txn(fence, [Put(key, value), *gone])


def _with_longest_binding(new: RecordedDraw, old: RecordedDraw | None) -> RecordedDraw:
    """A new owner has the last one's means, but not how long each cap bound."""
    times_s = (each.binding_s for each in (new, old) if each and each.binding_s is not None)
    return replace(new, binding_s=max(times_s, default=None))


def _is_news(new: RecordedDraw, old: RecordedDraw | None) -> bool:
    """Whether it covers as much time, or is far surer, as a true record is than one by a doubted clock.

    The same figures keep the source that they were first stored with, if meters have come or gone.
    """
    if not old or (old.is_bounded and 2 * (new.below_w + new.above_w) < old.below_w + old.above_w):
        return True
    return new.covered_s >= old.covered_s and replace(new, is_metered=old.is_metered) != old


def _merged(values: Iterable[bytes]) -> Draws:
    found = [pair for value in values for pair in decode(value, Draws).items()]
    return dict(sorted(found, key=lambda pair: pair[1].covered_s))


async def _expired(client: Client, keys: FeederKeys, today: int) -> list[Delete]:
    """It counts recorded days, and not the time, so a clock that is years ahead can't erase any early."""
    stored = await client.revisions([Get(keys.draws(0), keys.draws(today))])
    days = sorted({layout.day_of(key) for key in stored})
    return [Delete(keys.draws(0), keys.draws(days[-KEPT_DAYS]))] if len(days) > KEPT_DAYS else []
