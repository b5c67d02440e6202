"""A farm's real draw of the last hour, in the secure sum."""

import numpy as np
from msgspec.structs import replace
from pytest import approx

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.grid.tariff import RoundInputs
from tests.one_farm import Farm, flat_policy, read_sum

NOW = 20_000 * DAY
OUTLOOK = RoundInputs(NOW, NOW, b"", b"", 1000.0, pack(np.full(DAY, 1000.0)))
FIRM = flat_policy(0.1)
BOLD = replace(FIRM, allowances=replace(FIRM.allowances, headroom=pack(np.full(DAY, 0.3))))


def test_it_is_given_only_to_a_metered_feeder_and_only_in_the_first_attempt():
    farm = Farm.of(Site("dairy", 50.0, Battery(100.0, 50.0, 0.95, 0.03)))
    farm.history.record(NOW - 7 * DAY, 20 + np.arange(7 * DAY) % 2 / 100, np.zeros(7 * DAY))
    farm.history.observe(NOW - 1, 30.0, 5.0, battery_kw=15.0)

    def last_hour_kw(policy, attempt):
        return read_sum(farm.check_vector([policy], OUTLOOK, attempt), [policy]).last_hour_kw

    assert last_hour_kw(BOLD, 1) == approx([20, 20, 20, 40], abs=0.02)
    assert not last_hour_kw(BOLD, 2).any()
    assert not len(last_hour_kw(FIRM, 1))


def test_a_quiet_site_gives_what_it_read_and_a_gap_never_more_than_the_weeks_lowest():
    farm = Farm.of(Site("works", 50.0, Battery(100.0, 50.0, 0.95, 0.03)))
    demand_kw = np.repeat([200.0, 200, 200, 30, 200, 200, 200], DAY) + np.arange(7 * DAY) % 2 / 100
    demand_kw[-8:] = [*[19.81] * 7, np.nan]
    farm.history.record(NOW - 7 * DAY, demand_kw, np.zeros(7 * DAY))

    last_hour_kw = read_sum(farm.check_vector([BOLD], OUTLOOK, 1), [BOLD]).last_hour_kw
    assert last_hour_kw == approx([19.81, 19.81, 19.81, 30], abs=0.02)
