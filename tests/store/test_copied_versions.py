"""No version is published ahead of the outside copies. Only the store is a model."""

import asyncio
import copy
import random
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.records import Decided
from lowmere.replica.api import rounds
from lowmere.replica.api.routes import RequestContext
from lowmere.replica.monitoring.signatures import VoteWatch
from lowmere.replica.outside_copy import OutsideCopy
from lowmere.replica.signer import signing
from lowmere.replica.signer.signing import Signer
from lowmere.replica.start_gate import catch_up
from lowmere.store import copy_notes, layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.backup import read_store, unpack
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.client import Delete, Get, Put
from lowmere.store.copy_notes import CopyNote
from lowmere.store.divergence import has_lost
from lowmere.store.draws import add_draws
from lowmere.store.feeder_log import Tip, withdraw_future_rounds
from lowmere.store.recovery_marker import marker_in
from lowmere.store.votes import read_head
from tests.coordinator.test_proof import draw
from tests.deployment.coop import FEEDER, in_background, until
from tests.open_bugs import still_open
from tests.protocol.replicas import credentials
from tests.protocol.test_signer import KEYS, A, Cluster
from tests.protocol.world import SETTINGS, SIGNING, World
from tests.schedules.nodes import Disk
from tests.store.test_catching_up import day_of_draws, with_copies


class SlowStore(Cluster):
    """Each transaction takes a random time, so signers and copies interleave."""

    def __init__(self, first: Decided, seed: int = 0) -> None:
        super().__init__(first)
        self.chance, self.keys_read = random.Random(seed), 0
        self.clock.set(SETTINGS.start_of(1) + 60)

    async def txn(self, *request, **options):
        await asyncio.sleep(self.chance.choice([0, 0, 0.002]))
        result = await super().txn(*request, **options)
        self.keys_read += sum(map(len, result.items))
        return result

    def new_signers(self, names: str) -> list[Signer]:
        return [
            Signer(self, self.clock, Disk(), lambda own=own: own, int, has_copy=True)
            for own in credentials(SIGNING, names)
        ]

    def evidence(self, outcome):
        return replace(super().evidence(outcome), version=outcome.round if outcome.published else None)

    def decide(self, round: int) -> None:
        self.write(self.outcome(round))
        self.put(KEYS.version(round), b"digest")
        self.put(KEYS.tip, encode(Tip(round=round, decided_round=round)))

    async def version(self) -> int:
        head = await read_head(self, KEYS, A.cluster_key)
        return head.active_version if head else 0


@pytest.fixture(scope="module")
def first() -> Decided:
    return World().run(1)


@pytest.fixture
async def store(first) -> SlowStore:
    await found(store := SlowStore(first), Bootstrap(SETTINGS, (FEEDER,)))
    return store


@pytest.mark.parametrize("names", ["a", "abc", "abcde"])
@pytest.mark.parametrize("seed", range(8))
async def test_any_quorum_that_is_rolled_back_at_publication_has_the_version(
    tmp_path, monkeypatch, store, names, seed
):
    store.chance.seed(seed)
    configs, image = with_copies(tmp_path, len(names)), copy.deepcopy(store)
    copies = [OutsideCopy(each, store, store.clock) for each in configs]
    for each in copies:
        await each.catch_up()
    store.decide(1)
    await copies[0].catch_up()  # It holds the outcome with no vote, and among several gets no further.

    async def follow_late(each: OutsideCopy):
        await asyncio.sleep(store.chance.uniform(0.03, 0.1))
        await each.follow()

    following = map(follow_late, copies[len(names) // 2 :])
    async with (
        in_background(*following, *(each.run() for each in store.new_signers(names))),
        asyncio.timeout(15),
    ):
        while not await store.version():
            pass
        files = {path: path.read_bytes() for path in (Path(each.outside_copy) for each in configs)}
    for number in sorted(store.chance.sample(range(len(names)), len(names) // 2 + 1)):
        (left := tmp_path / f"left-{number}").write_bytes(files[Path(configs[number].outside_copy)])
        await catch_up(replace(configs[number], outside_copy=str(left)), image, store.clock, 0)
    assert await image.version() == 1
    assert not list(tmp_path.glob("*.kept-*"))


@pytest.mark.parametrize(("names", "version"), [("a", 0), ("abc", 1)])
async def test_only_several_replicas_publish_while_their_copies_fail(monkeypatch, store, names, version):
    monkeypatch.setattr(signing, "COPY_S", 0.1 if names == "a" else 3600)
    for name in names:
        store.put(layout.COPIES + name, encode(CopyNote(time.time(), failure="no room")))
    store.decide(1)
    for signer in 2 * store.new_signers(names):
        await asyncio.wait_for(signer._look(), 20)
    assert await store.version() == version


@pytest.mark.parametrize("names", ["a", "abc"])
async def test_a_refusal_that_farms_may_hold_is_not_run_again_after_a_rollback(tmp_path, store, names):
    configs, image = with_copies(tmp_path, len(names)), copy.deepcopy(store)
    following = (OutsideCopy(each, store, store.clock).follow() for each in configs)
    async with in_background(*following, *(each.run() for each in store.new_signers(names))):
        await until(lambda: all(layout.COPIES + name in store.items for name in names))
        store.write(replace(store.outcome(1, version=0), policy=STARTING_POLICY))
        assert (await read_head(store, KEYS, A.cluster_key, time.monotonic() + 20)).is_signed
    for config in configs:
        await catch_up(config, image, store.clock, 0)
    assert KEYS.evidence(1) in image.items


@pytest.mark.parametrize("has_a_vote", [False, True])
async def test_a_refusal_is_not_listed_as_ended_while_no_copy_holds_it(monkeypatch, store, has_a_vote):
    monkeypatch.setattr(signing, "COPY_S", 0.01)
    monkeypatch.setattr(rounds, "VOTE_S", 0)
    store.write(replace(store.outcome(1, version=0), policy=STARTING_POLICY))
    if has_a_vote:
        await store.new_signers("a")[0]._look()
    call = RequestContext("me", store, SimpleNamespace(cluster_key=A.cluster_key.hex()), store.clock, None)
    assert await rounds.list_rounds(call, "feeder") == []
    assert [each.outcome for each in await rounds.list_rounds(call, "feeder", waiting=True)] == ["waiting"]


async def test_several_replicas_publish_though_no_copy_is_heard_of(monkeypatch, store):
    monkeypatch.setattr(signing, "COPY_S", 0.1)
    store.decide(1)
    for signer in store.new_signers("abc")[:2]:
        await signer._look()
    assert await store.version() == 1


async def test_a_replica_whose_vote_waits_for_the_copies_counts_as_signing(store):
    store.decide(1)
    async with in_background(*(each.run() for each in store.new_signers("abc"))):
        await until(lambda: sum(key.startswith(layout.COMING_VOTES) for key in store.items) == 2)
        votes = await VoteWatch().read(store, A.replicas, (), ["feeder"])
        assert not votes.missing and not votes.on_their_way


async def test_signers_whose_copies_both_fail_wait_for_the_third(store):
    for name in "abc":
        store.put(layout.COPIES + name, encode(CopyNote(time.time(), failure="no room" * (name != "c"))))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(copy_notes.until_held(store, 1, "ab", "a"), 0.2)


async def test_nobody_waits_for_a_dead_replicas_copy(monkeypatch, store):
    monkeypatch.setattr(signing, "COPY_S", 3600)
    notes = CopyNote(time.time(), 2**40), CopyNote(time.time(), failure="no room"), CopyNote(time.time())
    for name, note in zip("abc", notes, strict=True):
        store.put(layout.COPIES + name, encode(note))
    store.decide(1)
    for signer in store.new_signers("abc")[:2]:
        await asyncio.wait_for(signer._look(), 20)
    assert await store.version() == 1


async def test_a_lone_replica_goes_on_though_its_copy_is_slower_than_each_wait(tmp_path, monkeypatch, store):
    monkeypatch.setattr(signing, "COPY_S", 0.01)
    (signer,) = store.new_signers("a")
    store.decide(1)
    assert not await signer._look()
    await OutsideCopy(*with_copies(tmp_path), store, store.clock).catch_up()
    monkeypatch.setattr(signing, "COPY_S", 20)
    assert await signer._look() and await store.version() == 1


async def test_a_draw_that_is_stored_late_is_copied(tmp_path, monkeypatch, store):
    monkeypatch.setattr("lowmere.replica.outside_copy.FOLLOW_S", 0.01)
    async with in_background(OutsideCopy(*with_copies(tmp_path), store, store.clock).follow()):
        await until(lambda: (tmp_path / "a").stat().st_size)
        store.put(*(late := day_of_draws("a", 1).popitem()))
        await until(lambda: late in unpack((tmp_path / "a").read_bytes()).values.items(), 20)


async def test_evidence_that_expires_while_the_store_is_read_is_not_lost(store):
    for round in 1, 20, SETTINGS.evidence_rounds:
        store.decide(round)
    live = dict(saved := await read_store(store))
    del live[KEYS.evidence(1)]
    assert not has_lost(live, saved)
    del live[KEYS.evidence(20)]
    assert has_lost(live, saved)


async def test_an_old_disks_round_in_progress_is_not_shown_after_it_has_caught_up(tmp_path, store):
    store.put(KEYS.progress, b"collecting")
    (config,), image = with_copies(tmp_path), copy.deepcopy(store)
    store.decide(1)
    await OutsideCopy(config, store, store.clock).catch_up()
    await catch_up(config, image, store.clock, 0)
    assert KEYS.progress not in image.items


async def test_a_restart_while_a_vote_waits_restores_nothing(tmp_path, monkeypatch, store):
    monkeypatch.setattr(signing, "COPY_S", 0.01)
    (config,), (signer,) = with_copies(tmp_path), store.new_signers("a")
    store.decide(1)
    await signer._look()
    await OutsideCopy(config, store, store.clock).catch_up()
    before = dict(store.items)
    await catch_up(config, store, store.clock, 0)
    assert store.items == before


@pytest.mark.parametrize("seed", range(5))
async def test_a_copy_that_is_appended_to_holds_what_a_whole_read_finds(tmp_path, store, seed):
    chance, round, image = random.Random(seed), 0, dict(store.items)
    outside = OutsideCopy(*with_copies(tmp_path), store, store.clock)
    for step in range(60):
        claim, value = KEYS.claim(chance.choice("xyz")), b"%d" % step
        match chance.randrange(10):
            case 0:
                await change(store, "me", AuditEvent("priced"), [], [Put(layout.tariff(step % 3), value)])
            case 1:
                register = Put(KEYS.register, value)
                store.apply((), [register, chance.choice([Put(claim, value), Delete(claim)])], ())
            case 2:
                store.apply((), [chance.choice([Put(KEYS.unsigned(1), value), Delete(KEYS.unsigned(1))])], ())
            case 3:
                store.write(store.outcome(round + 500, version=0))
                store.put(KEYS.tip, encode(Tip(round=round + 500, decided_round=round + 500)))
                await outside.catch_up()
                assert await withdraw_future_rounds(store, "feeder", 0, first_round=round + 1)
            case 4:
                store.roll_back(image)
            case 5:
                for day in step // 10, max(step // 10 - 1, 0):
                    await add_draws(store, "feeder", {(day * DAY + step, "import"): draw()}, ())
            case _:
                store.decide(round := round + chance.randint(1, 2))
        if chance.random() < 0.7:
            await outside.catch_up()
            assert unpack((tmp_path / "a").read_bytes()).values == await read_store(store), step


async def test_a_change_or_a_round_is_copied_without_reading_the_history(tmp_path, store):
    for round in range(1, 100):
        store.decide(round)
    await (outside := OutsideCopy(*with_copies(tmp_path), store, store.clock)).catch_up()
    store.decide(100)
    store.keys_read = 0
    await outside.catch_up()
    assert store.keys_read < 20
    assert unpack((tmp_path / "a").read_bytes()).values == await read_store(store)


async def test_history_that_has_expired_leaves_the_copy_within_a_quarter_hour(tmp_path, monkeypatch, store):
    monkeypatch.setattr("lowmere.replica.outside_copy.FOLLOW_S", 0.01)
    for round in 1, 2000:
        store.decide(round)
    await (outside := OutsideCopy(*with_copies(tmp_path), store, store.clock)).catch_up()
    store.apply((), [Delete(KEYS.evidence(1)), Put(*day_of_draws("a", 1).popitem())], ())
    store.clock.set(store.clock.now_s() + 900)
    whole = await read_store(store)
    async with in_background(outside.follow()):
        await until(lambda: unpack((tmp_path / "a").read_bytes()).values == whole, 20)
    assert not list(tmp_path.glob("*.kept-*"))


async def first_round_after_a_rollback(configs, image, clock) -> int:
    for config in configs:
        await catch_up(config, image, clock, 0)
    return marker_in(*await image.read(Get(layout.GAP))).first_round


async def copy_an_open_round(folder: Path, store) -> list:
    """The configs of three replicas whose copies saw round 1 open, and take some updates."""
    store.put(KEYS.tip, encode(Tip(round=1, number=1)))
    for config in (configs := with_copies(folder, 3)):
        await OutsideCopy(config, store, store.clock).catch_up()
    return configs


@still_open("a round is skipped, with its receipts, if every disk is rolled back while it is open")
async def test_a_round_that_gave_receipts_goes_on_after_every_disk_is_rolled_back(tmp_path, store):
    image = copy.deepcopy(store)
    configs = await copy_an_open_round(tmp_path, store)
    assert await first_round_after_a_rollback(configs, image, store.clock) == 1


async def test_a_round_that_published_after_the_copies_failed_is_not_run_again(tmp_path, store):
    """The disks and the copies are then just as in the test above."""
    image = copy.deepcopy(store)
    configs = await copy_an_open_round(tmp_path, store)
    for name in "abc":
        store.put(layout.COPIES + name, encode(CopyNote(time.time(), failure="no room")))
    store.decide(1)
    for signer in 2 * store.new_signers("abc"):
        await signer._look()
    assert await store.version() == 1 < await first_round_after_a_rollback(configs, image, store.clock)
