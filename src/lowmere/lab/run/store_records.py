"""What a simulation copies from the store for `lowmere verify`: operators' actions, and its final state."""

import zlib
from collections.abc import Iterable, Mapping
from typing import ClassVar

from msgspec import Struct

from lowmere.core.grid.site import Battery, Feeder
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.records import Evidence, Head
from lowmere.lab.run.history import name_of
from lowmere.store import layout
from lowmere.store.audit import AuditEntry
from lowmere.store.client import Client, Get, revision_of, under
from lowmere.store.feeder_log import overrides_in
from lowmere.store.versions import digests_in

PAGE = 20  # rounds of evidence in one answer


class FinalStoreState(Struct, frozen=True):
    """One feeder's log head, versions and evidence, as the store held them at the end."""

    FORMAT: ClassVar[int] = 5

    head: Head | None
    versions: dict[int, str]  # each one's policy_sha256
    evidence: dict[int, str]  # by round: the name of its encoding


async def last_look(client: Client, feeder_ids: Iterable[str]) -> dict[str, FinalStoreState]:
    """What the store holds now, by feeder."""
    return {feeder_id: await _stored(client, layout.FeederKeys(feeder_id)) for feeder_id in feeder_ids}


async def _stored(client: Client, keys: layout.FeederKeys) -> FinalStoreState:
    heads, versions = await client.read(Get(keys.head), Get(keys.version(0), keys.version(layout.LAST)))
    evidence: dict[int, str] = {}
    while items := (
        await client.read(Get(keys.evidence(max(evidence, default=0) + 1), keys.evidence(layout.LAST), PAGE))
    )[0]:
        for data in (zlib.decompress(item.value) for item in items):
            evidence[decode(data, Evidence).round] = name_of(data)
    return FinalStoreState(
        decode(heads[0].value, Head) if heads else None,
        {
            version: digest.hex()
            for version, digest in digests_in({each.key: each.value for each in versions}).items()
        },
        evidence,
    )


class Layout(Struct, frozen=True):
    """A feeder's export cap and branches."""

    export_cap_kw: float | None
    branches: dict[str, tuple[float, tuple[str, ...]]]  # each one's nominal cap, and its sites

    @classmethod
    def of(cls, feeder: Feeder) -> "Layout":
        """This roster's."""
        branches = {
            each.branch_id: (each.cap_kw, tuple(site.site_id for site in feeder.on_branch(each).sites))
            for each in feeder.branches
        }
        return cls(feeder.export_cap_kw, branches)


class OperatorAction(Struct, frozen=True):
    """One entry of the audit log, with what it may have changed."""

    change: AuditEntry
    round: int  # the first that had not ended when it was made
    rosters: tuple[str, ...]  # feeders whose roster it, or a change first seen with it, rewrote
    share_through: dict[str, int]  # by feeder, as its orders had it when this was first seen
    batteries: dict[str, Battery] = {}  # by farm, as those rosters had them then
    layouts: dict[str, Layout] = {}  # by feeder, likewise


OperatorActionLog = tuple[OperatorAction, ...]  # oldest first


async def last_change_revision(client: Client) -> int:
    """The store's revision at the operator's last change, or 0."""
    return revision_of(*await client.read(Get(layout.NOTICE)))


def _round_of(revision: int, ended: Mapping[int, int]) -> int:
    return max((round for round, last in ended.items() if last < revision), default=0) + 1


async def read_operations(
    client: Client, feeder_ids: Iterable[str], known: OperatorActionLog, ended: Mapping[int, int]
) -> OperatorActionLog:
    """`known`, and any operator's actions since.

    `ended` has `last_change_revision` as each round ended. No clock is used, since any may be wrong.
    """
    records, gap = await client.read(under(layout.CHANGES), Get(layout.GAP))
    revisions = {decode(item.value, AuditEntry): item.revision for item in records}
    for operation in known:
        revisions.pop(operation.change, None)
    if not revisions:
        return known
    rosters, share_through, batteries = [], {}, dict[str, Battery]()
    layouts = dict[str, Layout]()
    for feeder_id in feeder_ids:
        keys = layout.FeederKeys(feeder_id)
        roster, orders = await client.read(Get(keys.roster), Get(keys.orders))
        # A restore may put back any roster.
        if gap or any(item.revision >= min(revisions.values()) for item in roster):
            rosters.append(feeder_id)
            for feeder in (decode(item.value, Feeder) for item in roster):
                batteries |= {site.site_id: site.battery for site in feeder.sites}
                layouts[feeder_id] = Layout.of(feeder)
        share_through[feeder_id] = overrides_in(orders).share_through
    return known + tuple(
        OperatorAction(change, _round_of(revision, ended), tuple(rosters), share_through, batteries, layouts)
        for change, revision in revisions.items()
    )
