"""Replicas' votes on a feeder's head, and how its owner collects a majority's signatures from them."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.messages import SignedOutcome, SignedReplicaList
from lowmere.core.protocol.outcome import Outcome, signers, verify, verify_earlier
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.replica_list import Credentials, LoneHistory, ReplicaList, verify_list
from lowmere.core.protocol.settings import Settings
from lowmere.core.protocol.signer import Digest, Vote, signed_by, skew_s
from lowmere.runtime.clock import Clock
from lowmere.store.client import Client, Condition, Get, Item, NoneNewer, Put, RevisionIs, under, value_of
from lowmere.store.feeder_log import FeederLog, Fenced, last_outcome
from lowmere.store.layout import COMING_VOTES, DIGESTS, GAP, HEADS, SETTINGS, FeederKeys
from lowmere.store.recovery_marker import marker_in

FIRST_WAIT_S, LONGEST_WAIT_S = 0.05, 1.0  # between the owner's reads, unless its watch reports a vote sooner
VOTE_S = 2.0  # that a reader waits for a vote that is missing. One takes milliseconds.
LOOK_S = 0.05  # between its reads


def votes_in(items: Sequence[Item]) -> list[Vote]:
    """The votes that can be decoded. Any replica can write any of them, so only their signatures count."""
    votes = []
    for item in items:
        with contextlib.suppress(Malformed):
            votes.append(decode(item.value, Vote))
    return votes


class Count(NamedTuple):
    """What the replicas' votes on the stored head came to."""

    head: Head | None  # with a majority's signatures, or with none
    refusals: list[str]
    unknown_until_s: float  # No majority will sign a round that had begun by then.

    def unsignable_through(self, settings: Settings, now_s: float) -> int:
        """The last round whose outcome no majority would sign if it were stored next; 0 if there is none."""
        if not self.unknown_until_s > -math.inf:
            return 0
        return settings.round_at(min(self.unknown_until_s, now_s) + 2 * skew_s(settings.round_s))


async def count_votes(
    log: FeederLog,
    keys: FeederKeys,
    head: Head | None,
    own: Credentials,
    clock: Clock,
    *,
    is_new: bool = False,
) -> Count:
    """The replicas' signatures of the head, once a majority has signed; or their refusals, once none can.

    Either takes a majority's votes, so each write of the digest is attested before the next. A head that
    `is_new` has only just been stored.
    """
    replicas, wanted = own.replicas, own.replicas.majority
    wait_s = LONGEST_WAIT_S if is_new and log.votes.is_watched else 0.0
    outcome = decode(head.outcome.body, Outcome) if head and not head.withdrawn_from else None
    read = log.read_lagging if is_new else log.read
    while True:
        await log.votes.wait_for(wanted, wait_s)
        log.votes.clear()
        wait_s = min(max(1.5 * wait_s, FIRST_WAIT_S), LONGEST_WAIT_S)
        digests, items, marks = await read(Get(keys.digest), under(keys.votes), Get(keys.given_up))
        read = log.read
        if not digests:
            raise Fenced  # The next owner stores it again.
        votes, written = votes_in(items), (digests[0].created, digests[0].writes)
        voters = {
            vote.key: vote
            for vote in votes
            if vote.key in replicas.signing_keys
            and (vote.latest.position.created, vote.latest.position.writes) == written
            and (vote.signature or vote.replica_list == own.replica_list)  # It votes again under a new one.
        }
        wanted = max(replicas.majority - len(voters), 1)
        if len(voters) < replicas.majority:
            continue
        unknown_s = sorted(each.latest.unknown_until_s for each in voters.values())[replicas.majority - 1]
        if not head or not outcome:
            return Count(head, [], unknown_s)
        refusals = [
            f"{each.name}: {vote.refusal[:200]}"
            for each in replicas.replicas
            if (vote := voters.get(each.signing_key)) and vote.refusal
        ]
        unsent = Count(head, refusals or ["the round has not begun"], unknown_s)
        if _is_given_up(marks, head):  # An operator's `go-back` can do that at any time: see `withdrawal`.
            return unsent._replace(refusals=refusals or ["it was withdrawn"])
        signed = _with_valid_signatures(votes, head, own.replica_list, own)
        if len(signed.signatures) >= replicas.majority:
            return Count(head.signed(signed), [], unknown_s)
        basis, age_s = _under_an_earlier_list(votes, head, own), clock.now_s() - outcome.start_s
        # Only a thief or wrong clocks store a round in the future. But the wrong clock may be ours alone.
        against = len(refusals)
        if age_s <= -2 * MAX_SKEW_S:
            against = sum(not vote.signature for vote in voters.values())
        # A version is awaited however long it takes (P1). What risks none makes way for the next round.
        is_at_risk = outcome.published and not (basis and refusals)
        if len(replicas.replicas) - against >= replicas.majority and (is_at_risk or age_s < outcome.length_s):
            continue
        if basis:
            return unsent._replace(head=replace(head, basis=basis))
        seen = {item.key: item.revision for item in items}
        unchanged = [RevisionIs(key, seen.get(key, 0)) for key in map(keys.vote, replicas.signing_keys)]
        if not outcome.published or await log.give_up(head, unchanged):
            return unsent


def _is_given_up(marks: Sequence[Item], head: Head) -> bool:
    return any(each.value == encode(Digest.of(head)) for each in marks)


class StoredHead(NamedTuple):
    """A feeder's head, and what has become of it so far."""

    head: Head
    outcome: Outcome
    is_signed: bool  # by a majority, so farms can have it
    is_given_up: bool  # It is a version that no majority would sign, and is never sent.
    awaits_copies: bool = False  # The vote that completes its majority waits for the outside copies.

    @property
    def is_waiting(self) -> bool:
        """Whether it is a version that farms can't have yet, and that a majority may still sign."""
        return self.outcome.published and not (self.is_signed or self.is_given_up)

    @property
    def active_version(self) -> int:
        """The newest version that farms can have."""
        if self.is_signed or not self.outcome.published:
            return self.outcome.version
        return decode(self.head.basis.body, Outcome).version if self.head.basis else 0


async def read_head(
    client: Client, keys: FeederKeys, cluster_key: bytes, until_s: float = -math.inf
) -> StoredHead | None:
    """A feeder's head. It may have been stored just now, so signatures are awaited until `until_s`.

    That is on the monotonic clock.
    """
    verified = partial(verify_list, cluster_key=cluster_key)
    while True:
        heads, votes, marks, coming = await client.read(
            Get(keys.head), under(keys.votes), Get(keys.given_up), under(COMING_VOTES + keys.votes)
        )
        if not (head := value_of(heads, Head, None)):
            return None
        is_given_up = _is_given_up(marks, head)
        is_signed = bool(head.withdrawn_from) or has_a_majority(votes_in(votes), head, verified)
        if is_signed or is_given_up or time.monotonic() >= until_s:
            outcome = decode(head.outcome.body, Outcome)
            awaits_copies = not is_signed and has_a_majority(votes_in(votes + coming), head, verified)
            return StoredHead(head, outcome, is_signed and not is_given_up, is_given_up, awaits_copies)
        await asyncio.sleep(LOOK_S)


async def withdrawal(
    client: Client, keys: FeederKeys, cluster_key: bytes, listed: ReplicaList
) -> tuple[list[Put], list[Condition]]:
    """The writes that keep a version which waits for its signatures from being sent, and their conditions.

    There are none if farms may have it already (P1). They may once a majority's votes are stored, and they
    may have been sent it under an earlier replica list, or before the store lost some votes.
    """
    span = under(keys.votes)
    result = await client.txn((), [Get(keys.head), span, Get(keys.given_up), Get(GAP)])
    heads, items, marks, gaps = result.items
    if not (head := value_of(heads, Head, None)) or head.withdrawn_from or _is_given_up(marks, head):
        return [], []
    votes, outcome = votes_in(items), decode(head.outcome.body, Outcome)
    read = partial(verify_list, cluster_key=cluster_key)
    if not outcome.published or outcome.version < marker_in(gaps).end or has_a_majority(votes, head, read):
        return [], []
    if not head.outcome.replica_list or read(head.outcome.replica_list).number != listed.number:
        return [], []
    puts = [Put(keys.given_up, encode(Digest.of(head))), Put(keys.unsigned(outcome.version), b"")]
    return puts, [NoneNewer(each.key, each.end, result.revision) for each in (Get(keys.head), span)]


async def read_lone_history(client: Client, recovery_epoch: int) -> tuple[LoneHistory, list[RevisionIs]]:
    """What the co-op must vouch for to grow a cluster of one, and the conditions under which that is all."""
    digests, heads, settings, gaps = await client.read(under(DIGESTS), under(HEADS), Get(SETTINGS), Get(GAP))
    lost_until_s = decode(settings[0].value, Settings).start_of(marker_in(gaps).end - 1)
    revision = max((each.revision for each in digests), default=0)
    versions = tuple(last_outcome(each.value).version_digest for each in heads)
    history = LoneHistory(recovery_epoch, revision, lost_until_s, versions)
    return history, [RevisionIs(each.key, each.revision) for each in digests]


async def loses_its_version(
    client: Client, keys: FeederKeys, cluster_key: bytes, last: ReplicaList, listed: ReplicaList
) -> bool:
    """Whether going from the `last` list to this one could revoke the last signer of the active version.

    Until the first round after a restore or recovery, farms may hold a later one, whose signers are unknown.
    """
    heads, items, gaps = await client.read(Get(keys.head), under(keys.votes), Get(GAP))
    head = value_of(heads, Head, None)
    if (decode(head.outcome.body, Outcome).round if head else 0) < marker_in(gaps).end:
        return not set(last.signing_keys) <= set(listed.signing_keys)
    if not head:
        return False
    votes = votes_in(items)
    latest = [signed_by(votes, head.outcome.body, each) for each in _lists_of(votes, head)]

    def version_under(replicas: ReplicaList) -> int:
        for signed in filter(None, [*latest, head.basis]):
            with contextlib.suppress(Malformed):
                return verify_earlier(signed, cluster_key, replicas).version
        return 0

    return version_under(listed) < version_under(last)


def _lists_of(votes: Sequence[Vote], head: Head) -> set[SignedReplicaList]:
    """The votes' lists, and that of the owner that stored the head: every signer may have had the next."""
    return set(filter(None, [head.outcome.replica_list, *(vote.replica_list for vote in votes)]))


def has_a_majority(
    votes: Sequence[Vote], head: Head, read: Callable[[SignedReplicaList], ReplicaList]
) -> bool:
    """Whether most replicas signed the head's outcome, by its own replica list or that of any vote."""
    for replica_list in _lists_of(votes, head):
        with contextlib.suppress(Malformed):
            verify(signed_by(votes, head.outcome.body), read(replica_list))
            return True
    return False


def _under_an_earlier_list(votes: Sequence[Vote], head: Head, own: Credentials) -> SignedOutcome | None:
    """The outcome as farms may have been sent it before the list changed."""
    for replica_list in _lists_of(votes, head):
        with contextlib.suppress(Malformed):
            signed = _with_valid_signatures(votes, head, replica_list, own)
            verify_earlier(signed, own.cluster_key, own.replicas)
            return signed
    return None


def _with_valid_signatures(
    votes: Sequence[Vote], head: Head, replica_list: SignedReplicaList, own: Credentials
) -> SignedOutcome:
    body = head.outcome.body
    valid = signers(signed_by(votes, body), verify_list(replica_list, own.cluster_key))
    return signed_by(
        list({each.key: each for each in votes if each.key in valid}.values()), body, replica_list
    )
