"""Real farms train, and a real rule merges: greedy farms, the penalty, and the way back from harm."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.history import KEPT
from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.local import StandaloneFarm, local_update
from lowmere.core.protocol.messages import Update
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.lab.fleet.faults import read_faults
from lowmere.lab.study.study import Study, StudyOptions
from lowmere.learning.rules import rule_named
from lowmere.learning.strategies.strategy import aggregated
from lowmere.learning.update import ALPHA, PARAMETERS
from lowmere.research import generate_fleet

NOW, ONES, PACE = 20_000 * DAY, np.ones(DAY), PARAMETERS.index("pace")
IS_CHEAP = np.arange(DAY) // 8 == 1
TARIFF = np.tile(np.where(IS_CHEAP, 0.1, 0.3), 2)
OUTLOOK = RoundInputs(NOW, NOW - DAY, pack(TARIFF), pack(0 * TARIFF), 1000.0, pack(1000 * ONES))
# In the two cheap hours, a farm's own part of the room fills a fifth of its battery.
ROOMY = SafetyLimits(NOW, 1000.0, 1000.0, pack(ONES), headroom=pack(0.1 * ONES), learned_price=pack(0 * ONES))
CONGESTED = replace(ROOMY, learned_price=pack(0.8 * IS_CHEAP))


def farms(count=20, greedy=0.0):
    made, rng = [], np.random.default_rng(0)
    for row in range(count):
        farm = StandaloneFarm.of(Site(str(row), 50.0, Battery(200.0, 100.0, 0.95, 0.01), 400, 400))
        farm.history.record(NOW - KEPT, rng.uniform(20, 40, KEPT), np.zeros(KEPT))
        farm.planning.is_greedy = row < greedy * count
        made.append(farm)
    return made


def updates(fleet, limit, parameters=STARTING_POLICY.parameters, seed=0):
    policy, rng = replace(STARTING_POLICY, parameters=parameters), np.random.default_rng(seed)
    return [local_update(farm, policy, limit, OUTLOOK, 0.0, rng) for farm in fleet]


def learned_pace(rule, fleet, limit, start=0.0, rounds=15):
    parameters = pack(start * (np.arange(len(PARAMETERS)) == PACE))
    for round in range(rounds):
        sent = updates(fleet, limit, parameters, round)
        parameters = aggregated(rule_named(rule).strategy, parameters, sent, {}).parameters
    return unpack(parameters)[PACE]


def test_farms_learn_to_count_on_more_room_while_it_has_no_price():
    assert learned_pace("default", farms(), ROOMY) > 0.3


def test_greedy_farms_capture_equal_weights_but_not_the_default():
    assert learned_pace("equal-weights", farms(greedy=0.7), CONGESTED, rounds=45) > 0.2
    for rounds in 15, 45:
        assert learned_pace("default", farms(greedy=0.7), CONGESTED, rounds=rounds) <= 0


def test_a_harmful_parameter_goes_back_faster_than_it_would_fade():
    assert learned_pace("default", farms(), CONGESTED, start=-1.0, rounds=20) > -0.2


def test_a_greedy_farm_reports_the_violation_that_it_ignores():
    for update in updates(farms(5, greedy=1.0), CONGESTED):
        assert unpack(update.step)[PACE] > 0 and 0 < update.reward_change < ALPHA * update.violation_change
    for update in updates(farms(5), CONGESTED):
        assert update.reward_change >= ALPHA * update.violation_change


def test_with_no_penalty_farms_train_as_if_nothing_were_congested():
    sent = updates(farms(5), replace(CONGESTED, penalty=0.0))
    assert sent == updates(farms(5), replace(ROOMY, penalty=0.0))
    assert sent == [replace(each, violation_change=0.0) for each in updates(farms(5, greedy=1.0), ROOMY)]


def test_a_slight_gain_does_not_make_farms_count_on_more_room_even_where_it_has_no_price():
    fleet = farms()
    for farm in fleet:  # Wear takes all but 0.01 of each kWh's gain.
        farm.site = replace(farm.site, battery=Battery(200.0, 100.0, 0.95, 0.178))
    assert learned_pace("default", fleet, ROOMY) <= 0


def test_an_update_is_small_and_its_changes_are_coarse():
    for update in updates(farms(5, greedy=1.0), CONGESTED):
        assert len(encode(Update(1, 0, update))) < 2048
        assert np.log2([update.reward_change, update.violation_change]) % 1 == pytest.approx(0)


def test_a_faults_file_makes_farms_greedy_for_its_rounds_only(tmp_path):
    fleet = generate_fleet(sites=9, days=8)
    first, second = fleet.site_ids[:2]
    events = [
        {"round": 1, "do": "greedy", "sites": [first]},
        {"round": 1, "do": "greedy", "sites": [second], "rounds": 2},
    ]
    faults = read_faults({"events": events}, fleet, None)
    study = Study(fleet, tmp_path, StudyOptions(rounds=2, processes=1), faults)
    study.run()
    assert [i for i, farm in study.farms.items() if farm.machine.battery.planning.is_greedy] == [second]
