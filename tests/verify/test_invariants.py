from lowmere.lab.checker import run
from lowmere.lab.checker.invariants import Events, Invariant, judged_with
from tests.operations_check import checker as operations
from tests.schedules import checker as schedules


def test_some_check_records_the_events_that_each_invariant_needs():
    checks = run.RECORDED, schedules.RECORDED | Events.LIVE, operations.RECORDED
    assert {each for events in checks for each in judged_with(events)} == set(Invariant)
