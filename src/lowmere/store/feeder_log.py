"""A feeder's log, written by one fenced owner."""

import asyncio
import contextlib
import zlib
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar, cast

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.formats.evidence import decode_evidence
from lowmere.core.live.record import DrawRecord
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.core.protocol.live_sum.record import SumRecord
from lowmere.core.protocol.messages import SignedReplicaList
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.records import Decided, Entry, Evidence, Head, Opened, Proposed
from lowmere.core.protocol.replica_list import Credentials, highest_list
from lowmere.core.protocol.settings import Settings
from lowmere.core.protocol.signer import Digest
from lowmere.store.audit import AuditEvent, change
from lowmere.store.client import (
    Client,
    Condition,
    Delete,
    Get,
    Item,
    NoneNewer,
    Operation,
    Put,
    RevisionIs,
    StoreUnavailable,
    revision_of,
    unchanged,
    value_of,
)
from lowmere.store.layout import GAP, LAST, REPLICA_LIST, SIGNATURES_LOST, FeederKeys
from lowmere.store.ordered_writes import OrderedWriter
from lowmere.store.recovery_marker import marker_in
from lowmere.store.segments import (
    Fetch,
    Segment,
    fetch_values,
    index_from,
    no_history,
    number_of,
    segments_in,
    series_of,
)
from lowmere.store.upgrade import encode_gated, is_upgraded
from lowmere.store.vote_news import VoteNews

T = TypeVar("T")

# After a long break, this many rounds delete no evidence, since the break may be a wrong clock's.
UNPRUNED_ROUNDS = 24


class Fenced(Exception):
    """This owner can store nothing more: another has taken the feeder, or the replicas have changed."""


class OrdersChanged(Fenced):
    """An outcome was not stored, and never will be. The owner may read the new orders, and decide again."""


class Tip(Struct, frozen=True, array_like=True):
    """The position of the last entry in a feeder's log, and the fence of the owner that wrote it."""

    fence: int = 0
    round: int = 0
    number: int = 0
    decided_round: int = 0
    skipped_to_round: int = 0  # the last that was opened after a long break


class FeederLog:
    """One owner's access to a feeder's log. Reads and appends raise Fenced once it is not the owner."""

    def __init__(self, client: Client, feeder_id: str, fence: int) -> None:
        self.is_upgraded = False  # as in `store.upgrade`; the worker sets it
        self.votes = VoteNews()
        self._client, self._keys, self._fence = client, FeederKeys(feeder_id), fence
        self._tip, self._tip_revision = Tip(), 0
        self._orders_revision, self._absences = 0, OrderedWriter(client)
        self._epochs = OrderedWriter(client)
        self._same_list: list[RevisionIs] = []
        self._read_ahead: dict[Get, list[Item]] = {}  # by `load`, each for its first reader

    @property
    def decided_round(self) -> int:
        """The last round whose outcome is stored."""
        return self._tip.decided_round

    async def load(self) -> tuple[Head | None, list[Entry]]:
        """The last decided round's head, and the log's entries from the round before that on.

        Farms may ask again for that earlier round's receipts. The fence keeps both reads consistent.
        """
        keys = self._keys
        # A takeover needs these next. Only the owner writes them, but for the list, which outcomes depend on.
        ahead = list(map(Get, (REPLICA_LIST, keys.digest, keys.named, keys.live, keys.absences, keys.epochs)))
        tips, heads, *found = await self.read(Get(keys.tip), Get(keys.head), *ahead)
        self._read_ahead = dict(zip(ahead, found, strict=True))
        if tips:
            self._tip, self._tip_revision = decode(tips[0].value, Tip), tips[0].revision
        recent = Get(keys.entry(max(self._tip.decided_round - 1, 0)), keys.entry(LAST))
        (items,) = await self.read(recent)
        entries = [decode(item.value, cast(type[Entry], Entry)) for item in items]
        return value_of(heads, Head, None), entries

    async def orders(self) -> Overrides:
        """The operator's overrides. The next outcome is stored only if they still stand.

        So no version can follow a pause that was confirmed.
        """
        return (await self.orders_with((), ()))[0]

    async def orders_with(
        self, conditions: Sequence[Condition], gets: Sequence[Get]
    ) -> tuple[Overrides, bool, list[list[Item]]]:
        """As `orders`; and from the same read, whether the conditions hold, and what `gets` find."""
        gets = [Get(self._keys.owner), Get(self._keys.orders), *gets]
        result = await persist(partial(self._client.txn, conditions, gets, gets))
        owners, orders, *items = result.items
        if revision_of(owners) != self._fence:
            raise Fenced
        self._orders_revision = revision_of(orders)
        return overrides_in(orders), result.succeeded, items

    async def live_sum(self) -> tuple[Absences, SumRecord]:
        """When the last owner's live sums lacked each farm, and the record of its epochs."""
        absences, epochs = await self.read(Get(self._keys.absences), Get(self._keys.epochs))
        past, record = Absences(), SumRecord()
        with contextlib.suppress(Malformed):
            past = value_of(absences, Absences, past)
        with contextlib.suppress(Malformed):
            record = value_of(epochs, SumRecord, record)
        return past, record

    async def draw_record(self) -> DrawRecord | None:
        """What the last owner's live loop had measured and found."""
        (items,) = await self.read(Get(self._keys.live))
        with contextlib.suppress(Malformed):
            return value_of(items, DrawRecord, None)
        return None

    async def put_absences(self, encoded: bytes) -> None:
        """Store them for the next owner, unless that has already taken over."""
        ours, put = [RevisionIs(self._keys.owner, self._fence)], [Put(self._keys.absences, encoded)]
        await persist(partial(self._absences.txn, ours, put, ()))

    async def put_sum_record(self, record: SumRecord) -> None:
        """Store the live sum's epochs for the next owner. Raises Fenced if that has already taken over."""
        ours, put = [RevisionIs(self._keys.owner, self._fence)], [Put(self._keys.epochs, encode(record))]
        if not (await persist(partial(self._epochs.txn, ours, put, ()))).succeeded:
            raise Fenced

    async def keep_to_list(self, own: Credentials) -> None:
        """Store no outcome once this replica list has been replaced, since other replicas must then sign."""
        (items,) = await self.read(Get(REPLICA_LIST))
        with contextlib.suppress(Malformed):
            stored = value_of(items, SignedReplicaList, None)
            if highest_list(own.cluster_key, own.replica_list, stored) != own.replica_list:
                raise Fenced
        self._same_list = [unchanged(REPLICA_LIST, items)]

    async def give_up(self, head: Head, votes_unchanged: list[RevisionIs]) -> bool:
        """Record that the head's version is never to be sent, unless a vote has changed. Returns whether."""
        keys = self._keys
        ours = [RevisionIs(keys.owner, self._fence), RevisionIs(keys.tip, self._tip_revision)]
        version = decode(head.outcome.body, Outcome).version
        earlier, gaps = await self.read(Get(keys.unsigned(version)), Get(GAP))  # A restore's mark stays.
        mark = SIGNATURES_LOST if version < marker_in(gaps).end else b""  # Farms may hold that version.
        marks = [Put(keys.given_up, encode(Digest.of(head)))]
        marks += [] if earlier else [Put(keys.unsigned(version), mark)]
        return (await persist(partial(self._client.txn, [*ours, *votes_unchanged], marks, ()))).succeeded

    async def read(self, *gets: Get) -> list[list[Item]]:
        """Reads under the fence, however long that takes."""
        if all(each in self._read_ahead for each in gets):
            return [self._read_ahead.pop(each) for each in gets]
        return await persist(lambda wait_s: self._read(wait_s, *gets))

    async def read_lagging(self, *gets: Get) -> list[list[Item]]:
        """As `read`, but as of some moment since our last write, which saves asking a quorum."""
        lagging = [replace(each, may_lag=True) for each in (Get(self._keys.owner), *gets)]
        owners, *items = (await persist(partial(self._client.txn, (), lagging, ()))).items
        if revision_of(owners) != self._fence:
            raise Fenced
        return items

    async def ensure_digest(self, head: Head | None) -> None:
        """Stores the loaded head's digest, if the feeder is new, or its head was restored or withdrawn."""
        keys, digest = self._keys, encode(Digest.of(head))
        while True:
            (items,) = await self.read(Get(keys.digest))
            if items and items[0].value == digest:
                return
            conditions = [RevisionIs(keys.owner, self._fence), unchanged(keys.digest, items)]
            await persist(partial(self._client.txn, conditions, [Put(keys.digest, digest)], ()))

    async def append(self, entry: Entry, settings: Settings, following: Sequence[Entry] = ()) -> None:
        """Returns once a majority has stored the entry, however long that takes.

        Any `following` steps of its round, short of the outcome, are stored in the same transaction.
        """
        keys, last = self._keys, self._tip
        number = 0 if isinstance(entry, Opened) else last.number + 1
        decided_round = entry.round if isinstance(entry, Decided) else last.decided_round
        skips = last.round > 0 and entry.round > last.round + UNPRUNED_ROUNDS
        skipped_to_round = entry.round if skips else last.skipped_to_round
        tip = Tip(self._fence, entry.round, number + len(following), decided_round, skipped_to_round)
        writes: list[Operation] = [Put(keys.tip, encode(tip))]
        for place, each in enumerate([entry, *following], number):
            writes += self._writes(each, replace(tip, number=place), settings)
        # The fence stops an old owner. The tip stops a delayed copy of our own earlier transaction.
        conditions = [RevisionIs(keys.owner, self._fence), RevisionIs(keys.tip, self._tip_revision)]
        if isinstance(entry, Decided):
            conditions += [RevisionIs(keys.orders, self._orders_revision), *self._same_list]
            self.votes.clear()
        result = await persist(lambda wait_s: self._client.txn(conditions, writes, [Get(keys.tip)], wait_s))
        if result.succeeded:
            self._tip, self._tip_revision = tip, result.revision
        elif result.items[0] and result.items[0][0].value == encode(tip):  # A try that timed out committed.
            self._tip, self._tip_revision = tip, result.items[0][0].revision
        else:
            tips, orders = await self.read(Get(keys.tip), Get(keys.orders))
            is_overtaken = (
                revision_of(tips) == self._tip_revision and revision_of(orders) > self._orders_revision
            )
            raise OrdersChanged if is_overtaken and isinstance(entry, Decided) else Fenced

    def _writes(self, entry: Entry, tip: Tip, settings: Settings) -> list[Operation]:
        keys, round = self._keys, entry.round
        if not isinstance(entry, Decided):
            return [Put(keys.entry(round, tip.number), stored_bytes(entry, self.is_upgraded))]
        writes: list[Operation] = [
            Put(keys.head, stored_bytes(entry.head, self.is_upgraded)),
            Put(keys.digest, encode(Digest.of(entry.head))),
            Put(keys.evidence(round), zlib.compress(encode(entry.evidence), level=1)),
            Delete(keys.unsigned(entry.evidence.base_version)),  # A restore may have lost its signatures.
            Delete(keys.entry(0), keys.entry(max(round - 1, 1))),  # An owner loads no earlier round.
        ]
        if not tip.skipped_to_round or round >= tip.skipped_to_round + UNPRUNED_ROUNDS:
            oldest_kept = max(round - settings.evidence_rounds + 1, 1)
            writes.append(Delete(keys.evidence(0), keys.evidence(oldest_kept)))
        if entry.evidence.policy_sha256:
            writes.append(Put(keys.version(round), bytes.fromhex(entry.evidence.policy_sha256)))
        return writes

    async def _read(self, wait_s: float, *gets: Get) -> list[list[Item]]:
        result = await self._client.txn([RevisionIs(self._keys.owner, self._fence)], gets, deadline_s=wait_s)
        if not result.succeeded:
            raise Fenced
        return result.items


def overrides_in(items: list[Item]) -> Overrides:
    """The overrides that a read of their key found."""
    return value_of(items, Overrides, Overrides())


def last_outcome(head: bytes) -> Outcome:
    """The outcome in a feeder's stored head."""
    return decode(decode(head, Head).outcome.body, Outcome)


async def read_evidence(
    client: Client,
    feeder_id: str,
    first_round: int = 1,
    limit: int = 0,
    newest_first: bool = False,
    last_round: int = LAST - 1,
    fetch: Fetch = no_history,
) -> list[Evidence]:
    """The evidence of a feeder's rounds from `first_round` to `last_round`. Limit 0 is no limit."""
    keys = FeederKeys(feeder_id)
    span = keys.evidence(first_round), keys.evidence(last_round + 1)
    items, index = await client.read(Get(*span, limit, newest_first), _index_of(keys, first_round))
    found, segments = {number_of(each.key): each.value for each in items}, _reaching(index, last_round)
    wanted = sorted(_rounds_in(items, segments, first_round, last_round), reverse=newest_first)[
        : limit or None
    ]
    for segment in (each for each in segments if any(round in each.numbers for round in wanted)):
        for key, value in (await fetch_values(segment, fetch)).items():
            round = number_of(key)
            # A cluster that was founded after a loss may have refused a round that had published.
            if round in segment.numbers and (
                round not in found or (found[round] != value and evidence_in(value).version)
            ):
                found[round] = value
    return [evidence_in(found[round]) for round in wanted if round in found]


def _rounds_in(items: list[Item], segments: list[Segment], first_round: int, last_round: int) -> set[int]:
    rounds = {number_of(each.key) for each in items}.union(*(each.numbers for each in segments))
    return {round for round in rounds if first_round <= round <= last_round}


def _index_of(keys: FeederKeys, first_round: int) -> Get:
    return index_from(series_of(keys.evidence(0)), first_round)


def _reaching(index: list[Item], last_round: int) -> list[Segment]:
    return [each for each in segments_in(item.key for item in index) if each.first <= last_round]


def evidence_in(value: bytes) -> Evidence:
    """A round's evidence, from its stored value."""
    return decode_evidence(zlib.decompress(value))


async def count_evidence(client: Client, feeder_id: str, first_round: int, last_round: int) -> int:
    """How many of these rounds were decided, of those whose evidence is still kept."""
    keys = FeederKeys(feeder_id)
    span = Get(keys.evidence(first_round), keys.evidence(last_round + 1), keys_only=True)
    items, index = await client.read(span, _index_of(keys, first_round))
    return len(_rounds_in(items, _reaching(index, last_round), first_round, last_round))


async def persist(request: Callable[[float], Awaitable[T]]) -> T:
    """The result of `request(deadline_s)`, which is tried until the store answers.

    The first deadlines are short, in case the leader died with our request.
    """
    wait_s = 0.5
    while True:
        try:
            return await request(wait_s)
        except StoreUnavailable:
            wait_s = min(wait_s * 1.5, 10.0)
            await asyncio.sleep(0.05)


def stored_bytes(value: Entry | Head, is_upgraded: bool) -> bytes:
    """The stored bytes. A proposal's state is left out, since a new owner works it out again."""
    return encode_gated(value.without_state() if isinstance(value, Proposed) else value, is_upgraded)


async def withdraw_future_rounds(client: Client, feeder_id: str, fence: int, first_round: int) -> bool:
    """Removes the rounds from `first_round` on, which a wrong clock opened early, and says whether it did.

    It does not if there are none, or if one published a version: a version's number must never come to mean
    two policies. Afterwards the owner must load the feeder again.
    """
    keys = FeederKeys(feeder_id)
    tips, heads, index = await client.read(
        Get(keys.tip), Get(keys.head), future := _index_of(keys, first_round)
    )
    tip, outcome = value_of(tips, Tip, Tip()), last_outcome(heads[0].value) if heads else None
    if tip.round < first_round or (outcome and outcome.version >= first_round):
        return False
    decided_round = tip.decided_round if tip.decided_round < first_round else 0
    writes: list[Operation] = [
        Put(keys.tip, encode(Tip(fence, first_round - 1, 0, decided_round))),
        Delete(keys.entry(first_round if decided_round else 0), keys.entry(LAST)),
        Delete(keys.evidence(first_round), keys.evidence(LAST)),
        Delete(keys.roll),
        Delete(future.key, future.end),
        *(Put(each._replace(last=first_round - 1).key, b"") for each in _reaching(index, first_round - 1)),
    ]
    if (head := value_of(heads, Head, None)) and not decided_round:
        withdrawn = replace(head, withdrawn_from=first_round)
        writes.append(Put(keys.head, stored_bytes(withdrawn, await is_upgraded(client))))
    what = f"withdrew the rounds of {feeder_id} from {first_round} to {tip.round}, which were in the future"
    conditions: list[Condition] = [RevisionIs(keys.owner, fence), unchanged(keys.tip, tips)]
    conditions.append(NoneNewer(future.key, future.end, max((each.revision for each in index), default=0)))
    if not await change(client, f"the owner of {feeder_id}", AuditEvent(what), conditions, writes):
        raise Fenced
    return True
