"""The whole check of one constraint: the fallback allowance and the awards that fit under it.

`inequality.py` sets the terms side by side. Arrays are by slot, and allowances are in kW per kWh of battery.
"""

from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Bools, Floats, pack, slots_from, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Feeder
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.limits.bids import NO_SALE, at_step, lowest_step
from lowmere.core.limits.inequality import Terms
from lowmere.core.limits.load_shape import Shaping
from lowmere.core.limits.overrun import overrun_reserve_kw
from lowmere.core.limits.reserve import FarmBounds
from lowmere.core.limits.scales import BID_SPAN, CLOSED, DAY_PARTS, OPEN
from lowmere.core.limits.summed import Summed
from lowmere.core.limits.unsummed import Unsummed

USED = 1 - 1e-4  # of a cap. The rest is left spare, since allowances and terms are stored in 32 bits.
CLEAR_DAY = 3.0  # times the week's mean solar: the most that is expected


class Constraint(NamedTuple):
    """A limit on the summed import of some of a feeder's farms."""

    members: Bools  # by installed farm
    cap_kw: Floats  # with the temporary caps that are known
    firm_cap_kw: float  # the lowest that may come unannounced
    is_guarded: bool = True  # whether the live loop keeps the guard's room free, as a rule


def import_cap(feeder: Feeder, outlook: RoundInputs, meters: int) -> Constraint:
    """The cap on all the farms of a feeder, or of one branch, which has so many meters."""
    everyone = np.ones(len(feeder.installed_sites), bool)
    return Constraint(everyone, caps_kw(outlook), feeder.lowest_cap_kw, not meters)


def design_shift(feeder: Feeder) -> int:
    """The slots by which the worst day's demand may come earlier or later."""
    return round(feeder.design_shift_h * INTERVALS_PER_HOUR)


class ConstraintCheck:
    """Holds one constraint's members under its cap, given the sum of those that were `checked`."""

    def __init__(
        self,
        limit: Constraint,
        feeder: Feeder,
        farms: FarmBounds,
        checked: Bools,
        summed: Summed,
        held: Floats,
        unsummed: Unsummed,
        overstated_kw: Floats,
        shaping: Shaping,
    ) -> None:
        """`held` is the highest fallback allowance that an absent farm may still have.

        Absent farms' usual peaks are known to be `overstated_kw` above their load. The `shaping` gives the
        loads that the fallback allowance, its slope and the planned headroom may show.
        """
        self._limit, self._feeder, self._farms, self._summed, self._held = limit, feeder, farms, summed, held
        self._shaping = shaping
        self._checked, self._missing = limit.members & checked, limit.members & ~checked
        self._absent = self._missing & ~farms.is_unheard
        self._unseen = Terms(
            unheard_kw=np.full(DAY, farms.import_kw[self._missing & farms.is_unheard].sum()),
            uninstalled_kw=np.full(DAY, farms.uninstalled_kw),
        )
        self._unheard_kw, self._beside_days_kw = unsummed.unheard_kw, unsummed.heard_kw - unsummed.in_days_kw
        self.load_alone = Terms(
            summed.load_kw,
            unsummed.heard_kw,
            farms.charging_kw(self._absent, held),
            farms.usual_beyond_kw[limit.members].sum(0).repeat(DAY // DAY_PARTS),
        )
        absent_kw = (self.load_alone.absent_load_kw - overstated_kw).clip(0)
        self._closed = self.load_alone._replace(absent_load_kw=absent_kw)  # a slot with no charging

    def fallback(self, has_grown: bool, at_most: Floats | float = OPEN) -> tuple[Floats, Floats, Terms]:
        """The fallback allowance, its slope and its terms. It fits each of the last seven days.

        If the roster `has_grown`, even checked farms may miss this outcome, and keep new batteries' room.
        A branch's is `at_most` its feeder's.
        """
        farms, cap_kw, (no_sun, cut_off) = self._farms, self._limit.cap_kw, self._worst_day()
        allowance = self._per_kwh(cut_off, farms.losses, self._held)
        allowance = np.where(has_grown & (self._held > allowance), 0.0, allowance)
        # Storing its own surplus takes no farm's draw above its demand, and ends when it misses a round.
        surplus = self._charging(no_sun, farms.losses, np.zeros(DAY), self._held)
        allowance = np.where(
            allowance > 0, allowance, np.where(surplus.total_kw <= USED * cap_kw, 0.0, CLOSED)
        )
        allowance = np.minimum(allowance, at_most)
        terms = self._charging(cut_off, farms.losses, allowance, self._held)
        slope = no_sun.with_losses(farms.losses).total_kw / self._kwh(self._limit.members)
        return (
            allowance,
            slope.clip(0),
            terms.where(allowance > 0, surplus.where(allowance == 0, self._closed)),
        )

    def headroom(self, allowance: Floats) -> tuple[Floats, Terms]:
        """The even award that fits the week's mean, and its terms. Farms get it when there is no sum."""
        (unsold, losses), held = self._unsold_and_guard(), np.maximum(self._held, allowance)
        headroom = self._per_kwh(unsold, losses, held)
        return headroom, self._charging(unsold, losses, headroom, held).where(headroom > 0, self._closed)

    def shown_headroom(self, allowance: Floats) -> Floats:
        """The `headroom` that farms are sent. It differs only beside a sale, where it is no award."""
        unsold, losses = self._unsold_and_guard()
        load_kw = self._shaping.expected_kw(unsold.summed_kw + unsold.absent_load_kw)
        shown = unsold._replace(summed_kw=load_kw - unsold.absent_load_kw)
        return self._per_kwh(shown, losses, np.maximum(self._held, allowance))

    def sale(
        self, allowance: Floats, now: int, bid_kw: Floats, given_step: Floats | None = None
    ) -> tuple[Floats, Terms]:
        """The lowest step of the ladder that fits the week's mean in each interval on sale, and its terms.

        The guard's room is sold too. The live loop keeps it free, so what one farm leaves can go to another.
        A `given_step` is another constraint's price. Where it doesn't fit, nothing is sold.
        """
        (unsold, losses), slots = self._unsold(), slots_from(now)[:BID_SPAN]
        unsold = self._charging(unsold, losses, np.zeros(DAY), np.maximum(self._held, allowance))
        draws_kw = np.tile(unsold.summed_kw, (NO_SALE + 1, 1))
        draws_kw[:NO_SALE, slots] = bid_kw
        totals_kw = unsold._replace(summed_kw=draws_kw).with_losses(losses).total_kw
        if given_step is None:
            step = lowest_step((USED * self._limit.cap_kw - totals_kw)[:, slots])
        else:
            fits = at_step(totals_kw[:, slots], given_step) <= (1 + USED) / 2 * self._limit.cap_kw[slots]
            step = np.where(fits, given_step, NO_SALE)
        step = unpack(pack(step))
        draws_kw[NO_SALE, slots] = at_step(draws_kw[:, slots], step)
        sold = unsold._replace(summed_kw=draws_kw[NO_SALE]).with_losses(losses)
        return step, sold.where(np.isin(np.arange(DAY), slots[step < NO_SALE]), self._closed)

    def idle_terms(self) -> Terms:
        """What must fit under the cap before any fallback allowance does. It explains a closed slot."""
        return self._charging(self._worst_day()[1], self._farms.losses, np.zeros(DAY), self._held)

    def _worst_day(self) -> tuple[Terms, Terms]:
        """The week's worst day with no sun and no charging; and the same, if every farm is cut off."""
        feeder, farms, cap_kw = self._feeder, self._farms, self._limit.cap_kw
        worst_kw = self._summed.worst_day_kw(design_shift(feeder))
        shown_kw = self._shaping.most_demand_kw(worst_kw)
        no_sun = self._unseen._replace(
            summed_kw=worst_kw,
            absent_load_kw=np.full(DAY, farms.peak_kw[self._absent].sum()),
            over_listing_kw=np.full(DAY, farms.beyond_kw[self._limit.members].sum()),
            rise_kw=feeder.safety * feeder.design_rise * shown_kw + (shown_kw - worst_kw).clip(0),
        )
        overrun_s = np.array([site.overrun_s for site in feeder.installed_sites])
        overrun_kw = overrun_reserve_kw(farms.battery_kw, overrun_s, feeder.cap_kw)  # as the live loop keeps
        cut_off = no_sun._replace(
            guard_kw=np.full(DAY, self._unseen_by_anyone_kw() + overrun_kw),
            cut_kw=(cap_kw - self._limit.firm_cap_kw).clip(0),
        )
        return no_sun, cut_off

    def needed_solar_kw(self, read: Summed, counts_uninstalled: bool) -> Floats:
        """How far the week's worst day is over the cap with no sun, as far as sun can make that up.

        It goes by what was `read`, since a reserve must not lift the export cap. Absent farms are as usual.
        """
        no_sun = self.load_alone._replace(
            summed_kw=read.worst_day_kw(design_shift(self._feeder)),
            absent_load_kw=self._beside_days_kw,
            uninstalled_kw=self._unseen.uninstalled_kw * counts_uninstalled,
            absent_charging_kw=np.zeros(DAY),
        )
        over_kw = no_sun.with_losses(self._farms.losses).total_kw - self._limit.cap_kw
        needed_kw: Floats = np.minimum(over_kw, CLEAR_DAY * read.solar_kw()).clip(0)
        return needed_kw

    def _unsold(self) -> tuple[Terms, float]:
        """The awards' terms with no charging, and the losses. Two meters see all that no farm reports."""
        idle = self.load_alone._replace(absent_charging_kw=np.zeros(DAY))
        if self._feeder.has_two_meters:
            return idle, 0.0
        unseen = idle._replace(unheard_kw=self._unheard_kw, uninstalled_kw=self._unseen.uninstalled_kw)
        return unseen, self._farms.losses

    def _unsold_and_guard(self) -> tuple[Terms, float]:
        """The same for the headroom. Plans go by that, and must not count on the live loop's guard."""
        unsold, losses = self._unsold()
        return unsold._replace(guard_kw=np.full(DAY, self._limit.is_guarded * self._farms.guard_kw)), losses

    def _unseen_by_anyone_kw(self) -> float:
        """With all farms cut off, one may be at its connection, and another may have hidden its week."""
        farms = self._farms
        second_kw, first_kw = np.sort(np.append([0, 0], farms.import_kw[self._checked | self._absent]))[-2:]
        hidden_kw = min(second_kw, farms.guard_kw) if self._feeder.guard == "declared" else second_kw
        return float(first_kw + hidden_kw)

    def _per_kwh(self, terms: Terms, losses: float, held: Floats) -> Floats:
        """The highest allowance that fits on top of `terms`, if missing farms charge by at least `held`."""
        room_kw = (USED * self._limit.cap_kw - terms.with_losses(losses).total_kw) / (1 + losses)
        left_kw, held = room_kw - self._farms.charging_kw(self._missing, held), held.clip(0)
        # Up to `held`, only the checked farms follow the allowance. Above it, all members do.
        lower = left_kw / self._kwh(self._checked)
        higher = held + (left_kw - held * self._kwh(self._checked)) / self._kwh(self._limit.members)
        # Rounded down, or once stored and held it might just fail to fit the same room.
        return (np.where(lower < held, lower, higher) * (1 - 1e-6)).clip(0, OPEN)

    def _charging(self, terms: Terms, losses: float, allowance: Floats, held: Floats) -> Terms:
        """The terms with every member charging by an allowance, and the missing ones by at least `held`."""
        return terms._replace(
            summed_kw=terms.summed_kw + self._farms.charging_kw(self._checked, allowance),
            absent_charging_kw=self._farms.charging_kw(self._missing, np.maximum(allowance, held)),
        ).with_losses(losses)

    def _kwh(self, farms: Bools) -> float:
        return max(float(self._farms.battery_kwh[farms].sum()), 1e-9)
