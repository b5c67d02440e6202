"""The mark that a restore or a recovery leaves: the store may have lost its last rounds.

Farms may hold versions and allowances from those. So no round is run until the clock has reached a number
that can't have been used, and the first one after the gap makes the reserve cover what was lost.
"""

import secrets

from msgspec import Struct

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.settings import Settings
from lowmere.errors import Unavailable
from lowmere.runtime.clock import MAX_SKEW_S
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Client, Delete, Get, Item, Operation, Put, unchanged, under, value_of
from lowmere.store.credentials import SHARE_RELEASE_S

RESTORE_UNFINISHED = "A restore is under way, or was interrupted. If so, run `lowmere restore` again."


class HalfRestored(Unavailable):
    """A restore is filling an empty or old store. What is not there yet must not be said not to exist."""


class RecoveryMarker(Struct, frozen=True):
    """What the last restore or recovery forbids: early round numbers, and rises in shares."""

    first_round: int = 1  # No earlier one is run.
    recovery_epoch: int = 0  # of the last recovery that was marked; see disk.py
    restore_id: str = ""  # of the restore that is holding the rounds
    # A lost change may have given one farm's share to another, which may not hear that it is undone.
    no_rises_until_s: float = 0.0
    is_whole: bool = False  # That restore, or a try before it, found that the store had lost changes.

    @property
    def is_restoring(self) -> bool:
        """Whether a restore has begun and not finished. No round runs meanwhile."""
        return bool(self.restore_id)

    @property
    def caught_up_by(self) -> str:
        """The replica that is restoring its own outside copy; empty if none is."""
        return self.restore_id.partition(" ")[2]

    @property
    def end(self) -> int:
        """The first round after those that may have been lost; 0 if none ever was."""
        return self.first_round if self.first_round > 1 else 0

    def writes(self) -> list[Operation]:
        """The writes that store the marker and fence every owner, so that the next one reads it."""
        owners = under(layout.OWNERS)
        return [Put(layout.GAP, encode(self)), Delete(owners.key, owners.end), Put(layout.MOVED, b"")]


def new_restore_id(caught_up_by: str) -> str:
    """A `restore_id` that no other restore has."""
    return f"{secrets.token_hex(8)} {caught_up_by}".strip()


def marker_in(items: list[Item]) -> RecoveryMarker:
    """The marker that a read of its key found; one that forbids nothing, if there is none."""
    return value_of(items, RecoveryMarker, RecoveryMarker())


def refuse_if_half_restored(settings: list[Item], gaps: list[Item]) -> None:
    """Raises HalfRestored, given what one read of the settings and the marker found."""
    if name := marker_in(gaps).caught_up_by:
        raise HalfRestored(
            f"Replica {name} is restoring its outside copy. If it has stopped, start it again; "
            "or run `lowmere restore FILE --replica replica.toml`."
        )
    if not settings and marker_in(gaps).is_restoring:
        raise HalfRestored(RESTORE_UNFINISHED)


def first_unused_round(settings: Settings, now_s: float) -> int:
    """The first round that can't have been opened by `now_s`, even by a fast clock.

    Ours may be slow too. Rounds of a few seconds are for trials, on clocks that agree far better.
    """
    return settings.round_at(now_s + min(2 * MAX_SKEW_S, settings.round_s)) + 1


async def mark_recovery(client: Client, recovery_epoch: int, settings: Settings, now_s: float) -> None:
    """Stores the marker for a recovery, unless another worker already has."""
    while True:
        (items,) = await client.read(Get(layout.GAP))
        if (last := marker_in(items)).recovery_epoch >= recovery_epoch:
            return
        first_round = max(last.first_round, first_unused_round(settings, now_s))
        gap = RecoveryMarker(
            first_round, recovery_epoch, last.restore_id, now_s + SHARE_RELEASE_S, last.is_whole
        )
        what = AuditEvent("recovery from the log that was left", AuditKind.RECOVERY)
        await change(client, "lowmere recover", what, [unchanged(layout.GAP, items)], gap.writes())
