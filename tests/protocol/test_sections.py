"""On a feeder with branches, the hourly sum has a total for each."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY, Branch
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.messages import MaskedShare
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.owner.stragglers import LINGER_S
from lowmere.core.protocol.records import Attempted, Summed, Verified
from tests.protocol.test_relays import RelayedWorld
from tests.protocol.world import FIRST, World


def with_sections(*counts):
    """So many installed farms are on no branch, and on each of two. A group of under eight lists more."""
    world = RelayedWorld(sum(counts))
    names = np.repeat(["", "east", "west"], counts).tolist()
    sites = tuple(
        replace(site, branch_id=name) for site, name in zip(world.sites.values(), names, strict=True)
    )
    small = [name for name, count in zip(["", "east", "west"], counts, strict=True) if 0 < count < 8]
    later = replace(sites[0], share_kw=0.0, import_kw=1.0, installed=False)
    sites += tuple(
        replace(later, site_id=f"later-{name}{n}", branch_id=name) for name in small for n in range(7)
    )
    feeder = replace(world.terms.feeder, sites=sites, branches=(Branch("east", 600.0), Branch("west", 600.0)))
    world.terms = RoundConfig.of(world.terms.settings, feeder)
    world.take_over()
    return world


def verified(*counts):
    """A round up to the keepers' totals."""
    world = with_sections(*counts)
    return world, world.run(1, until=Verified)


@pytest.mark.parametrize(("counts", "summed"), [((8, 16, 12), (8, 16, 12)), ((3, 12, 7), (0, 12, 0))])
def test_each_section_of_eight_farms_or_more_is_summed_and_nobody_is_named_for_the_rest(counts, summed):
    world, entry = verified(*counts)
    world.deliver()
    assert len(entry.left_out) == sum(counts) - sum(summed) and not entry.named
    excess_kw = world.owner.session.reveal()[:, :DAY].mean(1) - 22.5 * np.array(summed)
    assert (excess_kw >= 0).all() and (excess_kw <= 60 * np.sign(summed)).all()


def test_a_keeper_gives_no_total_for_a_section_of_seven():
    world, _ = verified(8, 8, 8)
    keeper = world.owner.session.groups[0][0]
    (asked,) = world.owner.session.questions(keeper)
    with pytest.raises(Malformed, match="each section at least 8"):
        world.tell(keeper, replace(asked, sections=b"\1" + asked.sections[1:]))


@pytest.mark.parametrize("count", [8, 9])
def test_one_silent_farm_on_a_small_branch_holds_the_check_no_longer_than_any_other(count):
    world = with_sections(0, count, count)
    world.network = lambda site_id, said: [said] * (site_id != "farm-00" or not isinstance(said, MaskedShare))
    world.run(1, until=Attempted)
    asked_s = world.now
    assert len(world.run(until=Summed).sites) == 2 * count - 1
    assert world.now - asked_s == pytest.approx(LINGER_S)


def test_a_branchs_last_sum_says_nothing_once_its_farms_import_other_readings():
    def take_peak(site_id, slot, mark):
        demand_kw = np.where(np.arange(WEEK) % DAY == slot, 95.0, 20.0) + np.arange(WEEK) % 2
        world.farms[site_id].battery.recall(FIRST - WEEK, demand_kw, np.zeros(WEEK), mark)

    world = World(40, import_kw=100, export_kw=0)
    sites = (replace(site, branch_id="east" * (row < 8)) for row, site in enumerate(world.sites.values()))
    feeder = replace(world.terms.feeder, sites=tuple(sites), branches=(Branch("east", 600.0),))
    world.terms, branch = RoundConfig.of(world.terms.settings, feeder), list(world.sites)[:8]
    for slot, site_id in enumerate(branch, 32):
        take_peak(site_id, slot, b"first")
    assert world.play(1).version
    world.network = lambda site_id, said: [said] * (site_id != "farm-00")
    assert world.play(2).version
    for site_id in branch[1:]:
        take_peak(site_id, 33, b"second")
    assert not world.play(3).version
