"""When a replica may be added, replaced or removed. Each rule returns its objection, or None."""

from collections.abc import Mapping

from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.member_list import MemberList
from lowmere.store.etcd.membership import Membership
from lowmere.store.etcd.status import Status

MOST_REPLICAS = 5


def against_adding(
    peer: Peer, member_list: MemberList, membership: Membership, found: Mapping[str, Status]
) -> str | None:
    """The objection to adding a replica, or None. `found` has the supervisors that answered.

    The newcomer becomes the one replica outside the voters, so no other may be outside, or leaving.
    """
    if member_list.named(peer.name):
        return f"{peer.name} is a replica already; to move it, use `lowmere replicas replace`"
    if len(member_list.peers) >= MOST_REPLICAS:
        return f"a cluster has at most {MOST_REPLICAS} replicas"
    settled = _settled(membership)
    for name in (each.name for each in member_list.peers):
        if name not in settled or name not in found or found[name].state != "voting":
            return f"{name} is not voting, and a replica is added only while all the others are"
    if len(membership.members) != len(member_list.peers):
        return "a replaced replica still has a member in the store; restart its replacement"
    if peer.name not in found:
        return f"{peer.name} does not answer at {peer.supervisor_url}; start it there, and try again"
    if found[peer.name].is_new:
        return f"{peer.name} is marked as the founder of a new cluster; start it from the folder made for it"
    return _taken(peer, member_list, membership)


def against_replacing(
    peer: Peer, member_list: MemberList, membership: Membership, found: Mapping[str, Status]
) -> str | None:
    """The objection to moving a replica to a new machine, or None."""
    if not member_list.named(peer.name):
        return f"there is no replica called {peer.name}"
    if peer.name in found:
        return f"{peer.name} is still running; stop it for good first, or add --stolen if you can't"
    return _taken(peer, member_list, membership)


def against_removing(
    peer: Peer, member_list: MemberList, membership: Membership, found: Mapping[str, Status]
) -> str | None:
    """The objection to removing a replica, or None.

    It is shut out before its member goes, so the others must be a majority while it still counts.
    """
    if not member_list.named(peer.name):
        return f"there is no replica called {peer.name}"
    others = [each.name for each in member_list.peers if each.name != peer.name]
    if len(others) < (majority := len(member_list.peers) // 2 + 1):
        return f"without {peer.name} there would be no majority; use `lowmere replicas replace`"
    if left_over := membership.left_over():
        return f"the removal of {left_over.name} has not finished; try again"
    if unsettled := [name for name in others if name not in _settled(membership)]:
        return f"{unsettled[0]} is rejoining or being replaced, and must finish first"
    voting = [name for name in others if name in found and found[name].state == "voting"]
    if len(voting) < majority:
        return f"only {len(voting)} of the others vote, and removing {peer.name} needs a majority, {majority}"
    return None


def unsettled(member_list: MemberList, membership: Membership) -> set[str]:
    """The replicas for which etcd's voters differ from the list: one that is leaving, joining or removed."""
    names = {each.name for each in member_list.peers}
    return (names ^ _settled(membership)) | {
        each.name for each in membership.members if each.name not in names
    }


def _settled(membership: Membership) -> set[str]:
    return {
        member.name
        for member in membership.members
        if not member.is_learner and not member.is_former and member.id != membership.leaving
    }


def _taken(peer: Peer, member_list: MemberList, membership: Membership) -> str | None:
    users = [each.name for each in member_list.peers if _urls(each) & _urls(peer)]
    users += [member.name for member in membership.members if member.peer_url == peer.peer_url]
    return next((f"that address is taken by {name}" for name in users if name != peer.name), None)


def _urls(peer: Peer) -> set[str]:
    return {peer.peer_url, peer.client_url, peer.supervisor_url}
