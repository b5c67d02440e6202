"""A replica's decision whether to sign the outcome that it has read from the store (P7).

Signing each round once is not enough. An attacker who holds one of three replicas could have one honest
replica sign an outcome, rewrite the store, and have the other sign a second; the stolen key makes both a
majority. So a replica signs only if it knows that no earlier write of the feeder's `Digest` held this round
or a later one.

etcd counts the writes of each key, and no client can set that count back. With each write that it reads, a
replica stores an attestation of what the key has held so far. An attestation of the write before is proof
if it is the replica's own, or a majority's. Without one, it signs no round that has already begun. None of
this rests on the replica's disk, which may be old or empty.

For a newcomer, a majority of the list before it will do, if one of them is still listed. It also signs what
such a majority has signed, so an outcome keeps its majority while replicas are replaced. A cluster of one has
no such history to give a second replica, so the co-op vouches for it in the list.

Before it signs a new outcome, a replica also repeats the cap check's last inequality (P3).
"""

import contextlib
import hashlib
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec import DecodeError, Struct
from msgspec.structs import replace

from lowmere.core.grid.time import MAX_SKEW_S, Timetable
from lowmere.core.limits.recheck import why_it_fails
from lowmere.core.limits.state import load_state
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.messages import Signature, SignedOutcome, SignedReplicaList
from lowmere.core.protocol.outcome import Outcome, policy_sha256, signature_of, signers, verify_earlier
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.records import Evidence, Head
from lowmere.core.protocol.replica_list import Credentials, LoneHistory, ReplicaList, is_signed, verify_list
from lowmere.core.protocol.validation import ROUNDING_S

NOTHING_TO_SIGN = "the store names no outcome to sign"
_PURPOSE = b"lowmere attestation"


class Digest(Struct, frozen=True, array_like=True):
    """A key in the store, with the start and hash of the one outcome that may be signed now.

    Before a feeder's first round it names none.
    """

    start_s: float = -math.inf
    body_sha256: str = ""

    @classmethod
    def of(cls, head: Head | None) -> "Digest":
        """The digest that names this head's outcome."""
        if not head or head.withdrawn_from:
            return cls()
        return cls(decode(head.outcome.body, Outcome).start_s, hashlib.sha256(head.outcome.body).hexdigest())


class Position(Struct, frozen=True, array_like=True):
    """One write of a feeder's digest. The store never holds two values at one position."""

    feeder_id: str
    recovery_epoch: int  # A recovery or a restore may use revisions again.
    created: int  # the revision that made the key
    writes: int  # since then, from 1


class Attestation(Struct, frozen=True, array_like=True):
    """What the digest has named, up to and including a position. Times are on the feeder's clock."""

    position: Position
    latest_start_s: float = -math.inf  # of any round that it is known to have held
    unknown_until_s: float = -math.inf  # Before this, it may have held anything.
    signature: bytes = b""


class Vote(Struct, frozen=True, array_like=True):
    """What one replica stores about a feeder's digest."""

    key: bytes
    earlier: Attestation  # of the write before, for a replica that missed it
    latest: Attestation
    signature: bytes  # of the outcome; empty if it has not signed
    refusal: str  # why it never will; empty if it has, or if the round has yet to begin
    replica_list: SignedReplicaList


class LastSigned(Struct, frozen=True):
    """What a replica keeps on its own disk, for each feeder."""

    round: int
    start_s: float
    body_sha256: str
    version: int
    policy_sha256: str


class DigestRead(NamedTuple):
    """One read of the store, and the feeder's clock just before and after it."""

    position: Position
    digest: Digest
    head: Head | None
    votes: Sequence[Vote]
    before_s: float
    after_s: float
    revision: int  # of this write
    evidence: Evidence | None  # of the head's round


def vote_on(
    seen: DigestRead, own: Credentials, last: LastSigned | None, is_first: bool
) -> tuple[Vote, LastSigned | None]:
    """The vote to store, and what must be on the disk before it. Raises Malformed if either is unreadable.

    `is_first` says that this replica has served since the bootstrap, and never signed for this feeder.
    """
    if not seen.digest.start_s < math.inf:
        raise Malformed(f"`start_s` is {seen.digest.start_s}, but must be finite")
    earlier, signature, refusal = _earlier(seen, own, is_first), b"", NOTHING_TO_SIGN
    vouched = _vouched_for(seen, own)
    if seen.head and seen.digest.body_sha256 and seen.digest == Digest.of(seen.head):
        body = seen.head.outcome.body
        outcome, sha256 = decode(body, Outcome), seen.digest.body_sha256
        this = LastSigned(
            outcome.round, outcome.start_s, sha256, outcome.version, policy_sha256(outcome.policy)
        )
        if this == last or own.public_key in signers(signed_by(seen.votes, body), own.replicas):
            signature, refusal = signature_of(body, own.key).value, ""
        else:
            refusal = _conflict(this, last, seen) or ("" if vouched else _doubt(outcome, seen, earlier, own))
            if not refusal and outcome.start_s <= seen.before_s + skew_s(outcome.length_s):
                signature, last = signature_of(body, own.key).value, this
    start_s = max(earlier.latest_start_s, seen.digest.start_s)
    latest = Attestation(seen.position, start_s, earlier.unknown_until_s)
    if vouched:
        latest = Attestation(seen.position, max(start_s, vouched.lost_until_s))
    attestations = _attest(earlier, own), _attest(latest, own)
    return Vote(own.public_key, *attestations, signature, refusal, own.replica_list), last


def skew_s(round_s: float) -> float:
    """How far replicas' clocks may differ. Rounds of seconds are for trials, on far closer clocks."""
    return min(MAX_SKEW_S, round_s / 4)


def signed_by(
    votes: Sequence[Vote], body: bytes, replica_list: SignedReplicaList | None = None
) -> SignedOutcome:
    """The outcome with these votes' signatures, which may be of another."""
    signatures = tuple(Signature(vote.key, vote.signature) for vote in votes if vote.signature)
    return SignedOutcome(body, signatures, replica_list)


def _vouched_for(seen: DigestRead, own: Credentials) -> LoneHistory | None:
    """The co-op's word for this write of the digest, if it names an outcome and a lone replica made it."""
    lone = own.replicas.lone_history
    if not lone or not seen.digest.body_sha256 or seen.position.recovery_epoch != lone.recovery_epoch:
        return None
    return lone if seen.revision <= lone.revision else None


def _conflict(this: LastSigned, last: LastSigned | None, seen: DigestRead) -> str:
    """Why this outcome conflicts with the last that we signed; empty if it doesn't.

    A round that was signed by a clock that has since been set back does not count. Rounds are compared by
    their starts, which our clock bounds. Only farms can tell a false round number.
    """
    if last and this.start_s - 2 * ROUNDING_S <= last.start_s <= seen.after_s + 2 * MAX_SKEW_S:
        return f"it has signed another outcome for round {last.round}"
    if last and 0 < this.version == last.version and this.policy_sha256 != last.policy_sha256:
        return f"it has signed another policy for version {last.version}"
    return ""


def _doubt(outcome: Outcome, seen: DigestRead, earlier: Attestation, own: Credentials) -> str:
    """Why the outcome might be a second one for its round, or name a false version; empty if it can't."""
    if outcome.feeder_id != seen.position.feeder_id:
        return f"the outcome is for feeder {outcome.feeder_id}"
    # Half a round, so that a start can't be made to pass for the true one in many small steps.
    if outcome.start_s <= earlier.latest_start_s + max(2 * ROUNDING_S, outcome.length_s / 2):
        return "the store has already held this round, or a later one"
    if _was_signed_before_us(seen, own):
        return ""
    if outcome.start_s <= earlier.unknown_until_s + 2 * skew_s(outcome.length_s):
        return "it can't tell what the store held earlier in this round"
    if not outcome.published and not _was_published(outcome, seen.head.basis if seen.head else None, own):
        return f"nothing shows that this policy was signed as version {outcome.version}"
    return _unchecked(outcome, seen)


def _unchecked(outcome: Outcome, seen: DigestRead) -> str:
    """Why the stored evidence doesn't show that the outcome passed the cap check; empty if it does."""
    assert seen.head
    if not (evidence := seen.evidence):
        return f"the store holds no evidence of round {outcome.round}'s check"
    policy = outcome.policy if outcome.published else None
    if (evidence.start_s, evidence.policy, evidence.limit) != (outcome.start_s, policy, outcome.limit):
        return "the outcome is not the one that its evidence was checked for"
    try:
        state = load_state(seen.head.merge_state)
        return why_it_fails(outcome.limit, evidence.verdict, state, outcome.published)
    except (DecodeError, IndexError, OverflowError, ValueError) as error:
        return f"its evidence can't be read: {error}"


def _was_signed_before_us(seen: DigestRead, own: Credentials) -> bool:
    """Whether an earlier list's majority has signed the head. One of them is honest, and had no doubt."""
    assert seen.head
    signed = signed_by(seen.votes, seen.head.outcome.body)
    for replicas in _lists_before_ours(seen.votes, own):
        keys = signers(signed, replicas)
        if len(keys) >= replicas.majority and not keys.isdisjoint(own.replicas.signing_keys):
            return True
    return False


def _was_published(outcome: Outcome, basis: SignedOutcome | None, own: Credentials) -> bool:
    if outcome.version == 0:
        return outcome.policy == STARTING_POLICY
    if not basis:
        return False
    try:
        least = 1 if own.public_key in signers(basis, own.replicas) else own.replicas.least_signers
        was = verify_earlier(basis, own.cluster_key, own.replicas, least)
    except Malformed:
        return False
    # A signer has no timetable, so it can't check a round's number against its start. So require the same
    # spacing as the earlier outcome; farms check the rest.
    implied = Timetable(outcome.start_s - (outcome.round - 1) * outcome.length_s, outcome.length_s)
    start_s = own.replicas.timetable(implied, was.round).start_of(was.round)
    if abs(own.replicas.timetable(implied, outcome.round).epoch_s - implied.epoch_s) > ROUNDING_S:
        return False
    if not (was.length_s == outcome.length_s and abs(was.start_s - start_s) <= ROUNDING_S):
        return False
    return (was.feeder_id, was.version, was.policy) == (outcome.feeder_id, outcome.version, outcome.policy)


def _earlier(seen: DigestRead, own: Credentials, is_first: bool) -> Attestation:
    """What the digest can have named before this write."""
    position = replace(seen.position, writes=seen.position.writes - 1)
    lists = own.replicas, *_lists_before_ours(seen.votes, own)
    found = {
        vote.key: each
        for vote in seen.votes
        for each in (vote.earlier, vote.latest)
        if any(vote.key in replicas.signing_keys for replicas in lists)
        and each.position == position
        and math.inf > each.latest_start_s + each.unknown_until_s  # and neither is NaN
        and is_signed(vote.key, each.signature, _signed_bytes(each))
    }
    # A time in the future is cut to the present, or one wrong clock would stop all signing until then.
    unknown = Attestation(position, unknown_until_s=seen.after_s)
    for key, each in found.items():
        if each.latest_start_s > seen.after_s + 2 * MAX_SKEW_S:
            found[key] = unknown
        else:
            found[key] = replace(each, unknown_until_s=min(each.unknown_until_s, seen.after_s))
    proofs = [found[own.public_key]] if own.public_key in found else []
    listed = own.replicas.signing_keys
    for replicas in lists:
        keys = [key for key in replicas.signing_keys if key in found]
        keys = sorted(keys, key=lambda key: (found[key].unknown_until_s, key not in listed))
        best = [found[key] for key in keys[: replicas.majority]]
        if len(best) == replicas.majority and any(key in listed for key in keys[: len(best)]):
            # One of them is honest, and the highest times cover its own.
            start_s = max(each.latest_start_s for each in best)
            proofs.append(Attestation(position, start_s, best[-1].unknown_until_s))
    if is_first and position.writes == 0:
        proofs.append(Attestation(position))
    return min(proofs, key=lambda each: each.unknown_until_s, default=unknown)


def _lists_before_ours(votes: Sequence[Vote], own: Credentials) -> Iterator[ReplicaList]:
    """The votes' lists from before we were added, but no lone replica's: its key alone must prove nothing."""
    for signed in dict.fromkeys(vote.replica_list for vote in votes):
        with contextlib.suppress(Malformed):
            then = verify_list(signed, own.cluster_key)
            is_before_ours = then.number < own.replicas.number and own.public_key not in then.signing_keys
            if is_before_ours and then.majority > 1:
                yield then


def _attest(attestation: Attestation, own: Credentials) -> Attestation:
    return replace(attestation, signature=own.key.sign(_signed_bytes(attestation)))


def _signed_bytes(attestation: Attestation) -> bytes:
    return _PURPOSE + encode(replace(attestation, signature=b""))
