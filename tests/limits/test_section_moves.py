"""A change of roster shows no farm that it does not name: others change section only in eights."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.section_moves import with_kept_sections
from lowmere.core.grid.site import Branch
from lowmere.core.grid.tree import MAX_SUMMED
from lowmere.core.limits.layout import unsummed_warning
from lowmere.core.protocol.codec import encode
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.replica.api.farms import remove_farm
from lowmere.replica.api.feeders import register_of
from tests.deployment.test_sudden_caps import KEYS, founded
from tests.limits.coop import CAP_KW, changed
from tests.limits.trees import SITE, random_tree, with_tree
from tests.open_bugs import still_open
from tests.seeding import drawn

SPUR, POLE = Branch("spur", CAP_KW), Branch("pole", CAP_KW, parent_id="spur")


def following(was, feeder):
    return with_kept_sections(was, feeder, {site.site_id for site in was.sites})


def homes(feeder):
    sites = zip(feeder.sites, feeder.tree.homes, strict=True)
    return {site.site_id: home for site, home in sites if site.installed}


def shown(was, feeder, named=()):
    """The groups of under eight by which totals can differ, but for what is left of a whole section."""
    old, new = homes(was), homes(feeder)
    both = old.keys() & new.keys()
    parts = Counter((old[each], new[each]) for each in both)
    others = {(old[each], new[each]) for each in both - set(named)}
    return [each for each in others if parts[each] < MIN_SUM and sum(a == each[0] for a, _ in others) > 1]


def test_a_new_site_moves_no_other_farm_between_sections_alone():
    feeder = with_tree((SPUR, 37))
    before = replace(feeder, sites=feeder.sites[:-1])
    assert shown(before, feeder)
    assert following(before, feeder).sections[:-1] == before.sections


def test_listing_a_site_at_the_head_takes_a_branchs_sum_away_only_once_it_is_installed_and_then_says_so():
    feeder = with_tree((SPUR, 9))
    before, installed = (replace(feeder, sites=feeder.sites[:count]) for count in (9, 10))
    listed = following(before, changed([9], installed, installed=False))
    assert listed.tree.summed == ("spur",) and not unsummed_warning(before, listed)
    after = following(listed, installed)
    assert set(after.sections) == {0} and "branch spur loses its sum" in unsummed_warning(listed, after)


async def test_the_stored_roster_keeps_farms_in_their_sections():
    call, before = await founded(), replace(with_tree((SPUR, 30)), feeder_id="feeder")
    before = replace(before, sites=before.sites[:38])
    call.client.put(KEYS.roster, encode(before))
    call.client.put(KEYS.register, encode({}))
    await remove_farm(call, "37")
    after = (await register_of(call, "feeder")).feeder
    assert Counter(after.tree.homes) == {"": 15, "spur": 22} and not shown(before, after)


def a_change(rng, feeder, step):
    """The roster with a site added, removed or moved, or a branch removed; and the sites that it names."""
    sites, branches, kind = list(feeder.sites), feeder.branches, rng.random()
    row, place = int(rng.integers(len(sites))), str(rng.choice(["", *(b.branch_id for b in branches)]))
    if kind < 0.35:
        sites.insert(row, replace(SITE, site_id=f"new-{step}", branch_id=place, installed=bool(step % 9)))
    elif kind < 0.7 and len(sites) > MIN_SUM:
        del sites[row]
    elif kind < 0.98 or not place:
        sites[row] = replace(sites[row], branch_id=place)
        return replace(feeder, sites=tuple(sites)), [sites[row].site_id]
    else:
        (parent,) = (each.parent_id for each in branches if each.branch_id == place)
        sites = [replace(each, branch_id=parent) if each.branch_id == place else each for each in sites]
        branches = (replace(each, parent_id=parent) if each.parent_id == place else each for each in branches)
        branches = tuple(each for each in branches if each.branch_id != place)
    return replace(feeder, sites=tuple(sites), branches=branches), []


def test_no_change_to_a_random_tree_shows_another_farm_and_most_farms_are_summed_where_they_are_due():
    rng, kept, everyone = np.random.default_rng(drawn(0)), 0, 0
    for _ in range(60):
        feeder = random_tree(rng, int(rng.integers(1, 30)), int(rng.integers(8, 250)))
        for step in range(40):
            was, (wanted, named) = feeder, a_change(rng, feeder, step)
            feeder = following(was, wanted)
            assert not shown(was, feeder, named)
            sizes = Counter(feeder.tree.homes)
            assert all(size >= MIN_SUM for name, size in sizes.items() if name or 0 in feeder.sections)
            assert len(feeder.tree.summed) <= MAX_SUMMED
        kept, everyone = kept + len(feeder.kept_sections), everyone + len(feeder.sites)
    assert 0 < kept < everyone / 10


@pytest.mark.parametrize(
    ("before", "after", "sizes"),
    [
        ([], [(SPUR, 37)], {"": 8, "spur": 32}),
        ([(SPUR, 20)], [(POLE, 12), (SPUR, 8)], {"": 20, "spur": 8, "pole": 12}),
        ([(SPUR, 20)], [(POLE, 17), (SPUR, 3)], {"": 20, "spur": 8, "pole": 12}),
        (
            [(SPUR, 15)],
            [(POLE, 12), (SPUR, 3)],
            {"": 25, "spur": 15},
        ),  # The pole's sum would show those three.
    ],
)
def test_a_new_branch_gets_a_sum_of_as_many_farms_as_leave_eight_behind(before, after, sizes):
    assert Counter(following(with_tree(*before), with_tree(*after)).tree.homes) == sizes


@still_open(
    "the eight that the head borrowed go back with one more, so the first and last totals differ by it"
)
def test_several_changes_together_show_no_other_farm():
    rosters = [
        replace(with_tree((SPUR, 30)), sites=with_tree((SPUR, 30)).sites[:n]) for n in (37, 30, 31, 40)
    ]
    feeder = first = rosters[0]
    for wanted in (*rosters[1:], rosters[-1]):
        feeder = following(feeder, wanted)
    assert not shown(first, feeder)


def test_farms_on_flat_branches_stay_in_their_own_branches_sums():
    was = with_tree((Branch("a", CAP_KW), 12), (Branch("b", CAP_KW), 9))
    for rows, place in ([0], "b"), ([39], "a"), ([12], ""), ([0, 1, 2, *range(35, 40)], "c"):
        feeder = replace(changed(rows, was, branch_id=place), branches=(*was.branches, Branch("c", CAP_KW)))
        assert following(was, feeder).tree.homes == tuple(site.branch_id for site in feeder.sites)


def test_sites_that_are_not_installed_hide_nobody():
    before, after = with_tree((SPUR, 20)), with_tree((POLE, 10), (SPUR, 10))
    assert following(before, after).tree.summed == ("spur", "pole")
    before, after = (changed(range(10, 17), each, installed=False) for each in (before, after))
    assert following(before, after).tree.summed == ("spur",)


def test_until_farms_have_joined_sections_are_as_in_a_new_roster():
    feeder = with_tree((POLE, 12), (SPUR, 3))
    assert with_kept_sections(with_tree((SPUR, 15)), feeder, ()) == feeder
