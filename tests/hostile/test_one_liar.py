"""One farm lies only within its proved ranges, among twelve of about 22 kW under a cap of 600 kW."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.limits.inequality import Terms
from lowmere.core.limits.scales import CLOSED, DAY_PARTS
from lowmere.core.limits.settings import SPREAD_SIGMAS, WORST_DAY_SIGMAS
from lowmere.core.protocol.messages import Update
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.secagg.ranges import CONNECTION_SIGMAS, TOP_LEVEL, ValueKind
from tests.open_bugs import still_open
from tests.protocol.world import SETTINGS, World

LIAR, RISE = "farm-00", Feeder("feeder", 600, ()).design_rise


def evidence_with(connection_kw, false_levels, false_peak_kw=None):
    """That of three rounds."""
    world = World(12, import_kw=100, export_kw=100)
    world.sites[LIAR] = replace(world.sites[LIAR], import_kw=connection_kw, export_kw=connection_kw)
    world.terms = RoundConfig.of(SETTINGS, Feeder("feeder", 600, tuple(world.sites.values())))
    world.farms[LIAR] = world.boot(LIAR)
    world.take_over()
    world.farms[LIAR].round.levels_hook = lambda levels, _, terms, __: false_levels(levels, terms.kinds)

    def network(site_id, message):
        if site_id == LIAR and false_peak_kw and isinstance(message, Update):
            peaks = pack([false_peak_kw] * DAY_PARTS)
            return [replace(message, contribution=replace(message.contribution, peaks=peaks))]
        return [message]

    world.network = network
    return [world.play(round) for round in range(1, 4)]


@pytest.mark.parametrize("false_peak_kw", [None, 300])
def test_its_lowest_values_have_no_sum_thrown_out(false_peak_kw):
    rounds = evidence_with(300, lambda levels, _: 0 * levels, false_peak_kw)
    assert [each.verdict.reason for each in rounds if not each.version] == []


def test_its_highest_variance_moves_the_margin_by_about_its_connection_and_no_more():
    honest, lied = (
        evidence_with(100, false_levels)[-1]
        for false_levels in (
            lambda levels, _: levels,
            lambda levels, kinds: np.where(kinds == ValueKind.VARIANCE, TOP_LEVEL, levels),
        )
    )
    assert (unpack(lied.limit.allowance) > CLOSED).any()
    terms = [Terms.from_stored(each.verdict.terms) for each in (honest, lied)]
    assert terms[0].spread_kw.max() < terms[1].spread_kw.max() <= terms[0].spread_kw.max() + 100
    # The design event raises the spread of a true variance and of a false one alike.
    honest_kw, lied_kw = ((each.seen_kw + each.spread_kw / (1 + RISE)).max() for each in terms)
    assert honest_kw < lied_kw <= honest_kw + 100


@still_open("its lies in several sums add up")
def test_its_worst_lies_together_move_the_reserve_by_about_its_connection_too():
    def worst(levels, kinds):
        """No draw on the mean day, but all that it can on each day, and in the design event."""
        is_high = np.isin(kinds, (ValueKind.BOUND, ValueKind.VARIANCE)) & (np.arange(len(kinds)) >= 4 * DAY)
        return np.where(is_high, TOP_LEVEL, np.where(kinds == ValueKind.BOUND, 0, levels))

    honest, lied = (evidence_with(50, each)[-1] for each in (lambda levels, _: levels, worst))
    honest_kw, lied_kw = (unpack(each.verdict.reserve_kw).max() for each in (honest, lied))
    assert lied_kw <= honest_kw + (1 + RISE) * 50


def test_the_check_takes_no_more_deviations_than_the_range_allows_for():
    assert WORST_DAY_SIGMAS + SPREAD_SIGMAS <= CONNECTION_SIGMAS
