"""A battery's charge by coulomb counting, which holds whatever its gauge goes on to show.

The count starts at the gauge's first figure, and then follows the energy that goes in and out. A higher
figure never replaces it. See journal/counting-the-charge.md.
"""

import math

from lowmere.core.control.meter_validator import LAG_S
from lowmere.core.grid.site import MAX_RESPONSE_S, Site

GAUGE_REPORT_S = 300.0  # the longest between a sound gauge's reports, while the battery runs
GAUGE_STEP = 0.01  # of the battery
SETTLE_S = MAX_RESPONSE_S + LAG_S  # from a command until the meter must show it
DRIFT = 0.1  # of the energy that is counted: the error of a power figure and of the listed efficiency
STRETCH = 4  # gauge errors: a discharge so long that a dead figure does not follow it by chance
STANDBY_LOSS = 0.01  # of the battery in an hour, at most


def drained_kwh(site: Site, discharge_kw: float, for_s: float) -> float:
    """What a discharge takes out of the battery."""
    return discharge_kw * for_s / 3600 / site.battery.efficiency


def filled_kwh(site: Site, charge_kw: float, for_s: float) -> float:
    """What a charge puts into the battery."""
    return charge_kw * for_s / 3600 * site.battery.efficiency


def gauge_error_kwh(site: Site) -> float:
    """The most by which a sound gauge overstates the charge."""
    return drained_kwh(site, site.battery.kw, GAUGE_REPORT_S) + GAUGE_STEP * site.battery.kwh


class ChargeCount:
    """The count, in `kwh`. The gauge may correct it only by as much as a count can drift."""

    def __init__(self, kwh: float) -> None:
        self.kwh = kwh
        # The stretch of discharge that the gauge has followed so far: its first figure, and the net energy.
        self._from_kwh, self._followed_kwh = math.nan, 0.0
        self._drift_kwh = 0.0  # the most that has built up since the gauge last disagreed or corrected it

    def spare_kwh(self, site: Site) -> float:
        """What is left above the backup, less the first figure's rounding and a slow battery's run-on."""
        kept_kwh = GAUGE_STEP * site.battery.kwh + drained_kwh(site, site.battery.kw, SETTLE_S)
        return self.kwh - site.backup_kwh - kept_kwh

    def add(self, moved_kwh: float, figure_kwh: float, site: Site) -> None:
        """Count energy in or out. A gauge that follows a long discharge wins back the count's drift."""
        self.kwh += moved_kwh
        self._followed_kwh -= moved_kwh
        self._drift_kwh -= DRIFT * min(moved_kwh, 0.0)
        error_kwh = gauge_error_kwh(site)
        if not abs(self._from_kwh - figure_kwh - self._followed_kwh) <= error_kwh:
            self._drift_kwh = 0.0
        elif self._followed_kwh >= STRETCH * error_kwh:
            self.raise_towards(figure_kwh, self._drift_kwh)
            self._drift_kwh = 0.0
        elif self._followed_kwh >= 0:
            return
        self._from_kwh, self._followed_kwh = figure_kwh, 0.0

    def raise_towards(self, figure_kwh: float, most_kwh: float) -> None:
        """Raise the count by up to `most_kwh`, but not past the figure."""
        self.kwh += max(min(figure_kwh - self.kwh, most_kwh), 0.0)

    def lower_towards(self, figure_kwh: float, most_kwh: float) -> None:
        """Lower the count by up to `most_kwh`, but not past the figure."""
        self.kwh -= max(min(self.kwh - figure_kwh, most_kwh), 0.0)
