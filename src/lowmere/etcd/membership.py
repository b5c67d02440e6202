"""The cluster's membership, read and changed through one etcd member."""

from msgspec import Struct, field

from lowmere.etcd.config import Peer
from lowmere.etcd.member_list import MemberList, newest
from lowmere.protocol.codec import decode, encode
from lowmere.store.client import (
    Client,
    Condition,
    Delete,
    Get,
    Item,
    Operation,
    Put,
    RevisionIs,
    StoreUnavailable,
    ValueIs,
    revision_of,
)

# The id of the only member that may be removed. etcd can't make a removal conditional, so this key does:
# it changes only once that member is gone, and ids are never reused, so a delayed removal does nothing.
LEAVING_KEY = "/lowmere/members/leaving"
LINEUP_KEY = "/lowmere/members/lineup"  # absent until the first change
NEWCOMER_KEY = "/lowmere/members/newcomer"  # the replica that was just added, until all the others know of it


class Member(Struct, frozen=True):
    id: int
    name: str
    is_learner: bool
    peer_url: str = ""
    is_former: bool = False  # at an address that its replica has left


class Membership(Struct, frozen=True):
    members: tuple[Member, ...]
    leaving: int
    leaving_revision: int
    lineup: MemberList | None = None  # that the members are named after
    newcomer: str = ""

    def named(self, name: str) -> Member | None:
        return next((member for member in self.members if member.name == name), None)

    def left_over(self) -> Member | None:
        """A member whose replica has been removed."""
        return next((each for each in self.members if self.lineup and not self.lineup.named(each.name)), None)

    def change_to(self, lineup: MemberList, newcomer: str) -> tuple[list[Condition], list[Operation]]:
        """It moves the leaving key's revision, so no change and no departure can rest on the same view."""
        return [RevisionIs(LEAVING_KEY, self.leaving_revision)], [
            Put(LEAVING_KEY, b"%d" % self.leaving),
            Put(LINEUP_KEY, encode(lineup)),
            *([Put(NEWCOMER_KEY, newcomer.encode())] if newcomer else []),
        ]


class _ClusterHeader(Struct, frozen=True):
    member_id: int


class RaftProgress(Struct, frozen=True):
    """One member's own view, which needs no quorum."""

    header: _ClusterHeader
    leader: int = 0
    commit: int = field(default=0, name="raftIndex")
    applied: int = field(default=0, name="raftAppliedIndex")
    size_bytes: int = field(default=0, name="dbSize")


class _Member(Struct):
    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    is_learner: bool = field(default=False, name="isLearner")


class _Members(Struct):
    members: list[_Member] = []


class Admin:
    def __init__(self, client: Client, lineup: MemberList) -> None:
        self.client, self._lineup = client, lineup

    async def progress(self, deadline_s: float | None = None) -> RaftProgress:
        return await self.client.call("maintenance/status", {}, RaftProgress, deadline_s)

    async def lineup(self) -> MemberList:
        """The stored one, unless ours is newer. It needs a quorum."""
        [stored] = await self.client.read(Get(LINEUP_KEY))
        return self._newest(stored)

    async def membership(self) -> Membership:
        # The key first: any removal that the list misses has changed its revision, or is the one it names.
        items, stored, newcomers = await self.client.read(*map(Get, (LEAVING_KEY, LINEUP_KEY, NEWCOMER_KEY)))
        lineup = self._newest(stored)
        members = await self._members("list", {"linearizable": True}, lineup)
        leaving = int(items[0].value) if items else 0
        newcomer = newcomers[0].value.decode() if newcomers else ""
        return Membership(members, leaving, revision_of(items), lineup, newcomer)

    async def settle_in(self, newcomer: str) -> None:
        await self.client.txn([ValueIs(NEWCOMER_KEY, newcomer.encode())], [Delete(NEWCOMER_KEY)])

    async def mark_leaving(self, member_id: int, seen: Membership) -> None:
        """Does nothing if another supervisor got there first."""
        unchanged = RevisionIs(LEAVING_KEY, seen.leaving_revision)
        await self.client.txn([unchanged], [Put(LEAVING_KEY, b"%d" % member_id)])

    async def remove_left_over(self) -> bool:
        """One step towards having no member of a removed replica. Says whether there was one."""
        membership = await self.membership()
        if (member := membership.left_over()) is None:
            return False
        if any(each.id == membership.leaving for each in membership.members):
            await self.remove(membership.leaving)
        else:
            await self.mark_leaving(member.id, membership)
        return True

    async def remove(self, member_id: int) -> None:
        await self._members("remove", {"ID": member_id})

    async def add(self, peer: Peer, as_learner: bool) -> tuple[Member, ...]:
        return await self._members("add", {"peerURLs": [peer.peer_url], "isLearner": as_learner})

    async def promote(self, member_id: int) -> None:
        await self._members("promote", {"ID": member_id})

    def _newest(self, stored: list[Item]) -> MemberList:
        return newest(self._lineup, *(decode(item.value, MemberList) for item in stored))

    async def _members(
        self, verb: str, request: object, lineup: MemberList | None = None
    ) -> tuple[Member, ...]:
        """Those at former addresses come first, so that a replica with two members removes that one."""
        lineup = lineup or self._lineup
        peers = {peer.peer_url: peer for peer in (*lineup.former, *lineup.peers)}
        peers |= {lineup.placeholder_url(peer.name): peer for peer in (*lineup.former, *lineup.peers)}
        members = []
        for each in (await self.client.call(f"cluster/member/{verb}", request, _Members)).members:
            if (peer := peers.get(each.peer_urls[0])) is None:
                raise StoreUnavailable(
                    f"the cluster has a member at {each.peer_urls[0]}, which is not in peers"
                )
            url = each.peer_urls[0]
            members.append(Member(each.id, peer.name, each.is_learner, url, peer in lineup.former))
        return tuple(sorted(members, key=lambda member: not member.is_former))
