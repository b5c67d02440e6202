"""Which replicas are signing outcomes, judged by the votes that they have stored."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.replica_list import ReplicaList
from lowmere.core.protocol.signer import Digest, Position, Vote
from lowmere.replica.monitoring.health import FeederHealth
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item
from lowmere.store.copy_notes import COPY_S
from lowmere.store.tables import Table, reads_for, refresh
from lowmere.store.votes import LOOK_S, VOTE_S

MANY_VOTES = 5


class MissingVote(NamedTuple):
    """A replica that has not voted on a feeder's last outcome."""

    feeder_id: str
    replica: str


class Votes(NamedTuple):
    """The votes that were not yet stored at one look."""

    missing: set[MissingVote]
    on_their_way: set[MissingVote]  # Their replica is working through other feeders, or waits for the copies.
    starts_s: dict[str, float]  # by feeder, of the round that was looked at
    busy: Collection[str] = ()  # The replicas that have just voted on many feeders, whose rounds end in turn.

    def is_signing(self, replica: str) -> bool | None:
        """Whether it has voted on each feeder's last outcome; None while it is still at that.

        One that is `busy` may always be at that, and is plainly signing.
        """
        if any(each.replica == replica for each in self.missing):
            return False
        is_at_it = replica not in self.busy and any(each.replica == replica for each in self.on_their_way)
        return None if is_at_it else True

    def judged(self, feeder: FeederHealth, listed: ReplicaList) -> FeederHealth:
        """The feeder, as read after this look, with what keeps its last outcome from the farms."""
        if (last := feeder.last) and last.is_signed:
            return feeder
        votes = {MissingVote(feeder.feeder_id, each.name) for each in listed.replicas}
        too_few = len(votes - self.missing) < listed.majority
        if not last:
            return replace(feeder, lacks_signers=too_few)
        if last.awaits_copies:
            return replace(feeder, is_held_by_copy=feeder.overdue or last.age_s > COPY_S)
        is_newer = last.start_s > self.starts_s.get(feeder.feeder_id, math.inf)
        return replace(feeder, lacks_signers=too_few or not (is_newer or votes & self.on_their_way))


class VoteWatch:
    """Finds the replicas that have neither signed nor refused a feeder's last outcome."""

    def __init__(self) -> None:
        self._missing: set[MissingVote] = set()
        self._digests = Table(layout.DIGESTS, lambda item: item)
        self._stored = Table(layout.VOTES, _settled_by, _name_of_vote)
        self._coming = Table(layout.COMING_VOTES, _settled_by, _name_of_vote)

    @property
    def likely_reads(self) -> list[Get]:
        """What `read` reads if no vote is awaited."""
        return reads_for(self._digests, self._stored, self._coming)

    async def read(
        self, client: Client, listed: ReplicaList, up: Collection[str], feeder_ids: Collection[str]
    ) -> Votes:
        """The votes that are not in. It waits up to VOTE_S for any that a replica in `up` newly lacks.

        Feeders' rounds end together, so a replica that votes on any meanwhile is taken to be at work.
        So is one that has voted on many since the last look, and it is not waited for.
        """
        seen = max(self._stored.revisions.values(), default=math.inf)
        await refresh(client, self._digests, self._stored, self._coming)
        cast = Counter(name.rpartition("/")[2] for name, at in self._stored.revisions.items() if at > seen)
        busy = {each.name for each in listed.replicas if cast[each.signing_key.hex()] >= MANY_VOTES}
        digests = {each: digest for each, digest in self._digests.rows.items() if each in feeder_ids}
        until_s, at_first = time.monotonic() + VOTE_S, None
        while True:
            uncast = _missing(digests, self._stored.rows | self._coming.rows, listed)
            unstored = _missing(digests, self._stored.rows, listed) if self._coming.rows else uncast
            at_first = uncast if at_first is None else at_first
            # Only a lone replica's vote can wait for the outside copies for long.
            awaited = uncast if listed.majority > 1 else unstored
            if {each for each in awaited if each.replica in up and each.replica not in busy} <= self._missing:
                break
            if time.monotonic() >= until_s:
                break
            await asyncio.sleep(LOOK_S)
            await refresh(client, self._stored, self._coming)
        at_work = {each.replica for each in (at_first | unstored) - uncast if each.replica in up} | busy
        missing = {each for each in uncast if each in self._missing or each.replica not in at_work}
        self._missing = {each for each in missing if each.replica in up}
        return Votes(missing, awaited - missing, _starts_s(digests), busy)


def _starts_s(digests: dict[str, Item]) -> dict[str, float]:
    starts_s = {}
    for feeder_id, each in digests.items():
        with contextlib.suppress(Malformed):
            starts_s[feeder_id] = decode(each.value, Digest).start_s
    return starts_s


def _missing(
    digests: dict[str, Item], votes: dict[str, Position | None], listed: ReplicaList
) -> set[MissingVote]:
    """Those that neither sign nor refuse this write of a digest, or one that has been made since."""
    voters = [(replica.name, replica.signing_key.hex()) for replica in listed.replicas]
    return {
        MissingVote(feeder_id, name)
        for feeder_id, digest in digests.items()
        for name, key in voters
        for at in [votes.get(f"{digest.key.removeprefix(layout.DIGESTS)}/{key}")]
        if not (at and at.created == digest.created and at.writes >= digest.writes)
    }


def _name_of_vote(key: str) -> str:
    """FEEDER/KEY, whether the vote is stored or coming."""
    return key.removeprefix(layout.COMING_VOTES).removeprefix(layout.VOTES)


def _settled_by(item: Item) -> Position | None:
    """The write of the digest that this vote signs or refuses, if any."""
    with contextlib.suppress(Malformed):
        vote = decode(item.value, Vote)
        return vote.latest.position if vote.signature or vote.refusal else None
    return None
