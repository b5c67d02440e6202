"""A backup: the store as of one revision, in one checksummed file.

Every key is copied unless it is listed here, so a new kind of key is backed up without anyone's care.
"""

import asyncio
import contextlib
import glob
import hashlib
import os
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.replica_list import ReplicaList
from lowmere.core.protocol.settings import Settings
from lowmere.errors import UserError
from lowmere.runtime.files import sync_folder
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, under
from lowmere.store.feeder_log import last_outcome
from lowmere.store.votes import has_a_majority, votes_in

MAGIC = b"lowmere backup\n"  # then the SHA-256 of the rest, which begins with its format
MAX_UPLOAD_BYTES = 2 * 2**30  # of a backup that is restored through the API
# These describe the running processes, and would mislead any others.
WORKING = (
    layout.NOTES,
    *(layout.ROOT + name for name in ("digest/", "gap", "log/", "members/", "notice", "owners/", "workers/")),
    *(layout.ROOT + name for name in ("live/", "progress/", "report-counts/", "reports/", "roll/")),
    layout.ROOT + "openadr/",
    layout.FETCH_ERRORS,
)
# These are many, and written only once. So they can be read a page at a time, long after the rest, and
# still as they were then; etcd itself forgets a revision within 30 s.
HISTORY = (layout.UNSIGNED, layout.EVIDENCE, layout.VERSIONS, layout.DRAWS, layout.CHANGES)
# Evidence names every farm: this is all of it for 900, two days for 100,000.
EVIDENCE_FARM_ROUNDS = 5_000_000
PAGE_KEYS = 20_000
DEADLINE_S = 30.0
AGAIN_S = 0.25  # before it is read again, for signatures that were on their way


class Backup(Struct, frozen=True):
    """The store's keys and values at one moment, and whose they are."""

    cluster_id: str
    taken_s: float
    values: dict[str, bytes]  # by key

    @property
    def settings(self) -> Settings:
        """The cluster's settings, as the backup has them."""
        return decode(self.values[layout.SETTINGS], Settings)

    def with_timetable_of(self, replicas: ReplicaList) -> "Backup":
        """The backup, with this list's timetable if rounds have been skipped since. Farms go by that."""
        if not replicas.epochs:
            return self
        epoch_s = min(self.settings.epoch_s, replicas.timetable(self.settings.timetable).epoch_s)
        moved = {layout.SETTINGS: encode(replace(self.settings, epoch_s=epoch_s))}
        return replace(self, values=self.values | moved)


def pack(backup: Backup) -> bytes:
    """A backup as the bytes of its file."""
    body = encode(backup)
    return b"".join([MAGIC, hashlib.sha256(body).digest(), body])


def save(file: Path, backup: Backup) -> None:
    """Writes a file that only its owner can read. A crash leaves the earlier backup or the new one."""
    file = file.resolve()
    with tempfile.TemporaryDirectory(prefix=f".{file.name}.", dir=file.parent) as folder:
        descriptor, draft = tempfile.mkstemp(dir=folder)
        with os.fdopen(descriptor, "wb") as opened:
            opened.write(pack(backup))
            opened.flush()
            os.fsync(descriptor)
        Path(draft).replace(file)
    sync_folder(file.parent)


def remove_drafts(file: Path) -> None:
    """Deletes what crashes in `save` have left. Nobody else may be saving that file."""
    file = file.resolve()
    for draft in file.parent.glob(f".{glob.escape(file.name)}.????????/tmp????????"):
        with contextlib.suppress(OSError):
            draft.unlink()
            draft.parent.rmdir()


def read_file(file: Path) -> bytes:
    """A backup file's bytes. Raises OSError, or UserError if it is damaged or is no backup.

    The checksum is checked first, a block at a time, so a wrong file of any size takes no memory. That takes
    seconds for each GiB, so it is skipped for a file that does not even begin with a backup's first field.
    """
    with file.open("rb") as opened:
        if (start := opened.read(128)).startswith(MAGIC) and b"cluster_id" not in start:
            raise UserError("the backup is damaged or cut short: it names no cluster")
        opened.seek(0)
        _check_head(opened.read(len(MAGIC) + 32), lambda: hashlib.file_digest(opened, "sha256").digest())
        opened.seek(0)
        return opened.read()


def _check_head(head: bytes, digest_of_rest: Callable[[], bytes]) -> None:
    if not head.startswith(MAGIC):
        raise UserError("this is not a Lowmere backup")
    if head.removeprefix(MAGIC) != digest_of_rest():
        raise UserError("the backup is damaged or cut short: its checksum is wrong")


def unpack(data: bytes) -> Backup:
    """The backup in a file's bytes. Raises UserError if it is damaged, or is no backup."""
    head, body = data[: len(MAGIC) + 32], data[len(MAGIC) + 32 :]
    _check_head(head, lambda: hashlib.sha256(body).digest())
    try:
        backup = decode(body, Backup)
        decode(backup.values.get(layout.SETTINGS, b""), Settings)
        decode(backup.values.get(layout.FEEDERS, b""), dict[str, int])
        for key, value in backup.values.items():
            if not key.startswith(layout.ROOT) or key.startswith(WORKING):
                raise Malformed(f"it holds the key {key[:100]}")
            if key.startswith(layout.HEADS):
                last_outcome(value)
    except Malformed as error:
        raise UserError(f"the backup can't be read: {error}") from None
    return backup


async def read_store(client: Client, votes_wait_s: float = 0.0) -> dict[str, bytes]:
    """The values to back up, by key, all as of one revision. Rounds go on meanwhile.

    For `votes_wait_s` it looks for a revision at which every version is signed, since a restore can't tell
    what became of one that was not.
    """
    for waits_left in reversed(range(1 + int(votes_wait_s / AGAIN_S))):
        present = await client.txn((), _all_but([*WORKING, *HISTORY]), deadline_s=DEADLINE_S)
        values = {item.key: item.value for items in present.items for item in items}
        if not (waits_left and any(awaiting_votes(values))):
            break
        await asyncio.sleep(AGAIN_S)
    for span in (under(layout.CHANGES), under(layout.UNSIGNED), *_feeders_history(values)):
        values |= await read_span(client, span, present.revision)
    for keys in map(layout.FeederKeys, _sizes(values)):  # Later ones too, since each replaces its day's last.
        values |= await read_span(client, Get(keys.draws(0), keys.draws(layout.LAST)))
    return values


async def read_store_again(client: Client, known: Mapping[str, bytes]) -> dict[str, bytes]:
    """As `read_store`, given what an earlier read found, with no restore since. It reads little history.

    History that has since expired or been packed stays as it was `known`.
    """
    last_change = max((key for key in known if key.startswith(layout.CHANGES)), default=layout.CHANGES)
    gets = [
        *_all_but([*WORKING, *HISTORY, layout.CLAIMS]),
        under(layout.UNSIGNED),
        Get(last_change, under(layout.CHANGES).end),
    ]
    claims: set[str] = set()  # the prefixes of those that may have changed: they do so with their register
    while True:
        present = await client.txn((), [*gets, *map(under, claims)], deadline_s=DEADLINE_S)
        values = {item.key: item.value for items in present.items for item in items}
        feeders = list(map(layout.FeederKeys, _sizes(known) | _sizes(values)))
        changed = {each.claims for each in feeders if values.get(each.register) != known.get(each.register)}
        if changed <= claims:
            break
        claims |= changed
    decided = [each for each in feeders if values.get(each.head) != known.get(each.head)]
    if (last_change in known) != (last_change in values) or not all(
        _follows(values.get(each.head), known.get(each.head)) for each in decided
    ):
        return await read_store(client)
    days: dict[str, set[int]] = {}  # of each feeder's draws, of which only the last two are still written
    for key in (key for key in known if key.startswith(layout.DRAWS)):
        days.setdefault(layout.feeder_of(key.rsplit("/", 2)[0]), set()).add(layout.day_of(key))
    spans, recent_draws = [], []
    for keys in feeders:
        recent = sorted(days.get(layout.feeder_of(keys.head), set()) | {0})[-2:]
        spans.append(Get(keys.draws(recent[0]), keys.draws(layout.LAST)))
        recent_draws += [keys.draws(day) for day in recent]
    for keys in decided:
        first = last_outcome(known[keys.head]).round + 1 if keys.head in known else 0
        spans += [Get(key(first), key(layout.LAST)) for key in (keys.evidence, keys.version)]
    rounds = (await client.txn((), spans, deadline_s=DEADLINE_S)).items if spans else []
    values |= {
        each.key: each.value
        for items in rounds
        for each in items
        if each.revision <= present.revision or each.key.startswith(layout.DRAWS)
    }
    kept, read = tuple({*HISTORY, layout.CLAIMS} - {layout.UNSIGNED}), {*claims, *recent_draws}
    return {
        key: known[key] for key in known if key.startswith(kept) and key[: key.rfind("/") + 1] not in read
    } | values


def _follows(head: bytes | None, earlier: bytes | None) -> bool:
    """Whether rounds have only been added between two of a feeder's heads."""
    if not head or any(decode(each, Head).withdrawn_from for each in (head, earlier) if each):
        return False
    return not earlier or last_outcome(earlier).round < last_outcome(head).round


def awaiting_votes(values: Mapping[str, bytes]) -> Iterator[layout.FeederKeys]:
    """The feeders whose last round made a version that, by these values, no majority has signed."""
    values = heads_and_votes(values)
    feeders = (layout.FeederKeys(layout.feeder_of(key)) for key in values if key.startswith(layout.HEADS))
    return (keys for keys in feeders if awaits_votes(keys, values))


def awaits_votes(keys: layout.FeederKeys, values: Mapping[str, bytes]) -> bool:
    """Whether this is one of those feeders."""
    if not last_outcome(values[keys.head]).published:
        return False
    votes = votes_in([Item(key, values[key], 0) for key in values if key.startswith(keys.votes)])
    head = decode(values[keys.head], Head)
    return not has_a_majority(votes, head, lambda listed: decode(listed.body, ReplicaList))


def heads_and_votes(values: Mapping[str, bytes]) -> dict[str, bytes]:
    """The few values that say how each feeder's last round ended."""
    return {
        key: values[key] for key in values if key.startswith((layout.HEADS, layout.VOTES, layout.UNSIGNED))
    }


async def read_span(client: Client, span: Get, revision: int = 2**63) -> dict[str, bytes]:
    """The values in a range, read a page at a time, without those written after `revision`.

    A later pack of old digests is taken, since it may have replaced keys that were yet to be read.
    """
    items = await read_items(client, span)
    return {item.key: item.value for item in items if item.revision <= revision or layout.is_pack(item.key)}


async def read_items(client: Client, span: Get) -> list[Item]:
    """The items in a range, read a page at a time."""
    items: list[Item] = []
    first = span.key
    while True:
        (page,) = (await client.txn((), [Get(first, span.end, PAGE_KEYS)], deadline_s=DEADLINE_S)).items
        items += page
        if len(page) < PAGE_KEYS:
            return items
        first = page[-1].key + "\0"


def _all_but(prefixes: Iterable[str]) -> list[Get]:
    whole, holes = under(layout.ROOT), [under(prefix) for prefix in sorted(prefixes)]
    firsts = [whole.key, *(str(hole.end) for hole in holes)]
    return [Get(*span) for span in zip(firsts, [*(hole.key for hole in holes), whole.end], strict=True)]


def backed_up_rounds(values: Mapping[str, bytes]) -> int:
    """For how many of each feeder's last rounds a backup holds the evidence."""
    return EVIDENCE_FARM_ROUNDS // max(sum(_sizes(values).values()), 1)


def _sizes(values: Mapping[str, bytes]) -> dict[str, int]:
    return decode(values[layout.FEEDERS], dict[str, int]) if layout.FEEDERS in values else {}


def _feeders_history(values: dict[str, bytes]) -> Iterable[Get]:
    rounds = backed_up_rounds(values)
    for key in [key for key in values if key.startswith(layout.HEADS)]:
        keys, last = layout.FeederKeys(layout.feeder_of(key)), last_outcome(values[key]).round
        yield Get(keys.evidence(max(last - rounds, 0)), keys.evidence(layout.LAST))
        yield Get(keys.version(0), keys.version(layout.LAST))
