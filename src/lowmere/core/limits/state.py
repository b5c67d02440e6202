"""What the cap check remembers from one outcome to the next."""

from collections.abc import Container, Mapping, Sequence
from itertools import compress

import msgspec
import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Bools, Floats, pack, unpack
from lowmere.core.grid.cap_schedule import CapSpan
from lowmere.core.grid.history import MAX_READING_KW, WEEK
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.limits.load_shape import LoadShape
from lowmere.core.limits.peaks import ALL_DAY, Declaration
from lowmere.core.limits.scales import CLOSED, DAY_PARTS, FALLBACK_LIFE
from lowmere.core.limits.worst_days import WorstDays


class LastSum(msgspec.Struct, frozen=True):
    """What a feeder's or a branch's last sum showed, packed by slot. It stands until there is another."""

    load_kw: bytes
    checked_cap_kw: bytes  # Under a lower cap, farms keep to their shares.


class SectionSum(msgspec.Struct, frozen=True):
    """The last sum of a branch's farms, or of those on no branch. Arrays are packed, by slot."""

    taken: int  # interval
    farms_crc: int  # of their ids, their imports, and what each could export
    most_kw: bytes  # their mean load, with the reserve for all that the sum lacked
    usual_kw: bytes  # their usual peaks


class HeardCaps(msgspec.Struct, frozen=True):
    """A branch's caps on export in the last round, less what came off them first."""

    spans: tuple[CapSpan, ...] = ()
    holders: tuple[str, ...] = ()  # the farms that have surely heard of these, or of none higher


class CheckState(msgspec.Struct, frozen=True):
    """What farms have declared, and what they may still hold."""

    peaks: dict[str, bytes] = {}  # by farm, as in `Declaration`
    highest_kw: dict[str, float] = {}
    peaks_day: int = 0  # the day on which those were declared, but for the farms with `older_peaks`
    older_peaks: tuple[str, ...] = ()
    # By farm with long gaps: when its last one ended, and until when they count as lost.
    unread: dict[str, tuple[int, int]] = {}
    # By farm, the kWh and kW that it may be charging by: the largest listed since it was last in a sum.
    batteries: dict[str, tuple[float, float]] = {}
    daily_fallbacks: dict[int, bytes] = {}  # the highest fallback allowance of each day of the last week
    usual_price: bytes = b""  # as in `SafetyLimits`
    sold_kw: bytes = b""  # by slot, the room that the last round had for sale
    sunless: tuple[str, ...] = ()  # the farms that have declared that they generate nothing, or sleep
    sun_hours: dict[str, tuple[int, int]] = {}  # as in `Declaration`, unless that is all day
    branches_sold_kw: dict[str, bytes] = {}  # as `sold_kw`, by branch
    branches_usual_price: dict[str, bytes] = {}
    # For the feeder, under "", and by branch: the solar that kept it under its cap, by slot, at its last sum.
    needed_solar_kw: dict[str, bytes] = {}
    held_needs: dict[str, bytes] = {}  # likewise, the highest part of a connection that farms may hold for it
    curtailing: tuple[str, ...] = ()  # under an export cap, the farms that last declared that they curtail
    export_cap_kw: float | None = None  # the lowest that the last shares fit, as farms were told
    issued_export_shares: dict[str, float] = {}  # by farm, in the last `SafetyLimits`; 1 if it is left out
    export_shares: dict[str, float] = {}  # by farm, the highest that it may hold; 1 if it is left out
    last_sums: dict[str, LastSum] = {}  # the feeder's under "", and each branch's under its id
    section_sums: dict[str, SectionSum] = {}  # with branches, each one's, and the other farms' under ""
    imports: dict[str, int] = {}  # with branches, each farm's last `LocalUpdate.imports`
    disproved: tuple[str, ...] = ()  # the farms that the last round caught cheating in the secure sum
    worst_days: dict[str, WorstDays] = {}  # as `last_sums`. An earlier release drops it, and reserves more.
    load_shapes: dict[str, LoadShape] = {}  # as `last_sums`
    export_parts: dict[str, dict[str, float]] = {}  # by branch and farm: the most of its cap that it may hold
    heard_exports: dict[str, HeardCaps] = {}  # by branch
    # By farm that has heard limits on its charging: the last round's, packed; or empty if it missed those.
    charge_limits: dict[str, bytes] = {}
    charge_limits_from: int = 0
    # The merge's, which the check only carries.
    learned_price: bytes = b""  # as in `SafetyLimits`
    rule_state: dict[str, bytes] = {}
    saving: bytes = b""  # the last `DaysSaving` that a sum held, encoded
    savers: tuple[str, ...] = ()  # from a proposal until its decision, the farms that will add their saving
    feeder_days: bytes = b""  # the week that versions carry, kept here where no `go-back` reaches it
    feeder_days_at: int = 0  # the interval in which it was last summed

    def held_allowance(self) -> Floats:
        """By slot, the highest fallback allowance that any farm can hold."""
        return _highest(*self.daily_fallbacks.values())

    def lost_until(self, site_id: str, gap_end: int, now: int) -> int:
        """Until when a farm's gaps count as lost readings, as on an old disk, if its last ends at `gap_end`.

        That is for a week after a new one appears. Those that a farm joined with are no loss.
        """
        was, until = self.unread.get(site_id, (0 if site_id in self.peaks else gap_end, 0))
        return now + WEEK if gap_end > was else until * bool(gap_end)

    def undeclared(self, site_ids: Sequence[str], now: int) -> Bools:
        """Farm x slot: where the week before interval `now` may have a reading that is newer than its peaks.

        Peaks end at midnight, when the day's last reading may not have been taken yet.
        """
        is_older = np.isin(site_ids, self.older_peaks) | (now // DAY != self.peaks_day)
        is_new: Bools = is_older[:, None] | ((np.arange(DAY) + 1) % DAY <= now % DAY)
        return is_new

    def declaring(self, feeder: Feeder, declared: Mapping[str, Declaration], now: int = 0) -> "CheckState":
        """The state with these declarations, and only the installed farms. An impossible one is ignored.

        A farm that has lost readings can raise its peaks, but not lower them.
        """
        new = {site_id: each for site_id, each in declared.items() if each.peaks}
        peaks_kw = unpack(b"".join(each.peaks for each in new.values())).reshape(-1, DAY_PARTS)
        figures_kw = np.column_stack([peaks_kw, [each.highest_kw for each in new.values()]])
        is_possible = ((figures_kw >= 0) & (figures_kw <= 4 * MAX_READING_KW)).all(1)
        peaks, highest_kw = dict(self.peaks), dict(self.highest_kw)
        has_sun = dict.fromkeys(self.sunless, False)
        unread, sun_hours = dict(self.unread), dict(self.sun_hours)
        older = set(self.older_peaks if now // DAY == self.peaks_day else self.peaks)
        for site_id, each in compress(new.items(), np.ravel(is_possible)):
            older.discard(site_id)
            peaks[site_id], highest_kw[site_id], has_sun[site_id], gap_end, sun_hours[site_id] = each
            gap_end = min(max(gap_end, 0), now)
            unread[site_id] = gap_end, (until := self.lost_until(site_id, gap_end, now))
            if now < until:
                peaks[site_id] = pack(np.maximum(unpack(each.peaks), unpack(self.peaks[site_id])))
                highest_kw[site_id] = max(each.highest_kw, self.highest_kw.get(site_id, 0.0))
        ids = [site.site_id for site in feeder.installed_sites]
        return replace(
            self,
            peaks={site_id: peaks[site_id] for site_id in ids if site_id in peaks},
            highest_kw={site_id: highest_kw[site_id] for site_id in ids if site_id in highest_kw},
            peaks_day=now // DAY,
            older_peaks=tuple(site_id for site_id in ids if site_id in older),
            unread={site_id: unread[site_id] for site_id in ids if any(unread.get(site_id, ()))},
            sunless=tuple(site_id for site_id in ids if not has_sun.get(site_id, True)),
            sun_hours={each: sun_hours[each] for each in ids if sun_hours.get(each, ALL_DAY) != ALL_DAY},
        )

    def with_curtailing(self, feeder: Feeder, declared: Mapping[str, bool]) -> "CheckState":
        """The state once these farms have said whether they curtail. A silent one's inverter falls back."""
        curtails = dict.fromkeys(self.curtailing, True) | dict(declared)
        ids = (site.site_id for site in feeder.installed_sites)
        return replace(self, curtailing=tuple(filter(curtails.get, ids)))

    def with_imports(self, feeder: Feeder, declared: Mapping[str, int]) -> "CheckState":
        """The state with these farms' marks of their imported readings. Only `section_sums` needs them."""
        marks, sites = self.imports | dict(declared), feeder.installed_sites if feeder.tree.summed else ()
        return replace(self, imports={site.site_id: marks.get(site.site_id, 0) for site in sites})

    def lacks_batteries_of(self, feeder: Feeder) -> bool:
        """Whether a battery has been added or enlarged since the last round, if there was one."""
        return bool(self.batteries) and any(
            site.battery.kwh > self.batteries.get(site.site_id, (0.0, 0.0))[0]
            for site in feeder.installed_sites
        )

    def listing(self, feeder: Feeder, checked: Container[str]) -> "CheckState":
        """The state once a round has had this roster. Only the `checked` farms surely know their listings."""
        batteries = {}
        for site in feeder.installed_sites:
            knows_its_listing = site.site_id in checked or site.site_id not in self.peaks
            kwh, kw = (0.0, 0.0) if knows_its_listing else self.batteries.get(site.site_id, (0.0, 0.0))
            batteries[site.site_id] = float(max(kwh, site.battery.kwh)), float(max(kw, site.battery.kw))
        return replace(self, batteries=batteries)

    def issuing(self, now: int, allowance: Floats) -> "CheckState":
        """The state once farms may hold this fallback allowance, from interval `now`."""
        today, oldest = now // DAY, (now - FALLBACK_LIFE) // DAY
        fallbacks = {day: highest for day, highest in self.daily_fallbacks.items() if oldest <= day < today}
        # A later day is from a clock that has since been set back. It counts as today, so that it expires.
        latest = [highest for day, highest in self.daily_fallbacks.items() if day >= today]
        return replace(self, daily_fallbacks=fallbacks | {today: pack(_highest(*latest, pack(allowance)))})


def _highest(*allowances: bytes) -> Floats:
    highest: Floats = unpack(b"".join(allowances)).reshape(-1, DAY).max(0, initial=CLOSED)
    return highest


def load_state(data: bytes) -> CheckState:
    """The state from its stored bytes; a new one if they are empty."""
    return msgspec.msgpack.decode(data, type=CheckState) if data else CheckState()


def dump_state(state: CheckState) -> bytes:
    """The state's stored bytes."""
    return msgspec.msgpack.encode(state)
