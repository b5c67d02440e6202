"""A round's prices and caps, and the prices for a plan that looks beyond the known tariff."""

from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache
from itertools import chain, repeat
from typing import NamedTuple

import msgspec
import numpy as np

from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.billing import DemandTariff
from lowmere.core.grid.cap_schedule import (
    CapSpan,
    Direction,
    WholeSpan,
    lowest_by_step_kw,
    lowest_during,
    lowest_kw,
)
from lowmere.core.grid.repeating_tariff import RepeatingTariff
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import CAP_STEPS

HORIZON = DAY  # intervals that a check looks ahead
LATER_HORIZON = 7 * DAY  # and in which a cap is known to the fallback that the check issues
STEPPED_HORIZON = 8  # and in which the live loop knows each 5-minute step. Later it goes by the lowest.
PRICE_HISTORY = DAY  # intervals of past prices that a farm needs in order to train
PRICE_FADE = 6 / 7  # a day: a farm's usual prices are those of about the last week
PLAUSIBLE = 1.3  # times the highest import price in an outlook: the most that a usual one may be


class SiteLimit(NamedTuple):
    """Caps that farms hold by themselves, each to its own part of them."""

    parts: tuple[tuple[str, float], ...]  # by farm. A site's own limit has one part, of 1.
    direction: Direction
    spans: tuple[CapSpan, ...]
    branch_id: str = ""  # whose caps they are; empty for a site's own
    unlimited_kw: float = 0.0  # that comes off each cap first, for the sites that can't hold a part

    @property
    def net_spans(self) -> tuple[CapSpan, ...]:
        """What is left of the caps, to be split into parts."""
        return tuple((start, end, max(kw - self.unlimited_kw, 0.0)) for start, end, kw in self.spans)


class ChargeLimit(NamedTuple):
    """The import cap of a branch that has no sum, as the highest draw that each farm's charging may cause.

    `limits/branch_parts.py` works it out. One with no `branch_id` bounds curtailment instead: where its room
    is under 0, the import cap of `summed_id` needs that much solar, times its part, of each of these farms.
    `limits/needed_solar.py` works those out.
    """

    branch_id: str
    summed_id: str  # of the nearest branch above it that has a sum; empty for the feeder
    room_kw: float  # that its usual cap leaves beyond all its farms' bounds; negative if they don't fit
    spans: tuple[CapSpan, ...]  # the same under its temporary caps
    farms: tuple[tuple[str, float, float], ...]  # each one's id, bound in kW, and part of any room

    def by_farm_kw(self, first: int, count: int) -> Iterator[tuple[str, Floats]]:
        """Each farm's limit in `count` intervals from `first`. Under 0, it may not charge at all."""
        room_kw = lowest_kw(self.spans, first, count).clip(max=self.room_kw)
        for site_id, bound_kw, part in self.farms:
            yield site_id, bound_kw + np.minimum(room_kw, part * room_kw)


class TariffPrices(msgspec.Struct, frozen=True):
    """One tariff's part of a round's inputs. The fields are as in `RoundInputs`."""

    import_price: bytes = b""
    export_price: bytes = b""
    repeating: RepeatingTariff | None = None
    demand: DemandTariff | msgspec.UnsetType = msgspec.UNSET


class RoundInputs(msgspec.Struct, frozen=True):
    """A round's inputs: prices per kWh and caps in kW, by interval.

    A farm gets its own tariff's prices. The owner has the main tariff's in their place, and `other_tariffs`.
    """

    now: int  # the round's first interval
    first: int  # the interval of the first price
    import_price: bytes  # NaN where unknown; may be empty
    export_price: bytes
    nominal_cap_kw: float
    cap_kw: bytes  # the HORIZON intervals from now, temporary caps applied
    later_caps: tuple[tuple[int, float], ...] = ()  # the start and kW of each beyond those, to LATER_HORIZON
    timezone: str = "UTC"  # the co-op's
    currency: str = ""  # of the prices, such as EUR; empty if the operator has not said
    repeating: RepeatingTariff | None = None  # which prices every interval that has no price above
    reference_price: float = 0.0  # see the function of that name
    other_tariffs: tuple[tuple[frozenset[str], TariffPrices], ...] = ()  # each with the farms that are on it
    branch_caps: tuple[tuple[str, WholeSpan], ...] = ()  # temporary ones, each with its branch's id
    export_cap_kw: float | msgspec.UnsetType = msgspec.UNSET
    later_ends: tuple[int, ...] = ()  # of `later_caps`; one that is missing lasts for good
    branches: tuple[tuple[str, float], ...] = ()  # each one's id and usual cap; for farms, the summed
    export_caps: tuple[CapSpan, ...] | msgspec.UnsetType = msgspec.UNSET  # temporary ones, of the feeder
    site_limits: tuple[SiteLimit, ...] | msgspec.UnsetType = msgspec.UNSET  # A farm gets only its own.
    # By step from `now`, the temporary caps on import of each branch, or "", where any is within an interval.
    stepped_caps: tuple[tuple[str, bytes], ...] | msgspec.UnsetType = msgspec.UNSET
    demand: DemandTariff | msgspec.UnsetType = msgspec.UNSET  # the tariff's demand charges
    charge_limits: tuple[ChargeLimit, ...] | msgspec.UnsetType = msgspec.UNSET  # A farm gets its own.
    parents: tuple[tuple[str, str], ...] | msgspec.UnsetType = msgspec.UNSET  # of `branches` inside others
    holidays: tuple[int, ...] | msgspec.UnsetType = msgspec.UNSET  # those near `now`: see holidays.py

    @property
    def export_limit_kw(self) -> float:
        """The usual export cap, or infinity if there is none."""
        return np.inf if self.export_cap_kw is msgspec.UNSET else self.export_cap_kw

    def export_limit_at(self, start: float, end: float) -> float:
        """The lowest export cap between these times, in intervals; infinity if there is none."""
        if not self.export_caps:
            return self.export_limit_kw
        return min(self.export_limit_kw, lowest_during(self.export_caps, start, end))

    def caps_by_step_kw(self, direction: Direction, branch_id: str, usual_kw: float) -> dict[int, float]:
        """The next hours' caps by 5-minute step. Empty if none changes within an interval."""
        if direction == "import":
            steps_kw = unpack(dict(self.stepped_caps or ()).get(branch_id, b""))
        else:
            steps_kw = unpack(packed_steps(self.export_spans(branch_id), self.now))
        return dict(enumerate(steps_kw.clip(max=usual_kw).tolist(), CAP_STEPS * self.now))

    def export_caps_kw(self, usual_kw: float, branch_id: str = "") -> Floats:
        """By slot, the feeder's or a branch's export cap in the day from now."""
        return np.roll(lowest_kw(self.export_spans(branch_id), self.now, DAY).clip(max=usual_kw), self.now)

    def export_spans(self, branch_id: str) -> Iterable[CapSpan]:
        """The feeder's or a branch's temporary caps on export."""
        own = (span for each in self.site_limits or () if each.branch_id == branch_id for span in each.spans)
        return own if branch_id else self.export_caps or ()

    @property
    def limits_export(self) -> bool:
        """Whether any cap on export is held by farms, or is a temporary one."""
        return bool(self.export_caps) or any(each.direction == "export" for each in self.site_limits or ())

    def branches_with_export_caps(self) -> list[str]:
        """The branches that have any cap on export, usual or temporary."""
        return [each.branch_id for each in self.site_limits or () if each.branch_id]

    def farms_with_parts(self) -> set[str]:
        """The farms that are to hold a part of a branch's cap on export."""
        return {site_id for each in self.site_limits or () if each.branch_id for site_id, _ in each.parts}

    def site_spans(self, site_id: str, direction: Direction) -> Iterator[CapSpan]:
        """The limits that this farm holds by itself."""
        for limit in (each for each in self.site_limits or () if each.direction == direction):
            if (part := dict(limit.parts).get(site_id)) is not None:
                yield from ((start, end, part * kw) for start, end, kw in limit.net_spans)

    def site_limit_kw(self, site_id: str, direction: Direction, first: int, count: int) -> Floats:
        """A site's own limit in each of `count` intervals from `first`; infinity where it has none."""
        return lowest_kw(self.site_spans(site_id, direction), first, count)

    def charge_limits_kw(self, first: int, count: int) -> dict[str, Floats]:
        """By farm that has any, the lowest of its `charge_limits` in `count` intervals from `first`."""
        found: dict[str, Floats] = {}
        on_charging = (each for each in self.charge_limits or () if each.branch_id)
        for site_id, kw in (own for each in on_charging for own in each.by_farm_kw(first, count)):
            found[site_id] = np.minimum(kw, found.get(site_id, kw))
        return found

    def needed_solar_kw(self, site_id: str, start: float, end: float) -> float:
        """The most solar that an import cap needs of this farm between these times, in intervals."""
        needs_kw = (
            -part * lowest_during(each.spans, start, end)
            for each in self.charge_limits or ()
            for farm_id, _, part in each.farms
            if farm_id == site_id and part and not each.branch_id
        )
        return float(max([0.0, *needs_kw]))

    def with_charging_of(self, other: "RoundInputs") -> "RoundInputs":
        """These inputs, with the other's limits on charging."""
        on_charging = (each for each in other.charge_limits or () if each.branch_id)
        limits = *on_charging, *(each for each in self.charge_limits or () if not each.branch_id)
        return msgspec.structs.replace(self, charge_limits=limits or msgspec.UNSET)

    def limits_by_farm(self) -> dict[str, dict[str, tuple[SiteLimit | ChargeLimit, ...]]]:
        """Each farm's own parts of the `site_limits` and the `charge_limits`, under those names."""
        found: dict[str, dict[str, tuple[SiteLimit | ChargeLimit, ...]]] = {}

        def add(site_id: str, name: str, own: SiteLimit | ChargeLimit) -> None:
            fields = found.setdefault(site_id, {})
            fields[name] = (*fields.get(name, ()), own)

        for limit in self.site_limits or ():
            for part in limit.parts:
                add(part[0], "site_limits", limit._replace(parts=(part,)))
        for each in self.charge_limits or ():
            for farm in each.farms:
                add(farm[0], "charge_limits", each._replace(farms=(farm,)))
        return found

    def with_limits(self, own: Mapping[str, object]) -> "RoundInputs":
        """These inputs with one farm's `limits_by_farm`, and no other's."""
        none = dict.fromkeys(("site_limits", "charge_limits"), msgspec.UNSET)
        return msgspec.structs.replace(self, **{**none, **own})

    def on_branch(self, branch_id: str, nominal_cap_kw: float) -> "RoundInputs":
        """The caps of one of the feeder's branches, with no prices."""
        spans = [span for each, span in self.branch_caps if each == branch_id]
        return RoundInputs(self.now, self.first, b"", b"", nominal_cap_kw, b"").under(spans)

    def under(self, spans: Iterable[WholeSpan]) -> "RoundInputs":
        """These inputs with their nominal cap, and these temporary ones."""
        temporary_kw = lowest_kw(spans := list(spans), self.now, HORIZON)
        later = sorted(
            (max(start, self.now + HORIZON), float(kw), end)
            for start, end, kw in spans
            if start < self.now + LATER_HORIZON and end > self.now + HORIZON
        )
        return msgspec.structs.replace(
            self,
            cap_kw=pack(np.where(np.isfinite(temporary_kw), temporary_kw, self.nominal_cap_kw)),
            later_caps=tuple((start, kw) for start, kw, _ in later),
            later_ends=tuple(end for _, _, end in later),
        )

    def as_of(self, now: int) -> "RoundInputs":
        """These inputs, with any later cap that is in force in interval `now` put in that time of day."""
        ends = chain(self.later_ends, repeat(now + 1))
        kws = [kw for (start, kw), end in zip(self.later_caps, ends, strict=False) if start <= now < end]
        if not kws:
            return self
        cap_kw, column = unpack(self.cap_kw), (now - self.now) % DAY
        cap_kw[column] = min(cap_kw[column], *kws)
        return msgspec.structs.replace(self, cap_kw=pack(cap_kw))

    def priced_by(self, tariff: TariffPrices) -> "RoundInputs":
        """These inputs with that tariff's prices, and no other's."""
        return msgspec.structs.replace(self, **msgspec.structs.asdict(tariff), other_tariffs=())

    def without_prices(self) -> "RoundInputs":
        """The part of these inputs that is the same for farms on every tariff."""
        return self.priced_by(TariffPrices())

    def for_farm(self, site_id: str) -> "RoundInputs":
        """The owner's inputs, as this farm gets them."""
        own = msgspec.structs.replace(
            self.with_limits(self.limits_by_farm().get(site_id, {})), other_tariffs=()
        )
        for site_ids, tariff in self.other_tariffs:
            if site_id in site_ids:
                return own.priced_by(tariff)
        return own


def packed_steps(spans: Iterable[CapSpan], now: int) -> bytes:
    """The lowest of these caps in each step to STEPPED_HORIZON; nothing if none is within an interval."""
    steps_kw = lowest_by_step_kw(spans, now, STEPPED_HORIZON)
    by_interval_kw = steps_kw.reshape(-1, CAP_STEPS)
    return pack(steps_kw) if (by_interval_kw != by_interval_kw[:, :1]).any() else b""


def caps_kw(outlook: RoundInputs) -> Floats:
    """The cap by slot. A raised cap goes unused: a silent farm would apply its allowance on later days."""
    return np.minimum(unpack(outlook.cap_kw)[slots_from(-outlook.now)], outlook.nominal_cap_kw)


def prices(outlook: RoundInputs | None, first: int, count: int) -> tuple[Floats, Floats] | None:
    """Import and export prices for `count` intervals from `first`, or None if none is known.

    An unknown price is the repeating tariff's. With none, it is the last known one at that time of day, or
    failing that the mean of all. With no price for the present or the day before it, there are none.
    The present is `first`, or for more than a day the start of the last one.
    """
    found = outlook and _prices(outlook, first, count)
    return (found[0].copy(), found[1].copy()) if found else None


@lru_cache(maxsize=32)
def _prices(outlook: RoundInputs, first: int, count: int) -> tuple[Floats, Floats] | None:
    given = min(len(outlook.import_price), len(outlook.export_price))
    bought, sold = unpack(outlook.import_price[:given]), unpack(outlook.export_price[:given])
    known = np.flatnonzero(np.isfinite(bought) & np.isfinite(sold))
    wanted = first - outlook.first + np.arange(count)
    if outlook.repeating:
        rows, exact = outlook.repeating.prices(first, count), np.isin(wanted, known)
        rows[:, exact] = bought[wanted[exact]], sold[wanted[exact]]
        return rows[0], rows[1]
    if not ((known >= wanted[0] - DAY) & (known <= wanted[max(count - DAY, 0)])).any():
        return None
    latest = np.full(DAY, -1)
    np.maximum.at(latest, known % DAY, known)
    exact = known[np.minimum(np.searchsorted(known, wanted), len(known) - 1)] == wanted
    source = latest[wanted % DAY]
    source = np.where((source > wanted) & np.isin(wanted - DAY, known), wanted - DAY, source)
    source = np.where(exact, wanted, source)
    # Index -1 is the mean, which is appended for this.
    return np.append(bought, bought[known].mean())[source], np.append(sold, sold[known].mean())[source]


def reference_price(outlook: RoundInputs | None, import_price: Floats) -> float:
    """The price per kWh of which congestion prices are parts, for a farm with this day's `import_price`.

    Where a feeder's farms have several tariffs the owner states one, so a bid is the same money on each.
    """
    return (outlook.reference_price if outlook else 0.0) or float(np.abs(import_price).mean())


class UsualPrices:
    """A fading mean of the prices that a farm has heard, by slot.

    A plan goes by it beyond the announced prices, since on a market the last day may be unlike the next.
    """

    def __init__(self) -> None:
        self._last: RoundInputs | None = None
        self._extended: RoundInputs | None = None
        self.are_plausible = False  # beside the last prices heard. A spike or a mistaken tariff fades slowly.
        # Of import prices, export prices, and their weights: before the last outlook, and through its end.
        self._settled = self._sums = np.zeros((3, DAY))

    def hear(self, outlook: RoundInputs) -> None:
        """Takes in its prices, in place of any heard before for the same intervals."""
        if outlook is self._last:
            return
        if self._last:
            self._settled = _with_prices(self._settled, self._last, min(_end(self._last), outlook.first))
        self._last, self._sums = outlook, _with_prices(self._settled, outlook, _end(outlook))
        highest, self._extended = np.fmax.reduce(unpack(outlook.import_price), initial=0.0), None
        self.are_plausible = bool((self._sums[0] < PLAUSIBLE * highest * self._sums[2]).all())

    def after(self, outlook: RoundInputs) -> RoundInputs:
        """The last outlook heard with one more day of the usual prices, which `prices` then repeats."""
        self._extended = self._extended or self._with_a_usual_day(outlook)
        return self._extended

    def _with_a_usual_day(self, outlook: RoundInputs) -> RoundInputs:
        if outlook.repeating or not self._sums[2].all():
            return outlook
        bought, sold = np.roll(self._sums[:2] / self._sums[2], -_end(outlook), axis=1)
        known = 4 * (_end(outlook) - outlook.first)
        return msgspec.structs.replace(
            outlook,
            import_price=outlook.import_price[:known] + pack(bought),
            export_price=outlook.export_price[:known] + pack(sold),
        )


def _end(outlook: RoundInputs) -> int:
    """The interval after its last price."""
    return outlook.first + min(len(outlook.import_price), len(outlook.export_price)) // 4


def _with_prices(sums: Floats, outlook: RoundInputs, end: int) -> Floats:
    """The fading sums of `UsualPrices`, with the outlook's prices before interval `end`."""
    kept, added = _fading(outlook, end)
    return kept * sums + added


@lru_cache(maxsize=32)
def _fading(outlook: RoundInputs, end: int) -> tuple[Floats, Floats]:
    """By slot, the part of the sums that those prices leave, and what they add."""
    kept, added = np.ones(DAY), np.zeros((3, DAY))
    for first in range(outlook.first, end, DAY):
        count = min(DAY, end - first)
        if tariff := prices(outlook, first, count):
            slots = (first + np.arange(count)) % DAY
            kept[slots] *= PRICE_FADE
            added[:, slots] = PRICE_FADE * added[:, slots] + [*tariff, np.ones(count)]
    return kept, added
