"""A replica's signing of every feeder's outcomes: it reads each from the store, and stores its vote."""

import asyncio
import contextlib
import dataclasses
import itertools
import logging
import math
import zlib
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, NoReturn, Protocol

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode, decode_json, encode, encode_json
from lowmere.core.protocol.messages import SignedReplicaList
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.records import Evidence, Head
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.signer import (
    NOTHING_TO_SIGN,
    Digest,
    DigestRead,
    LastSigned,
    Position,
    Vote,
    vote_on,
)
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.signer.announcing import Announced, announce, is_published
from lowmere.runtime.clock import Clock
from lowmere.runtime.files import write_atomically
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.store import layout
from lowmere.store.client import (
    Client,
    Condition,
    Delete,
    Get,
    Item,
    Put,
    StoreUnavailable,
    unchanged,
    under,
    value_of,
)
from lowmere.store.copy_notes import COPY_S, until_held, watching_notes
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.feeder_log import evidence_in
from lowmere.store.notices import keep_watching
from lowmere.store.votes import votes_in

log = logging.getLogger(__name__)

LOOK_S = 0.5  # between looks at all digests and votes, behind the watch that names each new outcome
QUIET_LOOKS = 60  # in a row with no vote due, after which it reads the store at only one look in SELDOM
SELDOM = 20
FEEDERS_A_LOOK = (
    20  # A look reads every feeder's keys. With more feeders, looks are rarer, up to SELDOM times.
)
RETRY_S = 0.05
DEADLINE_S = 0.5  # at first, in case the store's leader died with our request; then longer
AT_ONCE = 32  # the most feeders that are voted on at one time


class SigningRecord(Struct, frozen=True):
    """What a replica has signed."""

    is_complete: bool = False  # It goes back to the cluster's bootstrap.
    feeders: dict[str, LastSigned] = {}


class _Ballot(NamedTuple):
    """A vote that has been decided, with the conditions under which it may be stored."""

    feeder_id: str
    vote: Vote
    conditions: list[Condition]
    basis: tuple[int, int, int]  # the recovery epoch, the list's number and the digest's revision
    announced: Announced | None = None  # if it must wait for the outside copies


class _Overtaken(Exception):
    """The store has changed, so our vote must be decided again."""


class RecordStore(Protocol):
    """Where a signer keeps its `SigningRecord`."""

    def load(self) -> SigningRecord:
        """The record as it was last saved."""

    async def save(self, record: SigningRecord) -> None:
        """Return once the record is on the disk."""


class RecordFile:
    """The record, in the replica's data folder."""

    def __init__(self, data_dir: str) -> None:
        self._path = Path(data_dir) / "signed.json"

    def load(self) -> SigningRecord:
        """The saved record. A damaged file counts as an empty disk."""
        try:
            return decode_json(self._path.read_bytes(), SigningRecord)
        except FileNotFoundError:
            return SigningRecord()
        except (OSError, Malformed) as error:
            log.error("ignoring %s: %s", self._path, error)
            return SigningRecord()

    def write(self, record: SigningRecord) -> None:
        """Replace the file atomically, and wait for the disk."""
        write_atomically(self._path, encode_json(record))

    async def save(self, record: SigningRecord) -> None:
        """As `write`, in a thread."""
        await asyncio.to_thread(self.write, record)


def read_credentials(config: ReplicaConfig) -> Credentials:
    """A replica's signing key, and the replica list in its folder."""
    key = Ed25519PrivateKey.from_private_bytes(Path(config.signing_key).read_bytes())
    replica_list = decode(Path(config.replica_list).read_bytes(), SignedReplicaList)
    return Credentials(key, bytes.fromhex(config.cluster_key), replica_list)


def with_newest_list(own: Credentials, kept: ReplicaListCache) -> Credentials:
    """The credentials with the highest replica list that has been seen; `own` itself if it has that."""
    if kept.refresh().number > own.replicas.number and kept.signed:
        return dataclasses.replace(own, replica_list=kept.signed)
    return own


async def run_signer(config: ReplicaConfig, clock: Clock) -> None:
    """A replica's signer, until it is cancelled. It goes by the highest list in the replica's folder."""
    member, own, kept = config.member, read_credentials(config), config.replica_list_cache()

    def credentials() -> Credentials:
        nonlocal own
        return (own := with_newest_list(own, kept))

    client = Client(member.local_client_url, member.tls.client(), None, kept)
    try:
        disk, record = MemberDisk(member), RecordFile(member.data_dir)
        await Signer(
            client,
            clock,
            record,
            credentials,
            disk.recovery_epoch,
            disk.has_always_been_current,
            has_copy=bool(config.outside_copy),
        ).run()
    finally:
        await client.close()


class Signer:
    """Votes on each write of each feeder's digest. A replica runs one, in a process of its own."""

    def __init__(
        self,
        client: Client,
        clock: Clock,
        disk: RecordStore,
        credentials: Callable[[], Credentials],
        recovery_epoch: Callable[[], int],
        has_always_been_current: Callable[[], bool] = lambda: True,
        has_copy: bool = False,
    ) -> None:
        """A disk that may once have been rolled back can't say that a feeder was never signed for."""
        self._has_always_been_current, self._has_copy = has_always_been_current, has_copy
        self._client, self._clock, self._disk = client, clock, disk
        self._credentials, self._recovery_epoch = credentials, recovery_epoch
        self._record = self._saved = disk.load()
        self._saving, self._vote_slots = asyncio.Lock(), asyncio.Semaphore(AT_ONCE)
        self._turns = defaultdict[str, asyncio.Lock](asyncio.Lock)  # by feeder
        self._settled: dict[str, tuple[int, ...]] = {}  # by feeder: epoch, list, digest's and vote's revision
        self._deadline_s = DEADLINE_S
        self._wakeup = asyncio.Event()
        self._trouble = ""
        self._quiet_looks, self._looked_under = 0, (0, 0)  # and the recovery epoch and list of the last
        # By the last look: a digest with a higher revision than this was written after that time.
        self._written_by: tuple[float, float] = math.inf, -math.inf

    async def run(self) -> NoReturn:
        """Vote on each new outcome, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch(tasks))
            while True:
                is_done = self._may_rest() or await self._look()
                self._quiet_looks *= is_done
                self._deadline_s = DEADLINE_S if is_done else min(1.5 * self._deadline_s, 10.0)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(LOOK_S if is_done else RETRY_S):
                        await self._wakeup.wait()

    def _may_rest(self) -> bool:
        """Whether this look can be left out. The watch reports new outcomes, and lists are on our disk."""
        self._quiet_looks = 0 if self._wakeup.is_set() else self._quiet_looks + 1
        self._wakeup.clear()
        every = min(1 + len(self._settled) // FEEDERS_A_LOOK, SELDOM)
        if (
            self._quiet_looks <= 1
            or self._quiet_looks % (every if self._quiet_looks <= QUIET_LOOKS else SELDOM) == 0
        ):
            return False
        return self._looked_under == (self._recovery_epoch(), self._credentials().replicas.number)

    async def _watch(self, tasks: asyncio.TaskGroup) -> NoReturn:
        """Votes on each feeder that the watch names. Whatever that leaves undone brings on a look."""
        named: set[str] = set()  # whose votes have yet to begin

        async def vote(feeder_id: str) -> None:
            async with self._turns[feeder_id]:
                named.remove(feeder_id)
                self._settled.pop(feeder_id, None)
                if not await self._try_to_vote(feeder_id, may_lag=True) or feeder_id not in self._settled:
                    self._wakeup.set()

        def on_events(digests: list[Item]) -> None:
            for feeder_id in sorted({layout.feeder_of(each.key) for each in digests} - named):
                named.add(feeder_id)
                tasks.create_task(vote(feeder_id))
            if not digests:
                self._wakeup.set()

        with watching_notes(self._client) if self._has_copy else contextlib.nullcontext():
            await keep_watching(self._client, under(layout.DIGESTS), on_events)

    async def _look(self) -> bool:
        """Votes wherever that is due, and returns whether the store answered."""
        before_s = self._clock.now_s()
        try:
            revisions = await self._client.revisions(
                [under(layout.DIGESTS), under(layout.VOTES)], self._deadline_s
            )
        except StoreUnavailable:
            return False
        recovery_epoch, own, due = self._recovery_epoch(), self._credentials(), []
        for feeder_id in (layout.feeder_of(each) for each in revisions if each.startswith(layout.DIGESTS)):
            keys = layout.FeederKeys(feeder_id)
            written = revisions.get(keys.digest), revisions.get(keys.vote(own.public_key))
            if self._settled.get(feeder_id) != (recovery_epoch, own.replicas.number, *written):
                due.append(feeder_id)
        due = [each for each in due if not self._turns[each].locked()]  # The rest are being voted on.
        self._quiet_looks *= not due
        self._looked_under = recovery_epoch, own.replicas.number
        self._written_by = max(revisions.values(), default=0), before_s
        return all(await asyncio.gather(*map(self._vote_in_turn, due)))

    async def _vote_in_turn(self, feeder_id: str) -> bool:
        async with self._turns[feeder_id]:
            return await self._try_to_vote(feeder_id)

    async def _try_to_vote(self, feeder_id: str, *, may_lag: bool = False) -> bool:
        try:
            last = self._record.feeders.get(feeder_id)
            for is_lagging in itertools.chain([may_lag], itertools.repeat(False)):
                with contextlib.suppress(_Overtaken):
                    async with self._vote_slots:
                        ballot = await self._decide(feeder_id, last.round + 1 if last else 1, is_lagging)
                    # It holds no slot meanwhile, so one write of each copy serves every feeder.
                    if ballot and ballot.announced and not await self._may_publish(ballot.announced):
                        return False
                    if ballot:
                        await self._store(ballot)
                    break
        except StoreUnavailable:
            return False
        except (Malformed, OSError) as error:
            if str(error) != self._trouble:
                log.error("can't sign for feeder %s: %s", feeder_id, error, extra={"feeder": feeder_id})
            self._trouble = str(error)
        return True

    async def _may_publish(self, announced: Announced) -> bool:
        """Waits for the copies. A lone replica can't go on without, since no other disk has its store."""
        own = self._credentials()
        names = {each.signing_key: each.name for each in own.replicas.replicas}
        majority = {names[key] for key in names.keys() & announced.signers}
        try:
            async with asyncio.timeout(min(COPY_S, announced.round_s)):
                await until_held(self._client, announced.revision, majority, names.get(own.public_key, ""))
        except TimeoutError:
            return len(names) > 1
        return True

    async def _decide(self, feeder_id: str, likely_round: int, may_lag: bool = False) -> _Ballot | None:
        """Our vote, unless the store has it. A signature is on our disk, and announced if copies need it.

        A read that `may_lag` asks no quorum. Unless that is enough to sign, it raises _Overtaken.
        """
        keys, own = layout.FeederKeys(feeder_id), self._credentials()
        recovery_epoch, before_s = self._recovery_epoch(), self._clock.now_s()
        last, key = self._record.feeders.get(feeder_id), keys.vote(own.public_key)
        gets = [Get(keys.digest), Get(keys.head), under(keys.votes), Get(keys.evidence(likely_round))]
        gets = [replace(each, may_lag=may_lag) for each in (*gets, under(layout.COMING_VOTES + keys.votes))]
        digests, heads, items, early, coming = (await self._client.txn((), gets, (), self._deadline_s)).items
        if not digests or recovery_epoch != self._recovery_epoch():
            return None
        (digest,), after_s = digests, self._clock.now_s()
        if may_lag:  # The digest may have been replaced long ago, before its round began.
            revision, looked_s = self._written_by
            is_newer = digest.revision > revision and self._looked_under[0] == recovery_epoch
            before_s = min(before_s, looked_s) if is_newer else -math.inf
        position = Position(feeder_id, recovery_epoch, digest.created, digest.writes)
        named, head = decode(digest.value, Digest), value_of(heads, Head, None)
        evidence = await self._evidence_of(head, keys, early) if head else None
        seen = DigestRead(
            position, named, head, votes_in(items), before_s, after_s, digest.revision, evidence
        )
        is_first = not last and self._record.is_complete and self._has_always_been_current()
        vote, signed = vote_on(seen, own, last, is_first)
        if may_lag and not vote.signature:
            raise _Overtaken
        if signed:
            await self._remember(feeder_id, signed)
        ours = [each for each in items if each.key == key]
        stored = [  # A signature keeps the list under which it was first made.
            replace(each, replica_list=own.replica_list) if each.signature else each
            for each in votes_in(ours)
        ]
        basis = recovery_epoch, own.replicas.number, digest.revision
        ballot = _Ballot(feeder_id, vote, [unchanged(key, ours)], basis)
        if stored == [vote]:
            self._settle(ballot, ours[0].revision)
            return None
        if not (self._has_copy and head and vote.signature) or is_published(items, head, own):
            return ballot
        found = await announce(self._client, keys, own, head, vote, items + coming, self._deadline_s)
        if found:
            return ballot._replace(
                conditions=[*ballot.conditions, unchanged(keys.digest, digests)], announced=found
            )
        return ballot

    async def _store(self, ballot: _Ballot) -> None:
        """Raises _Overtaken if the vote must be decided again."""
        feeder_id, vote = ballot.feeder_id, ballot.vote
        if ballot.basis[:2] != (self._recovery_epoch(), self._credentials().replicas.number):
            raise _Overtaken
        key = layout.FeederKeys(feeder_id).vote(vote.key)
        writes = Put(key, encode(vote)), Delete(layout.COMING_VOTES + key)
        result = await self._client.txn(ballot.conditions, writes, (), self._deadline_s)
        if not result.succeeded:
            raise _Overtaken
        if vote.refusal not in ("", NOTHING_TO_SIGN):
            message = "not signing the last outcome of feeder %s: %s"
            log.warning(message, feeder_id, vote.refusal, extra={"feeder": feeder_id})
        self._settle(ballot, result.revision)

    def _settle(self, ballot: _Ballot, revision: int) -> None:
        if ballot.vote.signature or ballot.vote.refusal:
            self._settled[ballot.feeder_id] = *ballot.basis, revision

    async def _evidence_of(self, head: Head, keys: layout.FeederKeys, read: list[Item]) -> Evidence | None:
        """The evidence of the head's round, if it can be decoded. It is usually among what was `read`."""
        key = keys.evidence(decode(head.outcome.body, Outcome).round)
        if not read or read[0].key != key:
            (read,) = (await self._client.txn((), [Get(key)], (), self._deadline_s)).items
        with contextlib.suppress(Malformed, zlib.error):
            return evidence_in(read[0].value) if read else None
        return None

    async def _remember(self, feeder_id: str, signed: LastSigned) -> None:
        """Save what has been signed, and wait for the disk. Feeders that wait together share one write."""
        self._record = replace(self._record, feeders=self._record.feeders | {feeder_id: signed})
        async with self._saving:
            if self._saved.feeders.get(feeder_id) != signed:
                await self._disk.save(record := self._record)
                self._saved = record
