"""The reserve for load that farms report beyond their listed connections."""

from lowmere.grid.feeder import Feeder
from lowmere.grid.site import Battery, Site
from lowmere.limits.fleet_bounds import Roster

SITES = tuple(Site(name, 50.0, Battery(0, 0, 1, 0), import_kw=100.0) for name in "abc")
ROSTER = Roster(Feeder("feeder", 1000.0, SITES))


def test_one_report_alone_reserves_nothing():
    assert ROSTER.unlisted_kw({}) == ROSTER.unlisted_kw({"a": 700.0, "gone": 700.0}) == 0


def test_no_excess_counts_for_more_than_the_second_largest():
    assert ROSTER.unlisted_kw({"a": 700.0, "b": 140.0, "c": 120.0}) == 40 + 40 + 20


def test_two_false_reports_are_bounded_by_the_farms_shares():
    assert ROSTER.unlisted_kw({"a": 1e6, "b": 1e6}) == 2 * (15 * 50 - 100)
