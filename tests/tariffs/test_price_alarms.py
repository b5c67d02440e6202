"""Farms with no prices page someone, unless the co-op has yet to set up any tariff."""

from lowmere.replica.monitoring.price_coverage import price_alarms
from lowmere.replica.monitoring.tariffs import TariffCoverage


def test_a_tariff_that_was_unset_or_misspelt_is_an_alarm_beside_one_that_is_set_up():
    main = TariffCoverage("main", 8, None, 86_400, is_set_up=True, awaits_market=False, fetch_error="")
    lacking = TariffCoverage("Night", 1, None, None, is_set_up=False, awaits_market=False, fetch_error="")
    assert [each.kind for each in price_alarms([main, lacking], 0)] == ["prices_run_out"]
    assert [each.kind for each in price_alarms([lacking], 0)] == ["no_prices"]
