"""What the owner says of a meter whose readings it can't use."""

from lowmere.core.live.meter_monitor import FeederMeterMonitor


def test_readings_that_are_dated_before_the_last_are_late_and_the_meter_is_not_silent():
    monitor = FeederMeterMonitor()
    monitor.note(1000, 1000, 500, 900)
    for now_s in range(1001, 1031):
        monitor.note(now_s, now_s - 90, 400, 900)
    assert (monitor.fault(1030), monitor.kw) == ("late", 500)
    assert monitor.fault(1060) == "silent"
