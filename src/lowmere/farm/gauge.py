"""A battery's charge gauge: how far a sound one can be out, and finding one that is stuck or rescaled."""

import math

from lowmere.core.control.battery_response import LEAST_KW
from lowmere.core.control.meter_validator import LAG_S
from lowmere.core.control.tracking import LONGEST_GAP_S
from lowmere.core.grid.samples import Sample
from lowmere.core.grid.site import MAX_RESPONSE_S, Site

GAUGE_REPORT_S = 300.0  # the longest between a sound gauge's reports, while the battery runs
GAUGE_STEP = 0.01  # of the battery
# Of the charge above the backup. Some gauges stay at 100% for the first few percent of a discharge.
STUCK_AFTER = 0.25
FAINT = 0.0125  # of the battery: the most that a gauge shows if it gives a fraction for a percentage


def drained_kwh(site: Site, discharge_kw: float, for_s: float) -> float:
    """What a discharge takes out of the battery."""
    return discharge_kw * for_s / 3600 / site.battery.efficiency


def hidden_kwh(site: Site) -> float:
    """The most discharge that a sound gauge can hide, if it is late and its battery is slow."""
    late_s = GAUGE_REPORT_S + MAX_RESPONSE_S + LAG_S + site.overrun_s
    return drained_kwh(site, site.battery.kw, late_s) + GAUGE_STEP * site.battery.kwh


class GaugeWatch:
    """Compares the gauge with the battery's power. It keeps nothing across a restart."""

    def __init__(self) -> None:
        self._unshown_kwh = 0.0  # the net discharge since the gauge last gave a new figure
        self._figures_kwh = math.nan, math.nan  # its last two, since a stuck one may flicker
        self._least_kwh = 0.0  # its last figure above FAINT, and the energy since
        self._sampled_s = math.inf

    def sampled(self, now_s: float, sample: Sample, site: Site) -> None:
        """Take a sample. One that lacks the charge or the battery's power is passed over."""
        if not math.isfinite(sample.stored_kwh + sample.battery_kw):
            return
        elapsed_s, self._sampled_s = max(now_s - self._sampled_s, 0.0), now_s
        for_s, rated_kw = min(elapsed_s, LONGEST_GAP_S), site.battery.kw
        kw = min(max(sample.battery_kw, -rated_kw), rated_kw)
        kw *= abs(kw) >= LEAST_KW  # A sensor's offset would add up over idle weeks.
        if sample.stored_kwh in self._figures_kwh:
            self._unshown_kwh = max(self._unshown_kwh + drained_kwh(site, -kw, for_s), 0.0)
        else:
            self._figures_kwh, self._unshown_kwh = (self._figures_kwh[1], sample.stored_kwh), 0.0
        if sample.stored_kwh > FAINT * site.battery.kwh:
            self._least_kwh = sample.stored_kwh
        else:  # While nothing was sampled, it may have run flat.
            lost_kwh = drained_kwh(site, -kw, for_s) + drained_kwh(site, rated_kw, elapsed_s - for_s)
            self._least_kwh = max(self._least_kwh - lost_kwh, 0.0)

    def is_rescaled(self, site: Site) -> bool:
        """Whether it shows an empty battery, though far too little has been discharged for that."""
        figure_kwh = self._figures_kwh[1]
        return figure_kwh <= FAINT * site.battery.kwh and self._least_kwh > figure_kwh + 2 * hidden_kwh(site)

    def trouble(self, site: Site) -> str:
        """Why the gauge can't be believed; empty if it can."""
        figure_kwh = self._figures_kwh[1]
        if self.is_rescaled(site):
            return (
                f"its charge reads {figure_kwh:.1f} kWh, but about {self._least_kwh:.0f} kWh have not been "
                "discharged: check the charge's unit and sign"
            )
        if self._unshown_kwh > max(2 * hidden_kwh(site), STUCK_AFTER * (figure_kwh - site.backup_kwh)):
            return f"its charge is stuck at {figure_kwh:g} kWh, though it has discharged enough to move that"
        return ""
