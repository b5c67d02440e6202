"""A farm's part in an export cap between signals: what it may export, and whether its inverter obeys."""

import math
from typing import Any, NamedTuple

from lowmere.core.control.export import SOLAR_LATE_S, solar_limit_kw, track_solar
from lowmere.core.control.step import Bounds
from lowmere.core.control.tracking import ControlSample
from lowmere.core.grid.cap_schedule import lowest_during
from lowmere.core.grid.samples import Sample
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.envelope import summed_path
from lowmere.core.limits.export import SHARED, needed_share_of, share_of
from lowmere.core.protocol.farm.state import Clocks
from lowmere.core.protocol.farm.trust import Trust

OBEYS_WITHIN_S = 2 * SOLAR_LATE_S  # for the inverter to follow a limit, and its figure to show that
OVER_LIMIT, OVER_LIMIT_KW = 1.05, 2.0  # The figure's error, and an inverter's steps of whole percents.
DISBELIEVED_S = 86_400.0  # after it has ignored a limit. The night can't show that it has been mended.


class ExportShare(NamedTuple):
    """What a farm may export with no lease."""

    share_kw: float = 0.0  # its part of the export cap
    needed_kw: float = 0.0  # what an import cap needs of it at this time of day, which comes first
    most_kw: float = math.inf  # under its site's own limit, which binds leases too
    needed_solar_kw: float = 0.0  # that an import cap needs it to generate, whatever the other three say

    @property
    def kw(self) -> float:
        """The highest of its part and what is needed."""
        return max(self.share_kw, self.needed_kw, self.needed_solar_kw)


def export_share(
    trust: Trust, heard: RoundInputs | None, can_curtail: bool, interval: int, during: tuple[float, float]
) -> ExportShare | None:
    """By its last outcome, however old, and the lowest caps that it has `heard` of `during` some time.

    None with no cap.
    """
    site = trust.site
    if not (site.curtails and (can_curtail or site.export_kw)):
        return None
    heard_kw = heard.export_limit_at(*during) if heard else math.inf
    share = _part_of_the_feeders(trust, heard, heard_kw, can_curtail, interval)
    if not heard and can_curtail:  # It may have limits of its own, which no lease knows of.
        needed_kw = share.needed_kw if share else 0.0
        return ExportShare(0.0, needed_kw, most_kw=needed_kw)
    if not heard:
        return share
    if (own_kw := lowest_during(heard.site_spans(site.site_id, "export"), *during)) < math.inf:
        most_kw = SHARED * float(own_kw)
        share = ExportShare(*(min(kw, most_kw) for kw in (share or ExportShare(most_kw))[:3]))
    return share and share._replace(needed_solar_kw=heard.needed_solar_kw(site.site_id, *during))


def _part_of_the_feeders(
    trust: Trust, heard: RoundInputs | None, heard_kw: float, can_curtail: bool, interval: int
) -> ExportShare | None:
    """Its share is 0 under a cap that the outcome's shares don't fit, as a temporary one may be.

    So it is if the share may have gone to others: if it has just booted, since the disk may be old, or has
    been checked since an outcome that it missed.
    """
    outcome, site = trust.outcome, trust.site
    if not outcome or outcome.limit.export_share is None:
        may_be_capped = heard_kw < math.inf or (can_curtail and (not outcome or trust.rebooted))
        return ExportShare() if may_be_capped else None
    limit, export_kw = outcome.limit, site.connection_kw[1]
    if not trust.limit and (dealt_for := trust.saved.drawn_as):  # A larger connection must wait for a round.
        export_kw = min(export_kw, dealt_for.connection_kw[1])
    path = summed_path(limit, site.branch_id, heard)
    branch_id = (*path, "")[0] if trust.limit else None  # It may have been moved since.
    share = share_of(limit, site.site_id, branch_id) or 0.0
    needed_kw = needed_share_of(limit, path, interval, share) * export_kw
    is_unchecked = heard_kw < (math.inf if limit.export_cap_kw is None else limit.export_cap_kw)
    if is_unchecked or trust.rebooted or trust.saved.check_answer[0] > outcome.round + 1:
        return ExportShare(0.0, needed_kw)
    return ExportShare(share * export_kw, needed_kw)


def limit_without_battery_kw(state: Any, moment: Clocks, sample: Sample, bounds: Bounds) -> float:
    """Sets the limit on solar while the battery is silent. Whatever that does counts as demand."""
    known = ControlSample(
        *map(float, (moment.now_s, sample.grid_kw + sample.solar_kw, sample.solar_kw, 0, 0, 0))
    )
    share_kw = float(max(bounds.export_share_kw, bounds.needed_export_kw))
    owed_kw = track_solar(state, float(moment.uptime_s), known, state["solar_limit_kw"], share_kw)
    limit_kw = solar_limit_kw(state, known, bounds, max(share_kw - owed_kw, -bounds.import_kw))
    state["solar_limit_kw"] = limit_kw
    return float(limit_kw)


class InverterWatch:
    """The evidence that a farm can limit its solar. Without it, the farm counts at its export connection."""

    def __init__(self) -> None:
        self.took_limit = False  # whether the farm is live, and its driver delivered the last limit
        self._is_unlimited_in_sun = False  # It has shown sun since it last took a limit.
        self._over_since_s, self._ignored_s, self._sampled_s = math.inf, -math.inf, 0.0

    def sampled(self, uptime_s: float, sample: Sample, limit_kw: float) -> None:
        """Take a sample, and the limit that the solar was under. The meter shows a silent inverter's sun."""
        has_sun = sample.solar_kw > OVER_LIMIT_KW or -sample.grid_kw > OVER_LIMIT_KW
        self._is_unlimited_in_sun = not self.took_limit and (has_sun or self._is_unlimited_in_sun)
        is_over = self.took_limit and sample.solar_kw > OVER_LIMIT * limit_kw + OVER_LIMIT_KW
        self._over_since_s = min(self._over_since_s, uptime_s) if is_over else math.inf
        self._sampled_s = uptime_s
        if uptime_s - self._over_since_s >= OBEYS_WITHIN_S:
            self._ignored_s = uptime_s

    @property
    def curtails(self) -> bool:
        """What the farm declares in a round."""
        return self.took_limit and self.is_believed

    @property
    def is_asleep(self) -> bool:
        """Whether it takes no limit, but has not failed one while it had sun. It may wake with any limit."""
        return not (self.took_limit or self._is_unlimited_in_sun) and self.is_believed

    @property
    def is_believed(self) -> bool:
        """Whether it has obeyed every limit of the last day."""
        return self._sampled_s - self._ignored_s >= DISBELIEVED_S
