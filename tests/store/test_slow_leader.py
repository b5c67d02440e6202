"""A leader whose disk is slow passes the lead on, but only to a voter whose disk has long been quick."""

import asyncio
import itertools
import random

import pytest

from lowmere.store.etcd.membership import Syncs
from lowmere.store.etcd.slow_leader import LOOKS, SyncComparison
from tests.store.cluster import PATIENCE_S, SUPERVISE, answered, started_cluster

QUICK, SLOW = 0.002, 0.4


def successors(looks):
    """What leader 1 decides at each look, given each member's mean sync; None for one that did not answer."""
    comparison, totals_s = SyncComparison(1, 0.1), [0.0, 0.0, 0.0]
    for number, means_s in enumerate([(0, 0, 0), *looks]):
        totals_s = [total_s + 5 * (mean_s or 0) for total_s, mean_s in zip(totals_s, means_s, strict=True)]
        heard = [i for i, mean_s in enumerate(means_s) if mean_s is not None]
        yield comparison.successor({i + 1: Syncs(5 * number, totals_s[i]) for i in heard})


@pytest.mark.parametrize(
    ("means_s", "successor"),
    [((SLOW, QUICK, 2 * QUICK), 2), ((SLOW, SLOW, QUICK), 3), ((SLOW, None, QUICK), 3)],
)
def test_the_quickest_voter_follows_a_slow_leader(means_s, successor):
    assert list(successors([means_s] * LOOKS)) == [None] * LOOKS + [successor]


@pytest.mark.parametrize(
    "looks",
    [
        [(SLOW, SLOW, SLOW)],
        [(SLOW, SLOW / 3, None)],
        [(QUICK, SLOW, SLOW)],
        [(0.05, QUICK, QUICK)],
        [(SLOW, QUICK, QUICK)] * (LOOKS - 1) + [(QUICK, QUICK, QUICK)],
        [(SLOW, QUICK, SLOW), (SLOW, SLOW, QUICK)],
    ],
    ids=["all slow", "little to gain", "slow followers", "quick enough", "stalls", "no steady one"],
)
def test_the_lead_stays(looks):
    assert not any(successors(itertools.islice(itertools.cycle(looks), 100)))


def test_the_lead_stays_on_a_shared_disk_that_stalls():
    rng = random.Random(0)
    stalls_s = [rng.choice([QUICK, SLOW, 3.0]) for _ in range(1000)]
    assert not any(successors([each * rng.uniform(0.5, 1.5) for _ in range(3)] for each in stalls_s))


def test_a_voter_that_syncs_nothing_is_not_taken_for_quick():
    comparison = SyncComparison(1, 0.1)
    assert not any(comparison.successor({1: Syncs(n, n * SLOW), 2: Syncs(7, 0.01)}) for n in range(100))


@pytest.mark.parametrize(
    ("links", "successor"),
    [
        ({1: {2, 3}, 2: {1, 3}, 3: {1, 2}}, 2),
        ({1: {2, 3}, 2: {1}, 3: {1}}, None),
        ({1: {2, 3}, 2: {1, 3}, 3: {1}}, None),
        ({1: {2}, 2: {1}}, 2),
        ({1: {2, 3, 4}, 2: {1, 3}, 3: {1, 2, 4}, 4: {1, 3}}, 3),
    ],
    ids=["all linked", "followers cut apart", "one way", "the third is down", "the quickest lacks a link"],
)
def test_the_lead_goes_only_to_a_voter_that_has_all_the_leaders_links(links, successor):
    comparison = SyncComparison(1, 0.1)
    for n in range(LOOKS + 1):
        found = comparison.successor(
            {i: Syncs(n, n * (SLOW if i == 1 else i * QUICK), frozenset(each)) for i, each in links.items()}
        )
    assert found == successor


# Each sync that etcd counts seems a minute longer, on the member whose id is in a file.
SEEM_SLOW = """
import pathlib, sys
from lowmere.store.etcd.membership import Admin, Syncs
measured, slow = Admin.syncs, pathlib.Path(sys.argv[1]).with_name("slow")
async def syncs(self, deadline_s):
    found, member = await measured(self, deadline_s), (await self.progress(deadline_s)).header.member_id
    is_slow = slow.exists() and slow.read_text() == str(member)
    return Syncs(found.count, found.total_s + 60 * found.count * is_slow, found.linked)
Admin.syncs = syncs
"""


@pytest.mark.cluster
async def test_a_real_leader_whose_syncs_seem_slow_passes_the_lead_on(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.store.cluster.SUPERVISE", SEEM_SLOW + SUPERVISE)
    async with started_cluster(tmp_path, 3) as cluster:

        def was_passed_on():
            return any("Passing the lead" in (tmp_path / f"r{i}.log").read_text() for i in cluster.all)

        async with asyncio.timeout(3 * PATIENCE_S):
            voters, own = await answered(cluster.admins[0].voters), (await cluster.progress(0)).header
            while (await answered(lambda: cluster.admins[0].syncs(5))).linked != set(voters) - {
                own.member_id
            }:
                await asyncio.sleep(0.1)
            slow = 0
            while (leader := (await cluster.progress(0)).leader) in (0, slow) or not was_passed_on():
                if leader not in (0, slow):  # On a busy machine there are other elections.
                    (tmp_path / "slow").write_text(str(slow := leader))
                await asyncio.sleep(0.1)
        await cluster.check()
