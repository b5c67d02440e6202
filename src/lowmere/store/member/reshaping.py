"""When a replica may be added or replaced. Each rule returns its objection, for the operator, or None."""

from collections.abc import Mapping

from lowmere.store.member.config import Peer
from lowmere.store.member.lineup import Lineup
from lowmere.store.member.membership import Membership
from lowmere.store.member.status import Status

MOST_REPLICAS = 5


def against_adding(
    peer: Peer, lineup: Lineup, membership: Membership, found: Mapping[str, Status]
) -> str | None:
    """The newcomer becomes the one replica outside the voters, so no other may be outside, or leaving."""
    if lineup.named(peer.name):
        return f"{peer.name} is a replica already; to move it, use `lowmere replicas replace`"
    if len(lineup.peers) >= MOST_REPLICAS:
        return f"a cluster has at most {MOST_REPLICAS} replicas"
    settled = {
        member.name
        for member in membership.members
        if not member.is_learner and not member.is_former and member.id != membership.leaving
    }
    for name in (each.name for each in lineup.peers):
        if name not in settled or name not in found or found[name].state != "voting":
            return f"{name} is not voting, and a replica is added only while all the others are"
    if len(membership.members) != len(lineup.peers):
        return "a replaced replica still has a member in the store; restart its replacement"
    if peer.name not in found:
        return f"{peer.name} does not answer at {peer.supervisor_url}; start it there, and try again"
    if found[peer.name].is_new:
        return f"{peer.name} is marked as the founder of a new cluster; start it from the folder made for it"
    return _taken(peer, lineup, membership)


def against_replacing(
    peer: Peer, lineup: Lineup, membership: Membership, found: Mapping[str, Status]
) -> str | None:
    if not lineup.named(peer.name):
        return f"there is no replica called {peer.name}"
    if peer.name in found:
        return f"{peer.name} is still running; stop it for good first"
    return _taken(peer, lineup, membership)


def _taken(peer: Peer, lineup: Lineup, membership: Membership) -> str | None:
    users = [each.name for each in lineup.peers if _urls(each) & _urls(peer)]
    users += [member.name for member in membership.members if member.peer_url == peer.peer_url]
    return next((f"that address is taken by {name}" for name in users if name != peer.name), None)


def _urls(peer: Peer) -> set[str]:
    return {peer.peer_url, peer.client_url, peer.supervisor_url}
