"""What owners and farms go on from, in format 1: the head, a round's log, the orders and a farm's disk."""

from typing import cast

import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from lowmere.core.formats.evidence import converted_evidence
from lowmere.core.formats.outcomes import converted_policy, with_fields
from lowmere.core.limits.state import CheckState, dump_state
from lowmere.core.protocol.codec import converts
from lowmere.core.protocol.farm.state import Saved
from lowmere.core.protocol.overrides import GoBack, Overrides
from lowmere.core.protocol.records import Accepted, Decided, Entry, Head


class _HeldBattery(Struct, frozen=True):
    kwh: float
    kw: float


class _CheckState(Struct, frozen=True):
    peaks: dict[str, bytes] = {}
    daily_fallbacks: dict[int, bytes] = {}
    usual_price: bytes = b""
    batteries: dict[str, tuple[float, float]] = {}
    held_batteries: dict[str, _HeldBattery] = {}  # of farms that may not know that theirs was listed lower


class _GoBack(Struct, frozen=True):
    version: int
    policy: Raw
    replaces: int


class _Overrides(Struct, frozen=True):
    go_back: _GoBack | None = None


class _Entry(Struct, frozen=True, array_like=True):
    kind: str
    round: int
    first: Raw = Raw()
    second: Raw = Raw()


@converts(Head, 1)
def converted_head(body: bytes | Raw) -> Head:
    """The check keeps farms' usual peaks, and the batteries and fallback allowances that they may hold.

    No farm has declared its highest peak yet, so an absent one is reserved for at its connection.
    """
    head = msgspec.msgpack.decode(body, type=Head)
    try:
        old = msgspec.msgpack.decode(head.merge_state, type=_CheckState)
    except msgspec.DecodeError:  # It is empty, or a thief's, which no round uses.
        return head
    batteries = old.batteries | {site_id: (each.kwh, each.kw) for site_id, each in old.held_batteries.items()}
    state = CheckState(
        peaks=old.peaks, batteries=batteries, daily_fallbacks=old.daily_fallbacks, usual_price=old.usual_price
    )
    return replace(head, merge_state=dump_state(state))


@converts(Entry, 1)
def converted_entry(body: bytes) -> Entry:
    """A round that was under way keeps its updates and its attempts' numbers, and is merged afresh."""
    old = msgspec.msgpack.decode(body, type=_Entry)
    if old.kind == "Proposed":
        return Accepted(old.round, {})
    if old.kind == "Decided":
        return Decided(old.round, converted_head(old.first), converted_evidence(old.second))
    entry = msgspec.msgpack.decode(body, type=cast(type[Entry], Entry))
    if isinstance(entry, Accepted):  # With no highest peak beside them, their peaks would declare too little.
        updates = {site_id: replace(each, peaks=b"") for site_id, each in entry.contributions.items()}
        return replace(entry, contributions=updates)
    return entry


@converts(Overrides, 1)
def converted_orders(body: bytes) -> Overrides:
    """The same orders."""
    old = msgspec.msgpack.decode(body, type=_Overrides).go_back
    back = GoBack(old.version, converted_policy(old.policy), old.replaces) if old else None
    return msgspec.msgpack.decode(with_fields(body, go_back=back), type=Overrides)


@converts(Saved, 1)
def converted_saved(body: bytes) -> Saved:
    """A farm's disk, without its bids for a sale that no longer counts."""
    return msgspec.msgpack.decode(with_fields(body, bids={}), type=Saved)
