"""P7: real signers, on a model of the store that a thief with one replica's keys can rewrite."""

import asyncio
import copy
import dataclasses
import random
import time
import zlib

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.scales import OPEN
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.messages import Ack, SignedOutcome
from lowmere.core.protocol.outcome import Outcome, policy_sha256, sign, signature_of, verify, verify_earlier
from lowmere.core.protocol.records import Decided, Evidence, Head
from lowmere.core.protocol.replica_list import LoneHistory, sign_list
from lowmere.core.protocol.signer import Digest, Vote, signed_by
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.signer.signing import Signer, SigningRecord
from lowmere.store.client import Delete, under
from lowmere.store.copy_notes import CopyNote
from lowmere.store.layout import COMING_VOTES, COPIES, FeederKeys
from lowmere.store.votes import votes_in
from tests.protocol.replicas import credentials
from tests.protocol.world import SETTINGS, SIGNING, World
from tests.schedules.etcd import Etcd
from tests.schedules.nodes import Disk

KEYS = FeederKeys("feeder")
A, B, THIEF = REPLICAS = credentials(SIGNING, "abc")


@pytest.fixture(scope="module")
def first() -> Decided:
    return World().run(1)


class Cluster(Etcd):
    """Each look is by a signer that has just started, so it knows only its disk and the store."""

    def __init__(self, first: Decided) -> None:
        super().__init__()
        self.first, self.clock, self.recovery_epoch = first, SimulatedClock(SETTINGS.epoch_s), 0
        self.disks = {own.public_key: Disk() for own in REPLICAS}
        self.ever = []  # every vote, as the thief saw it

    def outcome(self, round: int, variant: int = 0, version: int | None = None) -> Outcome:
        policy, limit = self.first.evidence.policy, self.first.evidence.limit
        policy = replace(policy, parameters=pack(0 * unpack(policy.parameters) + variant / 100))
        limit = replace(limit, issued=limit.issued + 4 * (round - 1))
        version = round if version is None else version
        return Outcome("feeder", round, SETTINGS.start_of(round), 3600, version, policy, limit)

    def write(self, outcome: Outcome, basis: SignedOutcome | None = None) -> None:
        self.put(KEYS.head, encode(head := Head(sign(outcome), self.first.head.merge_state, basis=basis)))
        self.put(KEYS.evidence(outcome.round), zlib.compress(encode(self.evidence(outcome))))
        self.put(KEYS.digest, encode(Digest.of(head)))

    def evidence(self, outcome: Outcome) -> Evidence:
        """The first round's check, as if it had been made for this outcome."""
        policy = outcome.policy if outcome.published else None
        return replace(self.first.evidence, start_s=outcome.start_s, policy=policy, limit=outcome.limit)

    def look(self, *replicas) -> None:
        for own in replicas:
            signer = Signer(
                self, self.clock, self.disks[own.public_key], lambda own=own: own, lambda: self.recovery_epoch
            )
            assert asyncio.run(signer._look())
            self.ever += [each for each in self._do(under(KEYS.votes)) if each not in self.ever]

    def play(self, round: int, *replicas) -> Outcome:
        self.clock.set(SETTINGS.start_of(round) + 60)
        self.write(outcome := self.outcome(round))
        self.look(*(replicas or REPLICAS))
        return outcome

    def signed(self, outcome: Outcome, *accomplices) -> SignedOutcome:
        """With every valid signature that was ever stored, and these replicas'."""
        body = encode(outcome)
        valid = {signature_of(body, own.key) for own in REPLICAS}
        found = set(signed_by(votes_in(self.ever), body).signatures) & valid
        return SignedOutcome(
            body, tuple(found | {signature_of(body, own.key) for own in accomplices}), A.replica_list
        )

    def signers(self, outcome: Outcome) -> set[bytes]:
        return {each.key for each in self.signed(outcome).signatures}

    def erase(self, prefix: str) -> None:
        span = under(prefix)
        self.apply((), [Delete(span.key, span.end)], ())

    def wipe(self, own) -> None:
        self.disks[own.public_key].records.append(SigningRecord())


@pytest.fixture
def cluster(first) -> Cluster:
    cluster = Cluster(first)
    cluster.play(1)
    return cluster


def keys_of(*replicas) -> set[bytes]:
    return {own.public_key for own in replicas}


def acknowledges(cluster: Cluster, signed: SignedOutcome) -> bool:
    """Whether a farm that has just been switched on does."""
    world = World(1)
    world.identities["farm-00"] = world.identities["farm-00"].__class__(
        **vars(world.identities["farm-00"]) | {"replica_list": A.replica_list}
    )
    world.farms["farm-00"], world.round = world.boot("farm-00"), SETTINGS.round_at(cluster.clock.now_s())
    try:
        return isinstance(world.tell("farm-00", signed), Ack)
    except Malformed:
        return False


def test_a_farm_needs_a_majority_of_distinct_listed_keys(cluster):
    outcome, (stranger,) = cluster.outcome(1, 7), credentials(SIGNING, "z")
    assert acknowledges(cluster, sign(outcome, A.key, THIEF.key))
    for keys in [], [THIEF.key], [THIEF.key, THIEF.key], [THIEF.key, stranger.key]:
        assert not acknowledges(cluster, sign(outcome, *keys))


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
@pytest.mark.parametrize("erased", ["nothing", KEYS.votes, KEYS.digest, "/lowmere/"])
def test_a_thief_cannot_have_each_honest_replica_sign_another_policy(cluster, disk, erased):
    old_disk = cluster.disks[B.public_key].load()
    cluster.play(2)
    one, other = cluster.play(3, A), cluster.outcome(3, 1)
    cluster.erase(erased)
    if disk != "kept":
        cluster.disks[B.public_key].records.append(old_disk if disk == "old" else SigningRecord())
    cluster.write(other)
    cluster.look(B, A)
    assert acknowledges(cluster, cluster.signed(one, THIEF))
    assert not acknowledges(cluster, cluster.signed(other, THIEF))
    assert cluster.signers(cluster.play(4, A, B)) == keys_of(A, B)


def test_a_refusal_cannot_give_a_version_another_policy(cluster):
    true = cluster.signed(cluster.play(2, A), THIEF)
    forged = cluster.outcome(2, 1)
    for round, basis in enumerate([None, true, cluster.signed(forged, THIEF)], 3):
        cluster.clock.set(SETTINGS.start_of(round) + 60)
        cluster.wipe(A), cluster.wipe(B)
        cluster.look(A, B)
        cluster.write(refusal := cluster.outcome(round, 1, version=2), basis)
        cluster.look(A, B)
        assert not cluster.signers(refusal)
    cluster.clock.set(SETTINGS.start_of(6))
    cluster.write(refusal := cluster.outcome(6, version=2), true)
    cluster.look(A, B)
    assert cluster.signers(refusal) == keys_of(A, B)


def test_a_round_is_not_signed_before_it_begins_and_a_future_one_stops_nothing(cluster):
    cluster.write(early := cluster.outcome(2))
    cluster.look(A, B)
    assert not cluster.signers(early)
    cluster.clock.set(early.start_s)
    cluster.look(A, B)
    assert cluster.signers(early) == keys_of(A, B)
    cluster.write(far := cluster.outcome(10**6))
    cluster.look(A, B)
    assert not cluster.signers(far)
    cluster.play(3, A, B)
    assert cluster.signers(cluster.play(4, A, B)) == keys_of(A, B)


def test_a_replica_that_was_away_and_lost_its_disk_signs_at_once_in_place_of_another(cluster):
    cluster.play(2, A, THIEF), cluster.play(3, A, THIEF)
    cluster.wipe(B)
    assert cluster.signers(cluster.play(4, A, B)) == keys_of(A, B)


def test_an_outcome_that_the_digest_does_not_name_is_not_signed(cluster):
    cluster.play(2, A)
    other = cluster.outcome(2, 1)
    cluster.put(KEYS.head, encode(Head(sign(other), b"")))
    cluster.put(KEYS.evidence(2), zlib.compress(encode(cluster.evidence(other))))
    cluster.look(B)
    assert not cluster.signers(other)
    cluster.write(other)
    cluster.look(B)
    assert not cluster.signers(other)


def test_attestations_from_before_a_recovery_prove_nothing(cluster):
    cluster.recovery_epoch = 1
    assert not cluster.signers(cluster.play(2))
    assert cluster.signers(cluster.play(3)) == keys_of(*REPLICAS)


def test_nothing_is_signed_until_it_is_on_the_disk(cluster, monkeypatch):
    async def fail(record):
        raise OSError("the disk is full")

    monkeypatch.setattr(cluster.disks[A.public_key], "save", fail)
    assert cluster.signers(cluster.play(2, A, B)) == keys_of(B)


@pytest.mark.parametrize("seed", range(20))
def test_no_order_of_rewrites_replays_and_lost_disks_forks_a_round_or_a_version(cluster, seed):
    rng, round, written = random.Random(seed), 2, []
    founded = {key: len(disk.records) - 1 for key, disk in cluster.disks.items()}
    for _ in range(120):
        honest, move = rng.choice([A, B]), rng.random()
        round += move < 0.12
        cluster.clock.set(max(cluster.clock.now_s(), SETTINGS.start_of(round) + rng.choice([0, 3550])))
        if move < 0.4:
            number = round + rng.choice([-1, 0, 0, 0, 1])
            was = rng.choice(written) if written and rng.random() < 0.3 else None
            version = min(was.version, number) if was else None
            written.append(cluster.outcome(number, rng.randrange(3), version))
            cluster.write(written[-1], was and cluster.signed(was, THIEF))
        elif move < 0.45:
            cluster.erase(rng.choice([KEYS.head, KEYS.digest, KEYS.votes, KEYS.vote(honest.public_key)]))
        elif move < 0.55:
            cluster.put((vote := rng.choice(cluster.ever)).key, vote.value)
        elif move < 0.65:
            records = cluster.disks[honest.public_key].records
            records.append(rng.choice([SigningRecord(), *records[founded[honest.public_key] :]]))
        cluster.look(*rng.choice([(), (honest,), (honest, THIEF), (A, B)]))
    accepted = {each for each in written if cluster.signers(each) - keys_of(THIEF)}
    assert accepted
    assert len({each.round for each in accepted}) == len(accepted)
    policies = {(each.version, policy_sha256(each.policy)) for each in accepted}
    assert len({version for version, _ in policies}) == len(policies)


def test_a_false_round_number_does_not_stop_the_signing_of_later_rounds(cluster):
    cluster.clock.set(SETTINGS.start_of(2) + 60)
    cluster.write(replace(cluster.outcome(2), round=2**31 - 1, version=2**31 - 1))
    cluster.look(A, B)
    assert keys_of(A, B) <= cluster.signers(cluster.play(3, A, B))


@pytest.mark.parametrize(("true_s", "false_s"), [(0, 60), (0, 3000), (-0.00099, 0.0011)])
def test_an_outcome_with_a_false_start_gives_no_version_another_policy(cluster, true_s, false_s):
    """No farm would take it, but it could be the basis of a refusal that farms do take."""
    start_s = SETTINGS.start_of(2)
    cluster.clock.set(start_s + 3100)
    true = replace(cluster.outcome(2), start_s=start_s + true_s)
    false = replace(cluster.outcome(2, 1), start_s=start_s + false_s)
    for outcome, honest in (true, A), (false, B):
        cluster.write(outcome)
        cluster.look(honest)
        if honest is A:  # B attests to the write, but finds nothing to sign.
            cluster.erase(KEYS.head)
            cluster.look(B)
    assert acknowledges(cluster, cluster.signed(true, THIEF))
    cluster.clock.set(SETTINGS.start_of(4))
    fork = replace(cluster.outcome(4, 1, version=2), start_s=SETTINGS.start_of(4) - true_s)
    cluster.write(fork, cluster.signed(false, THIEF))
    cluster.look(B)
    assert not acknowledges(cluster, cluster.signed(fork, THIEF))


@pytest.mark.parametrize(
    ("names", "attesters", "signs"),
    [
        ("acd", (A, B), True),
        ("acd", (THIEF,), False),
        ("cde", (A, B), False),
        ("abcd", (THIEF,), False),
        ("cde", credentials(SIGNING, "c"), False),
    ],
)
def test_a_newcomer_takes_the_word_of_an_earlier_majority_only_if_one_of_it_is_still_listed(
    cluster, names, attesters, signs
):
    cluster.play(2, *attesters)
    cluster.clock.set(SETTINGS.start_of(3) + 60)
    cluster.write(outcome := cluster.outcome(3))
    newcomer = credentials(SIGNING, names, 2)[-1]
    cluster.disks[newcomer.public_key] = Disk()
    cluster.wipe(newcomer)
    cluster.look(newcomer)
    offered = signed_by(votes_in(cluster.ever), body := encode(outcome)).signatures
    assert (signature_of(body, newcomer.key) in offered) == signs


@pytest.mark.parametrize(
    ("names", "signed_by_them", "signs"),
    [("acd", (A, B), True), ("acd", (THIEF,), False), ("cde", (A, B), False)],
)
def test_a_newcomer_that_can_prove_nothing_signs_only_what_such_a_majority_has(
    cluster, names, signed_by_them, signs
):
    cluster.play(2)
    outcome = cluster.play(3, *signed_by_them)
    cluster.recovery_epoch = 1  # So no attestation counts.
    newcomer = credentials(SIGNING, names, 2)[-1]
    cluster.disks[newcomer.public_key] = Disk()
    cluster.wipe(newcomer)
    cluster.look(newcomer)
    offered = signed_by(votes_in(cluster.ever), body := encode(outcome)).signatures
    assert (signature_of(body, newcomer.key) in offered) == signs


@pytest.mark.parametrize("key", [b"", b"short", bytes(32), bytes(33)], ids=len)
def test_a_vote_under_a_key_that_was_never_listed_stops_no_signer(cluster, key):
    cluster.play(2)
    (theirs,) = cluster._do(under(KEYS.vote(THIEF.public_key)))
    cluster.put(KEYS.votes + "made-up", encode(replace(decode(theirs.value, Vote), key=key)))
    assert cluster.signers(cluster.play(3, A, B)) == keys_of(A, B)


@pytest.mark.parametrize("newer", ["digest", "head"])
def test_a_made_up_feeders_record_in_a_later_format_stops_no_signer(cluster, caplog, newer):
    made_up = FeederKeys("a feeder that no owner will ever write over")
    cluster.put(made_up.digest, encode(Digest.of(None)))
    cluster.put(getattr(made_up, newer), b"\xff")
    assert cluster.signers(cluster.play(2, A, B)) == keys_of(A, B)
    assert "upgrade it" in caplog.text


@pytest.mark.parametrize("is_true_first", [False, True])
def test_a_founder_that_is_stolen_later_gets_nothing_signed_but_what_the_coop_vouched_for(
    first, is_true_first
):
    cluster, (alone,) = Cluster(first), credentials(SIGNING, "c")
    true = cluster.play(1, alone)
    lone = LoneHistory(0, cluster.revision_of(KEYS.digest), 0.0, (true.version_digest,))
    grown = sign_list(replace(B.replicas, number=2, lone_history=lone), SIGNING)
    newcomer = dataclasses.replace(B, replica_list=grown)
    cluster.wipe(B)
    if is_true_first:
        cluster.look(newcomer)
        assert cluster.signers(true) == keys_of(THIEF, B)
        cluster.wipe(B)
    cluster.write(false := cluster.outcome(1, 1))
    cluster.look(newcomer)
    cluster.clock.set(SETTINGS.start_of(2) + 60)
    basis = replace(sign(false, THIEF.key), replica_list=alone.replica_list)
    cluster.write(refusal := cluster.outcome(2, 1, version=1), basis)
    cluster.look(newcomer)
    assert not cluster.signers(false) and not cluster.signers(refusal)


WIDE_OPEN, OVER = pack(np.full(DAY, OPEN)), {"summed_kw": pack(np.full(DAY, 601.0))}


def refusal(cluster: Cluster, outcome: Outcome, stored: Evidence | bytes | None) -> str:
    """Why the honest replicas don't sign an outcome with this as its evidence; empty if they do."""
    cluster.clock.set(outcome.start_s + 60)
    cluster.write(outcome, basis=cluster.signed(cluster.outcome(1)))
    cluster.erase(key := KEYS.evidence(outcome.round))
    if stored:
        cluster.put(key, stored if isinstance(stored, bytes) else zlib.compress(encode(stored)))
    cluster.look(A, B)
    (vote,) = votes_in([cluster.items[KEYS.vote(A.public_key)]])
    assert cluster.signers(outcome) == (set() if vote.refusal else keys_of(A, B))
    return vote.refusal


@pytest.mark.parametrize("stored", [None, b"junk", zlib.compress(b"junk")])
def test_an_outcome_with_no_evidence_is_not_signed_and_the_next_round_is(cluster, stored):
    assert "no evidence of round 2" in refusal(cluster, cluster.outcome(2), stored)
    assert cluster.signers(cluster.play(3, A, B)) == keys_of(A, B)


@pytest.mark.parametrize("version", [1, 2], ids=["refused", "published"])
def test_limits_that_are_wider_than_their_evidence_are_not_signed(cluster, version):
    checked = replace(cluster.outcome(2), version=version)
    wide = replace(checked, limit=replace(checked.limit, fallback_allowance=WIDE_OPEN))
    assert "not the one that its evidence" in refusal(cluster, wide, cluster.evidence(checked))


@pytest.mark.parametrize(
    ("limits", "verdict", "why"),
    [
        ({}, {"terms": OVER}, "fallback terms come to 601 of 600 kW"),
        ({}, {"award_terms": OVER}, "award terms come to 601 of 600 kW"),
        ({}, {"terms": {"rise_kw": pack(np.full(DAY, np.nan))}}, "come to nan"),
        ({}, {"terms": {"rise_kw": pack(np.full(DAY, np.inf))}}, "come to inf"),
        ({}, {"terms": {"rise_kw": b"short"}}, "can't be read"),
        ({}, {"summed_kw": b""}, "no secure sum"),
        ({"fallback_allowance": WIDE_OPEN}, {}, "more than its terms count"),
    ],
)
def test_a_version_whose_evidence_fails_the_inequality_is_not_signed(cluster, limits, verdict, why):
    outcome = cluster.outcome(2)
    outcome = replace(outcome, limit=replace(outcome.limit, **limits))
    evidence = cluster.evidence(outcome)
    assert why in refusal(cluster, outcome, replace(evidence, verdict=replace(evidence.verdict, **verdict)))


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_refusal_over_the_cap_is_signed_only_if_it_allows_no_charging(cluster, is_closed):
    outcome = cluster.outcome(2, version=1)
    outcome = replace(outcome, limit=outcome.limit.closed() if is_closed else outcome.limit)
    evidence = cluster.evidence(outcome)
    evidence = replace(evidence, verdict=replace(evidence.verdict, terms=OVER, award_terms=OVER))
    assert bool(refusal(cluster, outcome, evidence)) != is_closed


@pytest.mark.parametrize("is_consistent", [False, True])
def test_an_invented_sum_is_signed_only_if_the_check_follows_from_it(cluster, is_consistent):
    """Limit L9: only the owner holds the masked sum, so signers can only repeat the check on its figures."""
    outcome = cluster.outcome(2)
    outcome = replace(outcome, limit=replace(outcome.limit, fallback_allowance=WIDE_OPEN))
    evidence = cluster.evidence(outcome)
    invented = {"summed_kw": pack(np.full(DAY, 600.0 if is_consistent else 1e6))}
    why = refusal(cluster, outcome, replace(evidence, verdict=replace(evidence.verdict, terms=invented)))
    assert bool(why) != is_consistent


def test_a_quiet_signer_seldom_reads_the_store_but_does_at_once_for_news(cluster):
    epochs = [0]
    signer = Signer(cluster, cluster.clock, cluster.disks[A.public_key], lambda: A, lambda: epochs[-1])

    def reads(looks: int) -> int:
        return sum(not signer._may_rest() and asyncio.run(signer._look()) for _ in range(looks))

    assert (reads(61), reads(100)) == (61, 5)
    epochs.append(1)
    assert (reads(61), reads(100)) == (61, 5)
    signer._wakeup.set()
    assert reads(61) == 61


def test_a_revoked_key_makes_no_majority_with_a_stolen_one_for_a_later_round(cluster):
    later = credentials(SIGNING, "adc", number=2)[0].replicas  # b is replaced in round 2
    later = replace(later, revocations=((2, SETTINGS.start_of(2) + 600), (3, SETTINGS.start_of(9))))

    def signed(round: int, *replicas) -> SignedOutcome:
        forged = sign(cluster.outcome(round), *(each.key for each in replicas))
        return replace(forged, replica_list=A.replica_list)

    assert verify_earlier(signed(2, B, THIEF), A.cluster_key, later).version == 2
    assert verify_earlier(signed(3, A, THIEF), A.cluster_key, later).version == 3
    with pytest.raises(Malformed):
        verify_earlier(signed(3, B, THIEF), A.cluster_key, later)


def test_a_thief_cannot_fork_a_version_through_a_disk_that_has_never_signed(cluster):
    one, other = cluster.play(2, A), cluster.outcome(2, 1)
    cluster.erase("/lowmere/")
    cluster.disks[B.public_key].records.append(SigningRecord(is_complete=True))
    cluster.write(other)
    signer = Signer(cluster, cluster.clock, cluster.disks[B.public_key], lambda: B, int, lambda: False)
    assert asyncio.run(signer._look())
    cluster.ever += cluster._do(under(KEYS.votes))
    assert not all(acknowledges(cluster, cluster.signed(each, THIEF)) for each in (one, other))


def test_a_fork_by_an_altered_etcd_needs_the_thiefs_key_and_ends_with_its_revocation(cluster):
    """Limit L9: it can show two replicas different writes, and two majorities share only the thief."""
    shared, one = dict(cluster.items), cluster.play(2, A)
    cluster.items = shared
    cluster.write(other := cluster.outcome(2, 1))
    cluster.look(B)
    revoked = credentials(SIGNING, "abd", number=2)[0].replicas
    for each in one, other:
        forked = cluster.signed(each, THIEF)
        assert acknowledges(cluster, forked)
        assert not acknowledges(cluster, cluster.signed(each))
        with pytest.raises(Malformed):
            verify(forked, revoked)


@pytest.mark.parametrize("names", ["a", "abc"])
def test_no_vote_publishes_a_version_ahead_of_the_copies(first, names):
    cluster, (own, *others) = Cluster(first), credentials(SIGNING, names)
    cluster.clock.set(SETTINGS.start_of(1) + 60)
    cluster.write(cluster.outcome(1))
    cluster.look(*others[:1])
    signer = Signer(cluster, cluster.clock, cluster.disks[own.public_key], lambda: own, int, has_copy=True)

    def is_signed():
        return any(vote.signature for vote in votes_in(cluster._do(under(KEYS.vote(own.public_key)))))

    async def is_signed_before_the_copy():
        looking = asyncio.create_task(signer._look())
        while not looking.done() and not any(key.startswith(COMING_VOTES) for key in cluster.items):
            await asyncio.sleep(0.01)
        await asyncio.wait([looking], timeout=0.2)
        early = is_signed()
        cluster.put(COPIES + "a", encode(CopyNote(time.time(), 2**40)))
        await looking
        return early

    assert not asyncio.run(is_signed_before_the_copy()) and is_signed()


def test_a_lone_signers_feeders_all_wait_for_the_same_write_of_the_copy(first):
    cluster, (own,) = Cluster(first), credentials(SIGNING, "a")
    cluster.clock.set(SETTINGS.start_of(1) + 60)
    for feeder_id in (feeder_ids := [f"feeder-{number}" for number in range(30)]):
        keys, outcome = FeederKeys(feeder_id), replace(cluster.outcome(1), feeder_id=feeder_id)
        cluster.put(keys.head, encode(head := Head(sign(outcome), first.head.merge_state)))
        cluster.put(keys.evidence(1), zlib.compress(encode(cluster.evidence(outcome))))
        cluster.put(keys.digest, encode(Digest.of(head)))
    signer = Signer(cluster, cluster.clock, cluster.disks[own.public_key], lambda: own, int, has_copy=True)

    async def copy_once():
        async with asyncio.timeout(20), asyncio.TaskGroup() as tasks:
            tasks.create_task(signer._look())
            while len(cluster._do(under(COMING_VOTES))) < len(feeder_ids):
                await asyncio.sleep(0.01)
            cluster.put(COPIES + "a", encode(CopyNote(time.time(), 2**40)))

    asyncio.run(copy_once())
    assert all(votes_in(cluster._do(under(FeederKeys(each).votes)))[0].signature for each in feeder_ids)
    assert not cluster._do(under(COMING_VOTES))


@pytest.mark.parametrize("looks_meanwhile", [False, True])
async def test_a_member_that_lags_gets_no_signature_for_an_outcome_that_was_stored_only_before_its_round(
    first, looks_meanwhile
):
    cluster = Cluster(first)
    signer = Signer(cluster, cluster.clock, cluster.disks[A.public_key], lambda: A, int)
    cluster.write(cluster.outcome(1))
    await signer._look()
    cluster.write(early := cluster.outcome(3))
    lagging, txn = copy.deepcopy(cluster), cluster.txn
    cluster.write(cluster.outcome(2))
    cluster.clock.set(SETTINGS.start_of(3) + 60)
    if looks_meanwhile:
        await signer._look()

    def txn_or_lag(conditions, then, *rest):
        return (lagging.txn if getattr(then[0], "may_lag", False) else txn)(conditions, then, *rest)

    cluster.txn = txn_or_lag
    assert await signer._try_to_vote("feeder", may_lag=True)
    assert cluster.disks[A.public_key].load().feeders["feeder"].round < early.round
