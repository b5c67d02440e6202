"""What an operator did to a running simulation, which its fleet folder can't tell `lowmere verify`."""

from collections.abc import Iterable, Mapping

from msgspec import Struct

from lowmere.protocol.codec import decode
from lowmere.store import layout
from lowmere.store.audit import AuditEntry
from lowmere.store.client import Client, Get, revision_of, under
from lowmere.store.feeder_log import overrides_in


class OperatorAction(Struct, frozen=True):
    """One entry of the audit log, with what it may have changed."""

    change: AuditEntry
    round: int  # the first that had not ended when it was made
    rosters: tuple[str, ...]  # feeders whose roster it, or a change first seen with it, rewrote
    share_through: dict[str, int]  # by feeder, as its orders had it when this was first seen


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
    rosters, share_through = [], {}
    for feeder_id in feeder_ids:
        keys = layout.FeederKeys(feeder_id)
        roster, orders = await client.read(Get(keys.roster), Get(keys.orders))
        # A restore may put back any roster.
        if gap or any(item.revision >= min(revisions.values()) for item in roster):
            rosters.append(feeder_id)
        share_through[feeder_id] = overrides_in(orders).share_through
    return known + tuple(
        OperatorAction(change, _round_of(revision, ended), tuple(rosters), share_through)
        for change, revision in revisions.items()
    )
