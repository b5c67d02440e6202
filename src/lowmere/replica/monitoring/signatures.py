"""Which replicas are signing outcomes, judged by the votes that they have stored."""

import asyncio
import contextlib
import time
from collections.abc import Collection
from typing import NamedTuple

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.replica_list import ReplicaList
from lowmere.core.protocol.signer import Vote
from lowmere.store import layout
from lowmere.store.client import Client, Item, under
from lowmere.store.votes import LOOK_S, VOTE_S


class MissingVote(NamedTuple):
    """A replica that has not voted on a feeder's last outcome."""

    feeder_id: str
    replica: str


class VoteWatch:
    """Finds the replicas that have neither signed nor refused a feeder's last outcome."""

    def __init__(self) -> None:
        self._missing: set[MissingVote] = set()

    async def missing(self, client: Client, listed: ReplicaList, up: Collection[str]) -> set[MissingVote]:
        """The votes that are missing. It waits up to VOTE_S for any that a replica in `up` newly lacks."""
        gets = under(layout.VOTES), under(layout.COMING_VOTES)
        digests, votes, coming = await client.read(under(layout.DIGESTS), *gets)
        until_s = time.monotonic() + VOTE_S
        while True:
            # Only a lone replica's vote can wait for the outside copies for long.
            missing = _missing(digests, votes + coming if listed.majority > 1 else votes, listed)
            of_those_up = {each for each in missing if each.replica in up}
            if of_those_up <= self._missing or time.monotonic() >= until_s:
                self._missing = of_those_up
                return missing
            await asyncio.sleep(LOOK_S)
            votes, coming = await client.read(*gets)


def _missing(digests: list[Item], votes: list[Item], listed: ReplicaList) -> set[MissingVote]:
    stored = {item.key.removeprefix(layout.COMING_VOTES): item.value for item in votes}
    return {
        MissingVote(feeder_id, replica.name)
        for digest in digests
        for feeder_id in [layout.feeder_of(digest.key)]
        for replica in listed.replicas
        if not _settles(stored.get(layout.FeederKeys(feeder_id).vote(replica.signing_key)), digest)
    }


def _settles(stored: bytes | None, digest: Item) -> bool:
    """Whether the vote signs or refuses this write of the digest, or one that has been made since."""
    with contextlib.suppress(Malformed):
        if stored:
            vote = decode(stored, Vote)
            at = vote.latest.position
            is_current = at.created == digest.created and at.writes >= digest.writes
            return is_current and bool(vote.signature or vote.refusal)
    return False
