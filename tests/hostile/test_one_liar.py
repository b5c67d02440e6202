"""One farm lies only within its proved ranges, among twelve of about 22 kW (P7)."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import Feeder
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.protocol.messages import Update
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.secagg.ranges import TOP_LEVEL, ValueKind
from tests.protocol.world import SETTINGS, World

LIAR, RISE, FEEDER_KWH = "farm-00", Feeder("feeder", 600, ()).design_rise, 12 * 100


def evidence_with(connection_kw, false_levels, false_peak_kw=None, cap_kw=600):
    """That of three rounds."""
    world = World(12, import_kw=100, export_kw=100)
    world.sites[LIAR] = replace(world.sites[LIAR], import_kw=connection_kw, export_kw=connection_kw)
    feeder = Feeder("feeder", cap_kw, tuple(world.sites.values()), firm_cap_kw=cap_kw, losses=0.0)
    world.terms = RoundConfig.of(SETTINGS, feeder)
    world.farms[LIAR] = world.boot(LIAR)
    world.take_over()
    world.farms[LIAR].round.levels_hook = lambda levels, _, terms, __: false_levels(levels, terms.kinds)

    def network(site_id, message):
        if site_id == LIAR and false_peak_kw and isinstance(message, Update):
            false = {"peaks": pack([false_peak_kw] * DAY_PARTS), "highest_kw": float(false_peak_kw)}
            return [replace(message, contribution=replace(message.contribution, **false))]
        return [message]

    world.network = network
    return [world.play(round) for round in range(1, 4)]


@pytest.mark.parametrize("false_peak_kw", [None, 300])
def test_its_lowest_values_have_no_sum_thrown_out(false_peak_kw):
    rounds = evidence_with(300, lambda levels, _: 0 * levels, false_peak_kw)
    assert [each.verdict.reason for each in rounds if not each.version] == []


LIES = {
    "highest": lambda levels, _: 0 * levels + TOP_LEVEL,
    "highest-days-and-lowest-mean": lambda _, kinds: np.where(kinds == ValueKind.BOUND, TOP_LEVEL, 0),
    "lowest-days-and-highest-mean": lambda _, kinds: np.where(kinds == ValueKind.BOUND, 0, TOP_LEVEL),
}


@pytest.mark.parametrize("lie", LIES)
@pytest.mark.parametrize("connection_kw", [50, 100])
def test_its_worst_lies_together_take_no_more_room_than_its_connection(connection_kw, lie):
    honest, lied = (
        evidence_with(connection_kw, *told, cap_kw=1000)[-1].limit
        for told in ((lambda levels, _: levels, None), (LIES[lie], connection_kw))
    )

    def taken_kw(allowance):
        """The mean over the day, since each value of a sum has noise of its own."""
        before, after = (unpack(getattr(limit, allowance)) for limit in (honest, lied))
        assert before.min() > 0
        return FEEDER_KWH * (before - after).mean()

    assert taken_kw("fallback_allowance") <= (1 + RISE) * connection_kw
    assert taken_kw("headroom") <= connection_kw
    assert max(taken_kw("fallback_allowance"), taken_kw("headroom")) > 0.2 * connection_kw
