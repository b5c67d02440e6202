"""What `lowmere status` prints when the feeders are too many to read."""

from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.cli.status import _lines, _reasons
from lowmere.replica.monitoring.health import FeederHealth, Health, OrdersInForce
from lowmere.replica.owner.status_records.counts import ReportCounts

WELL = FeederHealth(
    "", 100, "a-0", 5, 0, False, 2, 1, 0, OrdersInForce(False, False, None), None, None, ReportCounts(), 0
)


def health(count: int, stopped=(), refused=()) -> Health:
    feeders = [replace(WELL, feeder_id=f"f{number}", overdue=number in stopped) for number in range(count)]
    alarms = [Alarm(AlarmKind.ROUNDS_REFUSED, f"f{number}: refused.", f"f{number}") for number in refused]
    return Health(not stopped, True, "a", 0.0, (), tuple(feeders), alarms=tuple(alarms))


def shown(found: Health) -> list[str]:
    return [line.split()[1] for line in _lines(found) if line.startswith("feeder ")]


def test_a_few_feeders_are_all_shown():
    assert shown(health(10)) == [f"f{number}" for number in range(10)]


def test_a_thousand_feeders_that_are_well_take_a_summary():
    assert list(_lines(health(1000)))[1:] == [
        "1,000 feeders, 1,000 running rounds, 0 over a cap; "
        "100,000 farms, 2,000 late, 1,000 silent, 0 in fallback",
        "feeders in trouble: none. --feeder shows any one, and --json all",
    ]


def test_of_many_feeders_those_in_trouble_are_shown_and_the_stopped_come_first():
    assert shown(health(1000, stopped=[900], refused=[7])) == ["f900", "f7"]


def test_trouble_on_every_feeder_is_counted_and_fits_a_page():
    lines = list(_lines(found := health(1000, stopped=[999], refused=range(1000))))
    assert len(lines) < 50 and "  ! and 990 more of this kind [rounds_refused]" in lines
    assert shown(found)[0] == "f999" and any("in trouble: 1000, of which" in line for line in lines)


def test_one_feeders_view_has_its_own_alarm_however_many_others_have_the_same():
    assert next(_reasons(health(1000, refused=range(1000)), "f500")) == "  ! f500: refused. [rounds_refused]"
