"""The response time that a feeder's regulator allows for, from those that its farms report."""

from collections.abc import Mapping
from itertools import accumulate

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.site import Feeder

SLOW_BATTERIES = 0.1  # of the batteries' kW: so few slow ones can't make the feeder swing
SLOW_BY_S = 10.0  # beyond the operator's setting, at which the operator is told


class ResponseTimes:
    """Each farm's last report: seconds, 0 if its battery is not steered, or None if it has yet to answer.

    The slowest farm is always left out, so one that lies can't take the result above every honest report.
    Nor can it hide two slow farms that have over SLOW_BATTERIES of the kW. Too short a time is safe:
    a battery loses the increments that it has not shown by then.
    """

    def __init__(self) -> None:
        self._feeder, self._reports = Feeder("", 0.0, (), response_s=0.0), dict[str, int | None]()
        self._measured: tuple[float, float] | None = None  # until either of those changes

    def begin(self, feeder: Feeder) -> None:
        """Take up a round's roster, and the operator's `response_s`."""
        self._feeder, self._measured = feeder, None

    def report(self, site_id: str, response_s: int | None) -> None:
        """Take a farm's report."""
        if self._reports.get(site_id, -1) != response_s:
            self._reports[site_id], self._measured = response_s, None

    def inherit(self, reports: Mapping[str, int | None]) -> None:
        """Take the last owner's reports, for the farms that have sent this one none."""
        self._reports, self._measured = dict(reports) | self._reports, None

    @property
    def allowed_s(self) -> float:
        """What the regulator goes by: at least the operator's setting."""
        return max(self._feeder.response_s, self._longest_s()[0])

    @property
    def beyond_allowed_s(self) -> float:
        """By how much the slowest battery is slower than that. It only prolongs missing farms' reserve."""
        return max(self._longest_s()[1] - self.allowed_s, 0.0)

    def notices(self) -> tuple[Alarm, ...]:
        """A notice, if the batteries that have answered are much slower than the operator has set."""
        if self.allowed_s < self._feeder.response_s + SLOW_BY_S:
            return ()
        text = (
            f"batteries take up to {self.allowed_s:g} s to answer a command, "
            f"where `response_s` is {self._feeder.response_s:g} s. "
            "The live signal allows for that, so it fills the room and takes it back more slowly"
        )
        return (Alarm(AlarmKind.BATTERIES_SLOW, text),)

    def _longest_s(self) -> tuple[float, float]:
        """The longest response time once the slowest batteries are left out, and the longest of all."""
        if self._measured is None:
            reports = ((self._reports.get(site.site_id), site.battery.kw) for site in self._feeder.sites)
            answered = sorted(((float(seconds), kw) for seconds, kw in reports if seconds), reverse=True)
            slower_kw = list(accumulate(kw for _, kw in answered))
            kept = (
                s
                for (s, _), kw in zip(answered[1:], slower_kw[1:], strict=True)
                if kw > SLOW_BATTERIES * slower_kw[-1]
            )
            self._measured = next(kept, 0.0), answered[0][0] if answered else 0.0
        return self._measured
