"""The terms of the inequality that no sum gives: for absent farms, and for load that is outside the sum."""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY
from lowmere.core.limits import settings
from lowmere.core.limits.fleet_bounds import Group
from lowmere.core.limits.inequality import Terms
from lowmere.core.limits.peaks import MOST_ROUNDED_DOWN
from lowmere.core.limits.scales import CLOSED, DAY_PARTS


def absent_terms(
    absent: Group,
    allowance: Floats,
    held: Floats,
    rise: float,
    shift: int,
    shape: Floats | float = 1.0,
    guess_shape: Floats | float = 1.0,
) -> Terms:
    """The terms for farms that are in no sum, in the shape of `allowance`: by slot, or candidate x slot.

    Nothing says when in a part of the day they reach their reported peaks, so they draw those throughout. In
    a closed slot they draw `shape` times that. They charge by `allowance`, or by `held` where that is more.
    The peaks are of a mean day, so what their own highest days add counts as seen. The event raises that too.
    Their spread is as the checked farms'; since no day of theirs is seen, a worst one counts as a one-off.
    Their claims are private, so their batteries' kWh stand in. The design event raises their load by the
    fraction `rise`, and moves it by `shift` slots; their limits are taken to absorb none of that.

    The load that is guessed for farms that never reported has `guess_shape`, that of the others' demand.
    It can stop charging, but can't refuse a round.
    """
    is_open, none = allowance > CLOSED, np.zeros_like(allowance)
    idle_kw = (absent.peak_kw - absent.hidden_kw) * shape
    peak_kw = absent.peak_kw - (1 - guess_shape) * absent.guessed_kw
    load_kw = highest_within(peak_kw, settings.ROUTINE_SLACK)  # as their baselines are
    excess_kw = absent.over_listing.excess_kw(MOST_ROUNDED_DOWN)
    idle_excess_kw = absent.over_listing.excess_kw(MOST_ROUNDED_DOWN, shape)
    in_event_kw = (1 + rise) * highest_within(np.maximum(peak_kw + excess_kw, absent.highest_kw), shift)
    deviation_kw = is_open * settings.ABSENT_SPREAD * np.sqrt(absent.peak_squares)
    event_kw = (in_event_kw - np.maximum(load_kw, absent.highest_kw) - excess_kw).clip(0)
    return Terms(
        summed_kw=none,
        seen_kw=is_open * (absent.highest_kw - load_kw).clip(0),
        absent_load_kw=np.where(is_open, load_kw, idle_kw),
        absent_charging_kw=absent.charging_kw(np.maximum(allowance, held)),
        uninstalled_kw=none,
        other_load_kw=none,
        over_listing_kw=np.where(is_open, excess_kw, idle_excess_kw),
        event_kw=is_open * event_kw,
        spread_kw=settings.SPREAD_SIGMAS * (1 + rise) * deviation_kw,
        one_off_kw=settings.WORST_DAY_SIGMAS * deviation_kw,
    )


def stale_charging_kw(checked: Group, allowance: Floats, held: Floats) -> Floats:
    """The extra charging of the checked farms that will miss this outcome, and keep the `held` allowance."""
    extra_kw: Floats = (checked.charging_kw(held) - checked.charging_kw(allowance)).clip(0)
    return settings.MISSING_THE_OUTCOME * extra_kw


def load_shape(idle_kw: Floats, absent_part: float) -> Floats:
    """By slot, the fraction of its reported peak that an absent farm is expected to draw.

    It is the checked farms' `idle_kw` over its own peak in that part of the day. The larger the part of
    the farms that is absent, the less the rest say about them, and the nearer it is to 1.
    """
    peak_kw = np.repeat(idle_kw.reshape(DAY_PARTS, -1).max(1), DAY // DAY_PARTS)
    shape = np.where(peak_kw > 0, np.clip(idle_kw / np.maximum(peak_kw, 1e-9), settings.LOWEST_SHAPE, 1), 1)
    trusted: Floats = shape + (1 - shape) * absent_part
    return trusted


def highest_within(load_kw: Floats, slots: int) -> Floats:
    """By slot, the highest load within this many slots either way."""
    highest_kw: Floats = np.max([np.roll(load_kw, shift) for shift in range(-slots, slots + 1)], axis=0)
    return highest_kw
