"""Whether a running member's copy of the store is sound.

Each member applies the log to a database of its own, and judges each transaction's conditions by it. Damage
there can make it apply other writes than the rest do, and a leader sends its database to whoever rejoins.
So the members' hashes are compared. If they differ, each checks its own database to find whose is wrong.
"""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Awaitable, Mapping
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from lowmere.store import layout
from lowmere.store.client import StoreUnavailable, under
from lowmere.store.etcd.config import MemberConfig
from lowmere.store.etcd.database import check_database
from lowmere.store.etcd.membership import NOT_REACHED, Admin, CopyHash
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.etcd.wal_records import Damaged

T = TypeVar("T")


class CopyInDoubt(StoreUnavailable):
    """A member must wait for a fault in another's data to be dealt with. Asking again is costly."""


class Comparison(Struct, frozen=True):
    """The hashes of the voters that answered, by name, all at one revision."""

    revision: int
    hashes: Mapping[str, CopyHash]

    @property
    def is_unanimous(self) -> bool:
        """Whether no two differ."""
        return len(set(self.hashes.values())) == 1

    @property
    def names(self) -> str:
        """The voters, for a sentence."""
        return " and ".join(sorted(self.hashes))


async def are_in_step(admins: Mapping[str, Admin]) -> bool:
    """Whether the members that answer count as many revisions. One that has diverged does not."""
    first = await _answers({name: admin.progress() for name, admin in admins.items()})  # with no quorum
    second = await _answers({name: admins[name].revision() for name in first})
    return min(second.values()) >= max(each.header.revision for each in first.values())


async def compare(admins: Mapping[str, Admin]) -> Comparison:
    """Hashes the copies of those members that answer. Raises StoreUnavailable if none does."""
    revisions = await _answers({name: admin.revision() for name, admin in admins.items()})
    revision = max(revisions.values())
    hashes = await _answers({name: admins[name].copy_hash(revision, own) for name, own in revisions.items()})
    _require_comparable(*hashes.values())
    return Comparison(revision, hashes)


async def _answers(requests: Mapping[str, Awaitable[T]]) -> dict[str, T]:
    found: dict[str, T] = {}

    async def ask(name: str) -> None:
        with contextlib.suppress(StoreUnavailable):
            found[name] = await requests[name]

    await asyncio.gather(*map(ask, requests))
    if not found:
        raise StoreUnavailable("no voter answered for its copy of the store")
    return found


def _require_comparable(*hashes: CopyHash) -> None:
    if len({each.compact_revision for each in hashes if each != NOT_REACHED}) > 1:
        raise StoreUnavailable("the store was compacted while its copies were compared")


async def find_damage(own: Admin, scratch: Path) -> str:
    """What fails its check in a running member's database, if anything. It is copied to `scratch`."""
    try:
        with scratch.open("wb") as file:
            await own.copy_database(file)
        await asyncio.to_thread(check_database, scratch)
    except Damaged as error:
        return str(error)
    finally:
        scratch.unlink(missing_ok=True)
    return ""


def is_outvoted(me: Status, others: Mapping[str, Status], found: Comparison, since_revision: int) -> bool:
    """Whether most replicas agree on another copy, and have checked theirs since the difference was seen.

    A member that took another branch of a transaction can pass its own check, and so this decides.
    """
    assert me.member_list
    checked = Counter(
        found.hashes[name]
        for name, each in others.items()
        if name in found.hashes and each.checked_revision >= since_revision
    )
    majority = len(me.member_list.peers) // 2 + 1
    return any(count >= majority and each != found.hashes[me.name] for each, count in checked.items())


async def learner_hash(config: MemberConfig, own: Admin, commit: int, found: Comparison) -> CopyHash:
    """A learner's hash, once it has applied the log up to `commit`. It gives one only on its peer port."""
    deadline_s = time.monotonic() + config.deadline_s
    while (await own.progress()).applied < commit:
        if time.monotonic() > deadline_s:
            raise StoreUnavailable("the learner lags the voters")
        await asyncio.sleep(0.02)
    if (progress := await own.progress()).header.revision < found.revision:
        return NOT_REACHED
    url = f"{config.me.peer_url.rpartition(':')[0]}:{config.peer_port}/members/hashkv"
    async with SupervisorClient(config.tls, progress.whole_store_s) as link:
        answer = await link.fetch(url, query=msgspec.json.encode({"revision": found.revision}))
    mine = msgspec.json.decode(answer, type=CopyHash)
    _require_comparable(mine, *found.hashes.values())
    return mine


async def require_same_writes(admins: Mapping[str, Admin], found: Comparison) -> None:
    """Raises CopyInDoubt unless copies that pass their checks differ only in how etcd counts a key's writes.

    No check covers that count, and two voters can't outvote each other. A third must vote to settle it.
    """
    if NOT_REACHED not in found.hashes.values():
        hashes = await asyncio.gather(*(admins[name].writes_hash(found.revision) for name in found.hashes))
        if len(set(hashes)) == 1:
            return
    # Neither answers the operator, who must choose one.
    span = layout.CHANGES, str(under(layout.CHANGES).end)
    counts = [f"{name} has {await admins[name].client.count(*span)}" for name in sorted(found.hashes)]
    raise CopyInDoubt(
        f"{found.names} hold different writes, though each copy passes its check "
        f"(of the audit log's entries, {' and '.join(counts)})"
    )
