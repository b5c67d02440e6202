"""The site meter validator: it finds impossible, wild and stuck readings of a farm's own meter.

It is compiled, and keeps what it remembers in the farm's `STATE` record.
"""

import math
from typing import NamedTuple

import numba

from lowmere.core.grid.samples import Sample
from lowmere.core.grid.site import MOST_CONNECTIONS, Site

LAG_S = 15.0  # by which the meter's figure and the battery's may be out of step
WILD = 10.0  # times the farm's size
SIZE_HALF_LIFE_S = 86_400.0
STILL_S = 30.0  # of one figure, before the battery eases off to see whether the meter follows
FIRST_EASING, EASING_TRIPLES_S = 0.01, 3.0  # small, since a steady load is no fault; all of it after 15 s
# A move of the battery that even a coarse meter must show: this part of its kW, and at least so many kW.
PLAIN_MOVE, LEAST_MOVE_KW = 0.05, 1.5
# Verdicts. Only a SOUND sample steers the battery. One up to HUGE_IMPORT is filed, and any other is silence.
SOUND, HUGE_IMPORT, NEGATIVE, BEYOND_CONNECTION, UNHEARD_OF, STUCK = range(6)


class SiteRatings(NamedTuple):
    """The sizes that a site's readings are judged by, in kW."""

    battery_kw: float
    share_kw: float
    connection_kw: float  # the larger way

    @classmethod
    def of(cls, site: Site) -> "SiteRatings":
        """This site's."""
        return cls(float(site.battery.kw), float(site.share_kw), float(max(site.import_kw, site.export_kw)))


@numba.njit(cache=True)
def validate(state, uptime_s, grid_kw, solar_kw, battery_kw, ratings):  # type: ignore[no-untyped-def]
    """The verdict on a sample, and the part of the wanted power that the battery may be given."""
    # A late meter can put the demand out by the battery's whole swing.
    if not grid_kw - battery_kw + solar_kw >= -(2 * ratings.battery_kw + ratings.share_kw):
        return NEGATIVE, 0.0
    largest_kw = state.largest_kw * 0.5 ** ((uptime_s - state.largest_s) / SIZE_HALF_LIFE_S)
    figure_kw = max(abs(grid_kw), abs(solar_kw), abs(battery_kw))
    most_kw = MOST_CONNECTIONS * max(ratings.connection_kw, ratings.battery_kw)
    if max(-grid_kw, abs(solar_kw), abs(battery_kw)) > most_kw:
        return BEYOND_CONNECTION, 0.0
    if figure_kw > min(WILD * max(ratings.share_kw, ratings.battery_kw, largest_kw), most_kw):
        state.wild_since_s = min(state.wild_since_s, uptime_s)
        if uptime_s - state.wild_since_s < LAG_S:  # What lasts is real: a farm may far outgrow its share.
            return UNHEARD_OF, 0.0
    if (
        grid_kw > most_kw
    ):  # The unit is wrong, or the listing. If the listing, the check must hear of it (P3).
        return HUGE_IMPORT, 0.0
    state.largest_kw, state.largest_s, state.wild_since_s = max(largest_kw, figure_kw), uptime_s, math.inf
    if state.is_shadow:  # Only a battery that is commanded can test the meter.
        return SOUND, 1.0
    return _stillness(state, uptime_s, grid_kw, solar_kw, battery_kw, ratings)


@numba.njit(cache=True)
def _stillness(state, uptime_s, grid_kw, solar_kw, battery_kw, ratings):  # type: ignore[no-untyped-def]
    """Behind a stuck meter all charging looks free, and no load is seen."""
    if grid_kw != state.still_kw:
        state.still_kw, state.still_since_s, state.moved_s = grid_kw, uptime_s, math.inf
    still_s, plain_kw = uptime_s - state.still_since_s, max(PLAIN_MOVE * ratings.battery_kw, LEAST_MOVE_KW)
    if still_s <= LAG_S:
        state.still_battery_kw, state.still_solar_kw = battery_kw, solar_kw
    elif abs(battery_kw - state.still_battery_kw) > plain_kw:
        state.moved_s = min(state.moved_s, uptime_s)
    if uptime_s - state.moved_s >= LAG_S:
        return STUCK, 0.0
    if state.moved_s < math.inf and not grid_kw and abs(solar_kw - state.still_solar_kw) > plain_kw / 2:
        # A solar inverter that holds the meter at 0 has taken up the battery's move.
        state.still_since_s, state.moved_s, still_s = uptime_s, math.inf, 0.0
    if still_s < STILL_S or abs(state.still_battery_kw) <= plain_kw:
        return SOUND, 1.0
    return SOUND, max(1 - FIRST_EASING * 3 ** (min(still_s - STILL_S, LAG_S) / EASING_TRIPLES_S), 0.0)


def explain(verdict: int, sample: Sample, site: Site) -> str:
    """The farmer's sentence for a verdict other than SOUND."""
    figure_kw = max(map(abs, sample[:3]))
    cause = sample.trouble or "is the solar missing from [driver], or a sign the wrong way round?"
    return {
        NEGATIVE: f"the farm exports {-sample.demand_kw:.1f} kW more than its solar and battery account for: "
        + cause,
        BEYOND_CONNECTION: f"a reading of {figure_kw:g} kW is impossible on a connection of "
        f"{site.import_kw:g} kW: is a `unit` in [driver] kW where the device gives W, or is the connection "
        "listed too small?",
        UNHEARD_OF: f"a reading of {figure_kw:g} kW is far beyond anything that this farm has shown",
        STUCK: f"stuck at {sample.grid_kw:g} kW, though the battery's power has changed",
    }[BEYOND_CONNECTION if verdict == HUGE_IMPORT else verdict]
