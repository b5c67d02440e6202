"""The response time that a feeder's regulator allows for, from those that its farms report."""

from collections.abc import Mapping

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.site import MAX_RESPONSE_S, Feeder
from lowmere.core.limits import settings
from lowmere.core.live.regulator import margin

SLOW_BY_S = 10.0  # beyond the operator's setting, at which the operator is told


class ResponseTimes:
    """Each farm's last report: seconds, 0 if its battery is not steered, or None if it has yet to answer.

    The slowest farm is always left out, so one that lies can't take the result above every honest report.
    Nor can it hide two slow farms that have over settings.SLOW_BATTERIES of the kW.
    """

    def __init__(self) -> None:
        self._set_s = 0.0
        self._battery_kw: dict[str, float] = {}
        self._reports: dict[str, int | None] = {}
        self._results: tuple[float, float] | None = None

    def begin(self, feeder: Feeder) -> None:
        """Take up a round's roster, and the operator's `response_s`."""
        self._set_s, self._results = feeder.response_s, None
        self._battery_kw = {site.site_id: site.battery.kw for site in feeder.sites}

    def report(self, site_id: str, response_s: int | None) -> None:
        """Take a farm's report."""
        if self._reports.get(site_id, -1) != response_s:
            self._reports[site_id], self._results = response_s, None

    def inherit(self, reports: Mapping[str, int | None]) -> None:
        """Take the last owner's reports, for the farms that have sent this one none."""
        self._reports, self._results = dict(reports) | self._reports, None

    @property
    def allowed_s(self) -> float:
        """What the regulator goes by: at least the operator's setting, and the longest while in doubt."""
        return max(self._set_s, self._worked_out()[0])

    def notices(self) -> tuple[Alarm, ...]:
        """A notice, if the batteries that have answered are much slower than the operator has set."""
        if (measured_s := self._worked_out()[1]) < self._set_s + SLOW_BY_S:
            return ()
        text = (
            f"batteries take up to {measured_s:g} s to answer a command, "
            f"where `response_s` is {self._set_s:g} s. "
            f"The live signal allows for that, and leaves {margin(measured_s):.1%} of the cap unused"
        )
        return (Alarm(AlarmKind.BATTERIES_SLOW, text),)

    def _worked_out(self) -> tuple[float, float]:
        """The response time of all the steered batteries, and of those that have answered."""
        if not self._results:
            reports = [(self._reports.get(site_id, 0), kw) for site_id, kw in self._battery_kw.items()]
            self._results = (
                _all_but_the_slowest([(each or MAX_RESPONSE_S, kw) for each, kw in reports if each != 0]),
                _all_but_the_slowest([(each, kw) for each, kw in reports if each]),
            )
        return self._results


def _all_but_the_slowest(batteries: list[tuple[float, float]]) -> float:
    """The longest response time once the slowest are left out. Each battery is its seconds and its kW."""
    spare_kw = settings.SLOW_BATTERIES * sum(kw for _, kw in batteries)
    for rank, (response_s, kw) in enumerate(sorted(batteries, reverse=True)):
        spare_kw -= kw
        if rank and spare_kw < 0:
            return float(response_s)
    return 0.0
