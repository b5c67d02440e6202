"""Each feeder's measured draw and cap in every quarter-hour, kept for the month's proof.

A day is one value, under a name that its content gives it. So a restore can only add to what a store holds,
and a day may then have several values, in the store and in history's files. `standing` alone decides between
two records of a quarter-hour, wherever they are from.
"""

import hashlib
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import ClassVar

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.bounded import Bounded
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.means import MeasuredInterval
from lowmere.core.live.record import DrawRecord
from lowmere.core.live.status import EXPORT, Source, constraint_name
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import decode, encode
from lowmere.store import layout
from lowmere.store.client import Client, Condition, Delete, Get, Item, Put, read_record
from lowmere.store.layout import FeederKeys
from lowmere.store.segments import Fetch, fetch_values, index_from, no_history, segments_in, series_of

KEPT_DAYS = 14 * 31  # 13 whole months, and the present one
UNOWNED_DAYS = 62  # that a new owner looks back for caps: to the start of last month


class RecordedDraw(Struct, frozen=True, array_like=True):
    """One quarter-hour, as `MeasuredInterval` has it. Whole numbers keep a year small."""

    FORMAT: ClassVar[int] = 3

    is_metered: bool  # or else some or all of it is the farms' live sum
    covered_s: int
    mean_w: int
    cap_w: int
    below_w: int  # how far the true mean of the whole quarter-hour may be below `mean_w`
    above_w: int
    is_bounded: bool = False  # In an earlier release's records, those two hold only some of the doubts.
    binding_s: int | None = None  # for which the cap had no room left
    vouched_s: int | None = None  # of `covered_s`: while something vouched for the clock. 0.7.0 kept none.
    has_both_sources: bool = False

    @classmethod
    def of(
        cls, measured: MeasuredInterval, sources: Sequence[Source], binding_s: float | None = None
    ) -> "RecordedDraw":
        """The record of an interval that has ended."""
        figures_kw = measured.mean_kw, measured.cap_kw, *measured.proved_bounds
        mean_w, cap_w, least_w, most_w = (round(1000 * kw) for kw in figures_kw)
        return cls(
            "farms" not in sources,
            round(measured.covered_s),
            mean_w,
            cap_w,
            mean_w - least_w,
            most_w - mean_w,
            True,
            None if binding_s is None else round(binding_s),
            round(measured.vouched_s),
            len(sources) > 1,
        )

    @property
    def bounds(self) -> Bounded:
        """Of the true mean over the whole quarter-hour, in kW."""
        if self.is_bounded:
            return Bounded((self.mean_w - self.below_w) / 1000, (self.mean_w + self.above_w) / 1000)
        doubts_kw = self.below_w / 1000, self.above_w / 1000
        figures = self.covered_s, self.mean_w / 1000, self.cap_w / 1000, doubts_kw
        return MeasuredInterval.of_earlier_release(self.is_metered, *figures).bounds

    @property
    def is_breach(self) -> bool:
        """Whether it proves that the quarter-hour's mean was over the cap."""
        return self.bounds.least > self.cap_w / 1000

    @property
    def rank(self) -> tuple[int, int, int]:
        """Of its readings as evidence: first by the time for which their clock was vouched for."""
        if (vouched_s := self.vouched_s) is None:  # A doubted clock left bounds that prove nothing.
            least_kw, most_kw = self.bounds
            vouched_s = 0 if least_kw <= 0 and most_kw > self.cap_w / 1000 else self.covered_s
        return vouched_s, self.covered_s, self.mean_w

    def has_the_readings_of(self, other: "RecordedDraw") -> bool:
        """Whether the two were made from the same readings, as far as they can show."""
        ours, theirs = ((each.covered_s, each.mean_w, each.is_bounded) for each in (self, other))
        return ours == theirs and len({self.vouched_s, other.vouched_s} - {None}) <= 1

    def is_breach_denied_by(self, other: "RecordedDraw") -> bool:
        """Whether it proves a breach that the other's bounds leave no room for."""
        return self.bounds.least > max(self.cap_w / 1000, other.bounds.most)


# By interval and cap. None is a cap that was in force, with no reading. Only upgraded replicas can read that.
Draws = dict[tuple[int, str], RecordedDraw | None]


def standing(old: RecordedDraw | None, new: RecordedDraw | None) -> RecordedDraw | None:
    """The one that counts, of two records of a cap's quarter-hour.

    The same readings keep their first record, with every doubt that has been found since. Of different ones,
    the higher `rank` stands. But a confirmation also vouches for a clock that is later set back to its time,
    so no record clears a proved breach.
    """
    if not (old and new):
        return old or new
    if old.has_the_readings_of(new):
        kept = replace(old, below_w=max(old.below_w, new.below_w), above_w=max(old.above_w, new.above_w))
        other = new
    else:
        other, kept = sorted((old, new), key=lambda each: each.rank)
        if other.is_breach_denied_by(kept):
            kept, other = other, kept
    return replace(kept, binding_s=other.binding_s) if kept.binding_s is None else kept


def merged(*several: Draws) -> Draws:
    """The records that stand, of all these, oldest first."""
    found: Draws = {}
    for draws in several:
        for at, draw in draws.items():
            found[at] = standing(found.get(at), draw)
    return found


def draws_in(record: DrawRecord) -> Draws:
    """What an owner's record has of each interval, ended or not."""
    return {
        (interval, name): RecordedDraw.of(
            measured,
            own.log.means.sources.get(interval, (record.loop.status.source,)),
            record.binding_s.get((interval, name)),
        )
        for name, own in record.loop.state.constraints.items()
        for interval, measured in own.log.for_proof.items()
    }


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
    draws = merged(*_decoded(values))
    for (_, name), (earliest, latest) in _spans(draws).items():
        if earliest < first <= latest:
            draws.setdefault((first, name), None)  # It may have been among those that `_thinned` left out.
    return {at: each for at, each in draws.items() if first <= at[0] < end}


async def add_draws(client: Client, feeder_id: str, draws: Draws, fence: Sequence[Condition]) -> None:
    """Records these intervals, if the `fence` holds, wherever they stand over what the store has."""
    keys = FeederKeys(feeder_id)
    for day in sorted({interval // DAY for interval, _ in draws}):
        (items,) = await client.read(Get(keys.draws(day), keys.draws(day + 1)))
        if put := _put_of(keys, day, items, draws):
            gone = [Delete(each.key) for each in items if each.key != put.key]
            await client.txn(fence, [put, *(gone or await _expired(client, keys, day))])


async def add_unowned_caps(
    client: Client, feeder_id: str, since_s: float, now_s: float, fence: Sequence[Condition]
) -> None:
    """Records which timed caps held while the feeder had no owner, of those that have rows of their own."""
    now, draws = int(now_s // INTERVAL_S), Draws()
    first = max(int(since_s // INTERVAL_S), now - UNOWNED_DAYS * DAY)
    for cap in await read_record(client, FeederKeys(feeder_id).caps, tuple[TemporaryCap, ...]) or ():
        if cap.direction == "export" and cap.branch_id:
            name = constraint_name(EXPORT, cap.branch_id)
            for start, end, _ in cap.as_of(now).spans(first, now + 1):
                held = range(max(int(start), first), math.ceil(min(end, now_s / INTERVAL_S)))
                draws |= {(interval, name): None for interval in held}
    await add_draws(client, feeder_id, draws, fence)


async def last_draws(client: Client, feeder_id: str) -> list[Put]:
    """The write that keeps a feeder's quarter-hour in progress, for when its owner's record is deleted."""
    keys = FeederKeys(feeder_id)
    if not (record := await read_record(client, keys.live, DrawRecord)):
        return []
    now = int(record.now_s // INTERVAL_S)
    put = _put_of(
        keys, now // DAY, (), {at: each for at, each in draws_in(record).items() if at[0] >= now - 1}
    )
    return [put] if put else []


def _put_of(keys: FeederKeys, day: int, stored: Sequence[Item], draws: Draws) -> Put | None:
    """The write of a day's stored values and new draws as one value; None if those add nothing."""
    known = _thinned(merged(*_decoded(each.value for each in stored)))
    whole = _thinned(merged(known, {at: each for at, each in draws.items() if at[0] // DAY == day}))
    if whole == known:
        return None
    value = encode(dict(sorted(whole.items())))
    return Put(keys.draws(day) + hashlib.sha256(value).hexdigest()[:16], value)


def _decoded(values: Iterable[bytes]) -> list[Draws]:
    return [decode(value, Draws) for value in values]


def _thinned(draws: Draws) -> Draws:
    """Without the unmeasured intervals between a cap's first and last of a day, to keep that small."""
    spans = _spans(draws)
    return {
        (interval, name): each
        for (interval, name), each in draws.items()
        if each or interval in spans[interval // DAY, name]
    }


def _spans(draws: Draws) -> Mapping[tuple[int, str], tuple[int, int]]:
    """By day and cap: its first and last interval."""
    intervals = defaultdict(list)
    for interval, name in draws:
        intervals[interval // DAY, name].append(interval)
    return {at: (min(each), max(each)) for at, each in intervals.items()}


async def _expired(client: Client, keys: FeederKeys, today: int) -> list[Delete]:
    """It counts recorded days, and not the time, so a clock that is years ahead can't erase any early."""
    stored = await client.revisions([Get(keys.draws(0), keys.draws(today))])
    days = sorted({layout.day_of(key) for key in stored})
    return [Delete(keys.draws(0), keys.draws(days[-KEPT_DAYS]))] if len(days) > KEPT_DAYS else []
