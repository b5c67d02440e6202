"""The response time that a feeder's regulator allows for, from those that its farms report."""

from collections.abc import Mapping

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
        self._set_s = 0.0
        self._battery_kw: dict[str, float] = {}
        self._reports: dict[str, int | None] = {}
        self._measured_s: float | None = None
        self._slowest_s = 0.0  # worked out with it

    def begin(self, feeder: Feeder) -> None:
        """Take up a round's roster, and the operator's `response_s`."""
        self._set_s, self._measured_s = feeder.response_s, None
        self._battery_kw = {site.site_id: site.battery.kw for site in feeder.sites}

    def report(self, site_id: str, response_s: int | None) -> None:
        """Take a farm's report."""
        if self._reports.get(site_id, -1) != response_s:
            self._reports[site_id], self._measured_s = response_s, None

    def inherit(self, reports: Mapping[str, int | None]) -> None:
        """Take the last owner's reports, for the farms that have sent this one none."""
        self._reports, self._measured_s = dict(reports) | self._reports, None

    @property
    def allowed_s(self) -> float:
        """What the regulator goes by: at least the operator's setting."""
        return max(self._set_s, self._worked_out())

    @property
    def beyond_allowed_s(self) -> float:
        """By how much the slowest battery is slower than that. It only prolongs missing farms' reserve."""
        allowed_s = self.allowed_s
        return max(self._slowest_s - allowed_s, 0.0)

    def notices(self) -> tuple[Alarm, ...]:
        """A notice, if the batteries that have answered are much slower than the operator has set."""
        if (measured_s := self._worked_out()) < self._set_s + SLOW_BY_S:
            return ()
        text = (
            f"batteries take up to {measured_s:g} s to answer a command, "
            f"where `response_s` is {self._set_s:g} s. "
            "The live signal allows for that, so it fills the room and takes it back more slowly"
        )
        return (Alarm(AlarmKind.BATTERIES_SLOW, text),)

    def _worked_out(self) -> float:
        if self._measured_s is None:
            reports = ((self._reports.get(site_id), kw) for site_id, kw in self._battery_kw.items())
            answered = [(float(each), kw) for each, kw in reports if each]
            self._measured_s, self._slowest_s = _all_but_the_slowest(answered), max(answered, default=(0,))[0]
        return self._measured_s


def _all_but_the_slowest(batteries: list[tuple[float, float]]) -> float:
    """The longest response time once the slowest are left out. Each battery is its seconds and its kW."""
    spare_kw = SLOW_BATTERIES * sum(kw for _, kw in batteries)
    for rank, (response_s, kw) in enumerate(sorted(batteries, reverse=True)):
        spare_kw -= kw
        if rank and spare_kw < 0:
            return float(response_s)
    return 0.0
