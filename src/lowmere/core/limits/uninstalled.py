"""The load of sites that draw from the feeder but have no controller yet, and so are in no sum.

    firm(t) = the operator's figure for their summed peak, or the measured peak if that is higher
    bold(t) = what the feeder's meters have lately shown beyond all other load at that time of day

The firm allowance keeps the cap when meters fail, so a meter can raise its reserve but never lower it.
The operator's figure has no time of day, so it can stop charging, but refuses no round. Arrays are per slot.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Feeder
from lowmere.core.limits import settings
from lowmere.core.limits.inequality import Terms
from lowmere.core.live.reconciliation import ALARMING_EXCESS, FarmsDraw, Reconciliation
from lowmere.core.secagg.ranges import GridConnection


class Uninstalled(NamedTuple):
    """What is known of a feeder's uninstalled sites. All of it is 0 if there are none."""

    stated_kw: float = 0.0  # their summed peak, by the operator's word
    export_kw: float = 0.0  # by their listed connections
    measured: bytes = b""  # a fading mean of their load; NaN in a slot that no meter has shown

    @classmethod
    def of(cls, feeder: Feeder) -> "Uninstalled":
        """What the roster says."""
        exports_kw = (GridConnection.of(site).export_kw for site in feeder.sites if not site.installed)
        return cls(feeder.uninstalled_kw, sum(exports_kw))

    @property
    def firm_kw(self) -> float:
        """The load to reserve for under a firm allowance, in any slot."""
        return float(np.fmax.reduce(self._measured_kw(), initial=self.stated_kw))

    @property
    def likely_kw(self) -> Floats:
        """The measured load, and the operator's figure in slots that have none."""
        return self.expected_kw(self.stated_kw)

    def expected_kw(self, unseen_kw: float) -> Floats:
        """The measured load, and `unseen_kw` in slots that have none."""
        return np.nan_to_num(self._measured_kw(), nan=unseen_kw).clip(0)

    def in_firm(self, terms: Terms, is_open: NDArray[np.bool_], rise: float) -> Terms:
        """A firm allowance's terms with these sites, whose peak the design event raises by `rise`."""
        return terms._replace(
            uninstalled_kw=np.where(is_open, self.firm_kw, self.expected_kw(0.0)),
            event_kw=terms.event_kw + is_open * rise * self.firm_kw,
        )

    def in_bold(self, terms: Terms, is_open: NDArray[np.bool_]) -> Terms:
        """A bold allowance's terms with these sites."""
        return terms._replace(uninstalled_kw=np.where(is_open, self.likely_kw, self.expected_kw(0.0)))

    def widened(self, farms: FarmsDraw, now: int) -> FarmsDraw:
        """The installed farms' draw in the hour before `now`, with all that these sites may have added."""
        return farms._replace(
            least_kw=farms.least_kw - self.export_kw,
            likely_kw=farms.likely_kw + self.expected_kw(self.stated_kw / 2)[_last_hour(now)],
            most_kw=farms.most_kw + self.firm_kw,
        )

    def measured_again(self, now: int, meter_kw: Floats, farms: FarmsDraw, meter: Reconciliation) -> bytes:
        """`measured`, with what the meters showed beyond the installed `farms` in the hour before `now`."""
        if not self.stated_kw:
            return b""
        measured_kw, slots = self._measured_kw(), _last_hour(now)
        rest_kw = meter.correction * meter_kw - farms.likely_kw - meter.other_load_kw()[slots]
        was_kw = np.where(np.isnan(measured_kw[slots]), rest_kw, measured_kw[slots])
        measured_kw[slots] = was_kw + settings.OTHER_LOAD_GAIN * np.nan_to_num(rest_kw - was_kw)
        return pack(measured_kw)

    def alarms(self, cap_kw: float) -> tuple[Alarm, ...]:
        """An alarm if the meters show the operator's figure to be too low."""
        if self.firm_kw - self.stated_kw <= ALARMING_EXCESS * cap_kw:
            return ()
        text = (
            f"the meters show {self.firm_kw:.0f} kW beyond the installed farms' draw, where the uninstalled "
            f"sites' peak is given as {self.stated_kw:.0f} kW. It is reserved for: correct the figure"
        )
        return (Alarm(AlarmKind.UNEXPLAINED_LOAD, text),)

    def _measured_kw(self) -> Floats:
        return unpack(self.measured) if self.measured and self.stated_kw else np.full(DAY, np.nan)


def _last_hour(now: int) -> np.ndarray:
    return np.arange(now - INTERVALS_PER_HOUR, now) % DAY
