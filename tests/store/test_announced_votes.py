"""Signers that vote at the same time publish nothing ahead of the copies, and none has to vote again."""

import asyncio
import contextlib
import time

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.outcome import signers
from lowmere.core.protocol.signer import signed_by
from lowmere.replica.signer.signing import Signer, SigningRecord
from lowmere.store import layout
from lowmere.store.client import Client, under
from lowmere.store.coming_votes import LATEST_S
from lowmere.store.copy_notes import CopyNote
from lowmere.store.follower import StoreFollower
from lowmere.store.votes import votes_in
from tests.deployment.coop import until
from tests.protocol.replicas import credentials
from tests.protocol.test_signer import KEYS
from tests.protocol.world import SIGNING
from tests.schedules.nodes import Disk
from tests.store.test_copied_versions import first, store  # noqa: F401


async def revision_of(client: Client) -> int:
    return (await client.txn((), [under(KEYS.votes)])).revision


@pytest.mark.parametrize("names", ["abc", "abcde"])
@pytest.mark.parametrize("seed", range(4))
async def test_one_short_of_a_majority_vote_before_the_copies(store, names, seed):  # noqa: F811
    store.chance.seed(seed)
    store.decide(1)
    before = await revision_of(store)
    looks = asyncio.gather(*(each._look() for each in store.new_signers(names)))
    await asyncio.sleep(1)
    stored, coming = (len(store._do(under(each))) for each in (KEYS.votes, layout.COMING_VOTES))
    assert stored + coming == len(names) and not await store.version()
    assert (stored, await revision_of(store) - before) == (
        len(names) // 2,
        len(names) + stored,
    )
    for name in names:
        store.put(layout.COPIES + name, encode(CopyNote(time.time(), await revision_of(store))))
    await until(looks.done, 1)
    assert await store.version() == 1 and not store._do(under(layout.COMING_VOTES))


@pytest.mark.parametrize("names", ["abc", "abcde"])
@pytest.mark.parametrize("seed", range(3))
async def test_signers_that_lose_power_after_announcing_sign_no_second_outcome_of_the_round(
    store,  # noqa: F811
    monkeypatch,
    names,
    seed,
):
    (chance := store.chance).seed(seed)
    owns, votes, txn = credentials(SIGNING, names), [], store.txn
    disks = [Disk() for _ in owns]

    async def txn_and_keep_votes(*request, **options):
        result = await txn(*request, **options)
        votes.extend(store._do(under(KEYS.votes)) + store._do(under(layout.COMING_VOTES)))
        return result

    async def vote_until_power_fails(own, disk: Disk) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(chance.choice([0.001, 0.003, 0.005, 1])):
                await Signer(store, store.clock, disk, lambda: own, int, has_copy=True)._look()
        disk.records.append(chance.choice([disk.load(), disk.records[0], SigningRecord()]))

    monkeypatch.setattr(store, "txn", txn_and_keep_votes)
    for outcome in (outcomes := [store.outcome(1, variant) for variant in range(2)]):
        store.write(outcome)
        for _ in range(2):
            await asyncio.gather(*map(vote_until_power_fails, owns, disks))
            assert not await store.version()  # No copy holds it.
    ever = votes_in(list(dict.fromkeys(votes)))
    signed, rival = (signers(signed_by(ever, encode(each)), owns[0].replicas) for each in outcomes)
    assert signed and not rival


async def test_a_copy_is_woken_at_once_only_by_the_vote_that_makes_a_majority(store):  # noqa: F811
    woken = []
    follower = StoreFollower(store, True, lambda: woken.append(True), majority=lambda: 3)
    await follower.advance()
    for voters, wakes in ("abc", [0, 0, 1]), ("a", [0]):
        store.write(store.outcome(1))
        for name, count in zip(voters, wakes, strict=True):
            store.put(layout.COMING_VOTES + KEYS.vote(name.encode()), b"")
            assert len(woken) == count
        await asyncio.sleep(2 * LATEST_S)
        assert woken == [True]  # Any other vote wakes it soon.
        woken.clear()
    follower.close()
