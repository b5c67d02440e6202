"""The cluster's membership, read and changed through one etcd member."""

from msgspec import Struct, field

from lowmere.store.client import Client, Get, Put, RevisionIs, StoreUnavailable
from lowmere.store.config import Peer

# The id of the only member that may be removed. etcd can't make a removal conditional, so this key does:
# it changes only once that member is gone, and ids are never reused, so a delayed removal does nothing.
LEAVING_KEY = "/lowmere/members/leaving"


class Member(Struct, frozen=True):
    id: int
    name: str
    is_learner: bool


class Membership(Struct, frozen=True):
    members: tuple[Member, ...]
    leaving: int
    leaving_revision: int

    def named(self, name: str) -> Member | None:
        return next((member for member in self.members if member.name == name), None)


class _Header(Struct, frozen=True):
    member_id: int


class Progress(Struct, frozen=True):
    """One member's own view, which needs no quorum."""

    header: _Header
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
    def __init__(self, client: Client, peers: tuple[Peer, ...]) -> None:
        self.client = client
        self._names = {peer.peer_url: peer.name for peer in peers}

    async def progress(self, deadline_s: float | None = None) -> Progress:
        return await self.client.call("maintenance/status", {}, Progress, deadline_s)

    async def confirm_quorum(self) -> None:
        await self.client.read(Get(LEAVING_KEY))

    async def membership(self) -> Membership:
        # The key first: any removal that the list misses has changed its revision, or is the one it names.
        [items] = await self.client.read(Get(LEAVING_KEY))
        members = await self._members("list", {"linearizable": True})
        return Membership(members, *((int(items[0].value), items[0].revision) if items else (0, 0)))

    async def mark_leaving(self, member_id: int, seen: Membership) -> None:
        """Does nothing if another supervisor got there first."""
        unchanged = RevisionIs(LEAVING_KEY, seen.leaving_revision)
        await self.client.txn([unchanged], [Put(LEAVING_KEY, b"%d" % member_id)])

    async def remove(self, member_id: int) -> None:
        await self._members("remove", {"ID": member_id})

    async def add(self, peer: Peer, as_learner: bool) -> tuple[Member, ...]:
        return await self._members("add", {"peerURLs": [peer.peer_url], "isLearner": as_learner})

    async def promote(self, member_id: int) -> None:
        await self._members("promote", {"ID": member_id})

    async def _members(self, verb: str, request: object) -> tuple[Member, ...]:
        reply = await self.client.call(f"cluster/member/{verb}", request, _Members)
        if strangers := {member.peer_urls[0] for member in reply.members} - self._names.keys():
            raise StoreUnavailable(f"the cluster has a member at {min(strangers)}, which is not in peers")
        return tuple(Member(m.id, self._names[m.peer_urls[0]], m.is_learner) for m in reply.members)
