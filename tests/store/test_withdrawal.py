"""`go-back` withdraws a version that waits for its signatures, unless farms may have it."""

from types import SimpleNamespace

from msgspec.structs import replace

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.records import Head
from lowmere.replica.api import rounds
from lowmere.replica.api.overrides import EarlierVersion, go_back
from lowmere.replica.api.routes import RequestContext
from lowmere.replica.outside_copy import OutsideCopy
from lowmere.replica.start_gate import catch_up
from lowmere.store import layout
from lowmere.store.client import Get, Put
from lowmere.store.feeder_log import FeederLog
from lowmere.store.recovery_marker import RecoveryMarker, marker_in
from lowmere.store.votes import count_votes, read_head, withdrawal
from tests.hostile.api import Member
from tests.protocol.test_signer import KEYS, A
from tests.store import test_copied_versions
from tests.store.test_catching_up import with_copies

first, store = test_copied_versions.first, test_copied_versions.store


def call_on(client, clock) -> RequestContext:
    kept = SimpleNamespace(replicas=A.replicas)
    config = SimpleNamespace(cluster_key=A.cluster_key.hex(), replica_list_cache=lambda: kept)
    return RequestContext("me", client, config, clock, None)


def decide(store, round: int) -> None:
    """As an owner does, whose head names its replica list."""
    store.decide(round)
    head = decode(store.items[KEYS.head].value, Head)
    store.put(KEYS.head, encode(replace(head, outcome=replace(head.outcome, replica_list=A.replica_list))))


async def sign(store) -> None:
    for signer in store.new_signers("abc"):
        signer._has_copy = False
        await signer._look()


async def sent_by_an_owner(store) -> bool:
    head = (await read_head(store, KEYS, A.cluster_key)).head
    log = FeederLog(store, "feeder", store.put(KEYS.owner, b""))
    return bool((await count_votes(log, KEYS, head, A, store.clock)).head.outcome.signatures)


async def test_no_other_version_follows_a_confirmed_going_back(store):
    decide(store, 1)
    answer = await go_back(call := call_on(store, store.clock), "feeder", EarlierVersion(0))
    assert answer.message.startswith("Version 1 was still waiting for signatures, and is withdrawn. The next")
    await sign(store)
    assert not await sent_by_an_owner(store) and await store.version() == 0
    assert [each.outcome for each in await rounds.list_rounds(call, "feeder")] == ["unsigned"]


async def test_a_copy_with_late_signatures_of_a_withdrawn_version_shows_no_rollback(tmp_path, store):
    stopped, running, _ = with_copies(tmp_path, 3)
    decide(store, 1)
    await go_back(call_on(store, store.clock), "feeder", EarlierVersion(0))
    await sign(store)
    await OutsideCopy(stopped, store, store.clock).catch_up()
    await (copy := OutsideCopy(running, store, store.clock)).catch_up()
    store.write(store.outcome(2, version=0))  # a refusal
    await copy.catch_up()
    await catch_up(stopped, store, store.clock, 0)
    assert marker_in(*await store.read(Get(layout.GAP))) == RecoveryMarker()
    assert not list(tmp_path.glob("*.kept-*"))


async def test_a_version_that_is_signed_just_before_the_order_is_stored_is_not_withdrawn(store):
    decide(store, 1)
    member = Member(store)

    async def sign_first(operations):
        if any(isinstance(each, Put) for each in operations):
            await sign(store)

    member.before = sign_first
    answer = await go_back(call_on(member, store.clock), "feeder", EarlierVersion(0))
    assert answer.message.startswith("The next") and await sent_by_an_owner(store)


async def test_a_version_whose_signatures_a_restore_may_have_lost_is_named_and_not_withdrawn(store):
    decide(store, 1)
    store.put(layout.GAP, encode(RecoveryMarker(first_round=2)))
    answer = await go_back(call_on(store, store.clock), "feeder", EarlierVersion(0))
    await sign(store)
    assert "goes out once it is signed" in answer.message and await sent_by_an_owner(store)


async def test_a_version_from_under_an_earlier_replica_list_is_not_withdrawn(store):
    decide(store, 1)
    later = replace(A.replicas, number=A.replicas.number + 1)
    assert await withdrawal(store, KEYS, A.cluster_key, later) == ([], [])
