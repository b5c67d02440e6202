"""Rules for tariffs, by the prices that farms were sent and planned by."""

import math

from lowmere.core.grid.site import DAY
from tests.operations_check.record import Event
from tests.promise_check.plant import CHEAP_INTERVALS, CHEAP_PRICE, DEAR_PRICE, REPEATING
from tests.promise_check.timeline import Cases, Timeline, rule


def _repeats(run: Timeline, event: Event) -> bool:
    return run.setup.sites[event.farm]["tariff_id"] == REPEATING


@rule("TAR-1")
def farms_get_their_own_tariff(run: Timeline) -> Cases:
    """A farm is sent its own tariff and no other, and plans by it"""
    for each in run["Open"] + run["NewRoundInputs"]:
        yield each.priced_by == ["repeating" if _repeats(run, each) else "import_price"], each
    for status in (each for each in run["status"] if each.price):
        is_repeating = any(
            math.isclose(status.price, each, abs_tol=1e-6) for each in (CHEAP_PRICE, DEAR_PRICE)
        )
        yield is_repeating == _repeats(run, status), status


@rule("TAR-2")
def repeating_rates_keep_to_the_local_clock(run: Timeline) -> Cases:
    """A farm on a repeating tariff plans by its cheap hours in their own time zone, also while cut off"""
    for status in run["status"]:
        if status.price and _repeats(run, status):
            planned = range(status.planned[0], status.planned[1] + 1)
            due = [each for each in planned if (each - run.setup.first_interval) % DAY < CHEAP_INTERVALS]
            yield status.cheap == due, status


@rule("TAR-4")
def ending_prices_are_an_alarm(run: Timeline) -> Cases:
    """Every `status` that shows the store has an alarm for the tariff with five hours of prices"""
    return (("prices_run_out" in call.alarms, call) for call in run.having("live"))
