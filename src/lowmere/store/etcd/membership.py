"""The cluster's membership, read and changed through one etcd member."""

import hashlib
import re
from typing import BinaryIO

from msgspec import Struct, field

from lowmere.core.protocol.codec import decode, encode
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
from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.member_list import MemberList, newest

# The id of the only member that may be removed. etcd can't make a removal conditional, so this key does:
# it changes only once that member is gone, and ids are never reused, so a delayed removal does nothing.
# The one exception first restarts every voter, so that no removal is on its way.
LEAVING_KEY = "/lowmere/members/leaving"
MEMBER_LIST_KEY = "/lowmere/members/list"  # absent until the first change
NEWCOMER_KEY = "/lowmere/members/newcomer"  # the replica that was just added, until all the others know of it
SLOWEST_BYTES_PER_S = 10**7  # at which a member goes through its database
PAGE_KEYS = 50_000


class Member(Struct, frozen=True):
    """One etcd member, with the name of the replica that it belongs to."""

    id: int
    name: str
    is_learner: bool
    peer_url: str = ""
    is_former: bool = False  # at an address that its replica has left


class Membership(Struct, frozen=True):
    """etcd's members, and which of them may be removed, as a quorum confirmed them."""

    members: tuple[Member, ...]
    leaving: int
    leaving_revision: int
    member_list: MemberList | None = None  # that the members are named after
    newcomer: str = ""

    def named(self, name: str) -> Member | None:
        """The member of the replica with this name, if it has one."""
        return next((member for member in self.members if member.name == name), None)

    def left_over(self) -> Member | None:
        """A member whose replica has been removed."""
        return next(
            (each for each in self.members if self.member_list and not self.member_list.named(each.name)),
            None,
        )

    def change_to(self, member_list: MemberList, newcomer: str) -> tuple[list[Condition], list[Operation]]:
        """The conditions and writes of a transaction that stores a new member list.

        It moves the leaving key's revision, so no change and no departure can rest on the same view.
        """
        return [RevisionIs(LEAVING_KEY, self.leaving_revision)], [
            Put(LEAVING_KEY, b"%d" % self.leaving),
            Put(MEMBER_LIST_KEY, encode(member_list)),
            *([Put(NEWCOMER_KEY, newcomer.encode())] if newcomer else []),
        ]


class _ClusterHeader(Struct, frozen=True):
    member_id: int
    revision: int = 0


class RaftProgress(Struct, frozen=True):
    """One member's own view, which needs no quorum."""

    header: _ClusterHeader
    leader: int = 0
    commit: int = field(default=0, name="raftIndex")
    applied: int = field(default=0, name="raftAppliedIndex")
    size_bytes: int = field(default=0, name="dbSize")
    used_bytes: int = field(default=0, name="dbSizeInUse")
    errors: tuple[str, ...] = ()

    @property
    def is_full(self) -> bool:
        """Whether any member has raised the alarm that the store is over its quota."""
        return any("NOSPACE" in error for error in self.errors)

    @property
    def whole_store_s(self) -> float:
        """The time to allow for a request that goes through all of this member's database."""
        return 2 + self.size_bytes / SLOWEST_BYTES_PER_S


class CopyHash(Struct, frozen=True):
    """The hash of a member's keys, values and revisions, from the last compaction up to some revision."""

    hash: int = 0
    compact_revision: int = 0


NOT_REACHED = CopyHash(-1)  # The member has caught up, yet counts fewer revisions than another.


class Syncs(Struct, frozen=True):
    """How often a member has synced its log since it started, how long that took, and its live links."""

    count: float
    total_s: float
    linked: frozenset[int] = frozenset()  # the members with which Raft has a working connection


class _Chunk(Struct):
    blob: bytes = b""


class _Key(Struct):
    key: bytes
    mod_revision: int = 0


class _Keys(Struct):
    kvs: list[_Key] = []
    more: bool = False


class _Member(Struct):
    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    is_learner: bool = field(default=False, name="isLearner")


class _Members(Struct):
    members: list[_Member] = []


class Admin:
    """etcd's membership and maintenance calls, through one member."""

    def __init__(self, client: Client, member_list: MemberList) -> None:
        self.client, self._member_list = client, member_list

    async def progress(self, deadline_s: float | None = None) -> RaftProgress:
        """How far this member has committed and applied the log."""
        return await self.client.call("maintenance/status", {}, RaftProgress, deadline_s)

    async def syncs(self, deadline_s: float) -> Syncs:
        """This member's own count of its syncs, and its links."""
        metrics = await self.client.metrics(deadline_s)
        found = dict(re.findall(rb"\netcd_disk_wal_fsync_duration_seconds_(count|sum) (\S+)", metrics))
        linked = re.findall(rb'\netcd_network_active_peers\{[^}]*Remote="([0-9a-f]+)"\} [1-9]', metrics)
        try:
            return Syncs(
                float(found[b"count"]), float(found[b"sum"]), frozenset(int(id, 16) for id in linked)
            )
        except (KeyError, ValueError):
            raise StoreUnavailable("etcd's metrics lack its syncs") from None

    async def voters(self) -> dict[int, str]:
        """The voters' replicas by member id, as this member knows them. It needs no quorum."""
        members = await self._members("list", {})
        return {each.id: each.name for each in members if not each.is_learner and not each.is_former}

    async def revision(self) -> int:
        """The store's revision on this member, once it has caught up. It needs a quorum."""
        return (await self.client.txn((), ())).revision

    async def copy_hash(self, revision: int, known_revision: int = 0) -> CopyHash:
        """This copy's hash at a revision that some member has reached. It has `known_revision` itself."""
        if known_revision < revision and await self.revision() < revision:
            return NOT_REACHED
        deadline_s = (await self.progress()).whole_store_s
        return await self.client.call("maintenance/hashkv", {"revision": revision}, CopyHash, deadline_s)

    async def writes_hash(self, revision: int) -> bytes:
        """The hash of the keys at a revision, and of when each was last written, but of nothing else."""
        digest, start, deadline_s = hashlib.sha256(), b"\0", (await self.progress()).whole_store_s
        request = {"range_end": b"\0", "revision": revision, "keys_only": True, "limit": PAGE_KEYS}
        while True:
            page = await self.client.call("kv/range", {**request, "key": start}, _Keys, deadline_s)
            digest.update(repr(page.kvs).encode())
            if not page.more:
                return digest.digest()
            start = page.kvs[-1].key + b"\0"

    async def copy_database(self, file: BinaryIO) -> None:
        """Writes this member's database to a file, as it would send it to another member."""
        await self.client.stream("maintenance/snapshot", _Chunk, lambda chunk: file.write(chunk.blob))

    async def hand_over(self, member_id: int) -> None:
        """Has this member, which leads, pass the lead to another."""
        await self.client.call("maintenance/transfer-leadership", {"targetID": member_id}, dict)

    async def member_list(self) -> MemberList:
        """The stored member list, unless ours is newer. It needs a quorum."""
        [stored] = await self.client.read(Get(MEMBER_LIST_KEY))
        return self._newest(stored)

    async def membership(self) -> Membership:
        """The cluster's members now. It needs a quorum."""
        # The key first: any removal that the list misses has changed its revision, or is the one it names.
        items, stored, newcomers = await self.client.read(
            *map(Get, (LEAVING_KEY, MEMBER_LIST_KEY, NEWCOMER_KEY))
        )
        member_list = self._newest(stored)
        members = await self._members("list", {"linearizable": True}, member_list)
        leaving = int(items[0].value) if items else 0
        newcomer = newcomers[0].value.decode() if newcomers else ""
        return Membership(members, leaving, revision_of(items), member_list, newcomer)

    async def settle_in(self, newcomer: str) -> None:
        """Records that all the other replicas know of this new one."""
        await self.client.txn([ValueIs(NEWCOMER_KEY, newcomer.encode())], [Delete(NEWCOMER_KEY)])

    async def mark_leaving(self, member_id: int, seen: Membership) -> None:
        """Names the one member that may be removed, unless that has changed since `seen`."""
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
        """Removes a member from etcd."""
        await self._members("remove", {"ID": member_id})

    async def add(self, peer: Peer, as_learner: bool) -> tuple[Member, ...]:
        """Adds a member at this replica's address, and returns all the members."""
        return await self._members("add", {"peerURLs": [peer.peer_url], "isLearner": as_learner})

    async def promote(self, member_id: int) -> None:
        """Makes a learner a voter."""
        await self._members("promote", {"ID": member_id})

    def _newest(self, stored: list[Item]) -> MemberList:
        return newest(self._member_list, *(decode(item.value, MemberList) for item in stored))

    async def _members(
        self, verb: str, request: object, member_list: MemberList | None = None
    ) -> tuple[Member, ...]:
        """Those at former addresses come first, so that a replica with two members removes that one."""
        member_list = member_list or self._member_list
        peers = {peer.peer_url: peer for peer in (*member_list.former, *member_list.peers)}
        peers |= {
            member_list.placeholder_url(peer.name): peer for peer in (*member_list.former, *member_list.peers)
        }
        members = []
        for each in (await self.client.call(f"cluster/member/{verb}", request, _Members)).members:
            if (peer := peers.get(url := each.peer_urls[0])) is None:
                raise StoreUnavailable(f"the cluster has a member at {url}, which is not in peers")
            members.append(Member(each.id, peer.name, each.is_learner, url, peer in member_list.former))
        return tuple(sorted(members, key=lambda member: not member.is_former))
