"""Keeps an outcome from being published before the outside copies hold a majority's signatures of it.

A signer first stores its vote as *coming*, where only the copies take it for stored. That write also reads
the others' votes, so the store puts the signers in order. Those before the one that completes a majority can
store their votes at once, since they are too few to publish. The rest wait for the copies.
"""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.outcome import Outcome, signers
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.replica_list import Credentials, verify_list
from lowmere.core.protocol.signer import Vote, signed_by
from lowmere.store.client import Client, Item, Put, StoreUnavailable, unchanged, under
from lowmere.store.layout import COMING_VOTES, FeederKeys
from lowmere.store.votes import has_a_majority, votes_in


class Announced(NamedTuple):
    """A coming vote that has a majority behind it."""

    revision: int  # A copy that holds this one holds them all.
    signers: set[bytes]  # the keys of the first majority
    round_s: float  # It is not held for longer.


def is_published(items: Sequence[Item], head: Head, own: Credentials) -> bool:
    """Whether these votes have a majority's signatures of the head. Of one replica's, the last counts."""
    return has_a_majority(_in_order(items), head, partial(verify_list, cluster_key=own.cluster_key))


async def announce(
    client: Client,
    keys: FeederKeys,
    own: Credentials,
    head: Head,
    vote: Vote,
    read: Sequence[Item],
    deadline_s: float,
) -> Announced | None:
    """Store a vote as coming. Returns None if it has no majority behind it.

    `read` has the stored and the coming votes. One with a majority is stored once, so a slow copy catches up.
    """
    put = Put(COMING_VOTES + keys.vote(vote.key), encode(vote))
    ours = [each for each in read if each.key == put.key]
    revision = ours[0].revision if any(each.signature == vote.signature for each in votes_in(ours)) else 0
    items = [each for each in read if each.revision <= revision]
    if not is_published(items, head, own):
        gets = under(keys.votes), under(COMING_VOTES + keys.votes)
        result = await client.txn([unchanged(put.key, ours)], [put, *gets], (), deadline_s)
        if not result.succeeded:
            raise StoreUnavailable("an earlier try came first")
        revision, items = result.revision, result.items[1] + result.items[2]
        if not is_published(items, head, own):
            return None
    votes, body = _in_order(items), head.outcome.body
    valid = signers(signed_by(votes, body), own.replicas)
    first = list(dict.fromkeys(each.key for each in votes if each.key in valid))[: own.replicas.majority]
    return Announced(revision, set(first), decode(body, Outcome).length_s)


def _in_order(items: Sequence[Item]) -> list[Vote]:
    return votes_in(sorted(items, key=lambda item: item.revision))
