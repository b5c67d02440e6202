"""A backup: the store as of one revision, in one checksummed file.

An outside copy is a backup too: a `record_log` of one, and then of each batch of changes to it.
"""

import asyncio
import contextlib
import hashlib
import io
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import BinaryIO
from urllib.parse import unquote

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.replica_list import ReplicaList
from lowmere.core.protocol.settings import Settings
from lowmere.errors import UserError
from lowmere.store import layout, record_log
from lowmere.store.client import Client, Item
from lowmere.store.feeder_log import last_outcome
from lowmere.store.follower import WORKING, Changes, StoreFollower, apply
from lowmere.store.votes import has_a_majority, votes_in

MAGIC = b"lowmere backup\n"  # then the SHA-256 of the rest, which begins with its format
MAX_UPLOAD_BYTES = 2 * 2**30  # of a backup that is restored through the API
# A restore only adds to these.
HISTORY = (layout.UNSIGNED, layout.EVIDENCE, layout.VERSIONS, layout.DRAWS, layout.SEGMENTS, layout.CHANGES)
_ENDINGS = layout.HEADS, layout.VOTES
_PAST = layout.UNSIGNED, layout.EVIDENCE, layout.VERSIONS, layout.DRAWS
AGAIN_S = 0.25  # before it is read again, for signatures that were on their way
BLOCK_BYTES = 2**20

OnBlock = Callable[[bool], None]  # is called as a file is read, with whether more is to come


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


class Appended(Struct, frozen=True):
    """One batch of changes in an outside copy."""

    taken_s: float
    changes: Changes


def pack(backup: Backup) -> bytes:
    """A backup as the bytes of its file."""
    body = encode(backup)
    return b"".join([MAGIC, hashlib.sha256(body).digest(), body])


def save(file: Path, backup: Backup) -> None:
    """Writes a file that only its owner can read. A crash leaves the earlier backup or the new one."""
    with record_log.replacing(file) as opened:
        opened.write(pack(backup))


def read_file(file: Path, on_block: OnBlock = lambda _: None) -> bytes:
    """The bytes of a plain backup or an outside copy. Raises OSError, or UserError as `read_checked` does."""
    with file.open("rb") as opened:
        return read_checked(opened, on_block)


def read_checked(opened: BinaryIO, on_block: OnBlock = lambda _: None) -> bytes:
    """All of a file's bytes. Raises UserError if it is a damaged backup, or is none.

    The checksum is checked first, a block at a time, so a wrong file of any size takes no memory. That takes
    seconds for each GiB, so it is skipped for a file that does not even begin with a backup's first field.
    """
    if (start := opened.read(128)).startswith(MAGIC) and b"cluster_id" not in start:
        raise UserError("the backup is damaged or cut short: it names no cluster")
    opened.seek(0)
    if not start.startswith(record_log.MAGIC):
        _check_head(opened.read(len(MAGIC) + 32), lambda: _digest_of_rest(opened, on_block))
        opened.seek(0)
    whole = io.BytesIO()
    whole.writelines(_blocks(opened, on_block))
    on_block(False)
    return whole.getvalue()


def _digest_of_rest(opened: BinaryIO, on_block: OnBlock) -> bytes:
    digest = hashlib.sha256()
    for block in _blocks(opened, on_block):
        digest.update(block)
    return digest.digest()


def _blocks(opened: BinaryIO, on_block: OnBlock) -> Iterator[bytes]:
    while block := opened.read(BLOCK_BYTES):
        on_block(True)
        yield block


def _check_head(head: bytes, digest_of_rest: Callable[[], bytes]) -> None:
    if not head.startswith(MAGIC):
        raise UserError("this is not a Lowmere backup")
    if head.removeprefix(MAGIC) != digest_of_rest():
        raise UserError("the backup is damaged or cut short: its checksum is wrong")


def unpack(data: bytes) -> Backup:
    """The backup in a file's bytes. Raises UserError if it is damaged, or is no backup."""
    try:
        backup = _replayed(data) if data.startswith(record_log.MAGIC) else _checked(data)
        check_values(dict.fromkeys((layout.SETTINGS, layout.FEEDERS), b"") | backup.values)
    except Malformed as error:
        raise UserError(f"the backup can't be read: {error}") from None
    return backup


def _checked(data: bytes) -> Backup:
    head, body = data[: len(MAGIC) + 32], data[len(MAGIC) + 32 :]
    _check_head(head, lambda: hashlib.sha256(body).digest())
    return decode(body, Backup)


def _replayed(data: bytes) -> Backup:
    first, *later = record_log.records_in(data)
    backup = decode(bytes(first), Backup)
    for batch in (decode(bytes(each), Appended) for each in later):
        apply(batch.changes, backup.values)
        backup = replace(backup, taken_s=batch.taken_s)
    return replace(backup, values=dict(sorted(backup.values.items())))


def check_values(values: Mapping[str, bytes | None]) -> None:
    """Raises Malformed if a backup with these values, or without those that are None, can't be restored."""
    for key, value in values.items():
        if not key.startswith(layout.ROOT) or key.startswith(WORKING):
            raise Malformed(f"it holds the key {key[:100]}")
        if key in (layout.SETTINGS, layout.FEEDERS):
            decode(value or b"", Settings if key == layout.SETTINGS else dict[str, int])
        elif key.startswith(layout.HEADS) and value is not None:
            last_outcome(value)


async def read_store(client: Client, votes_wait_s: float = 0.0) -> dict[str, bytes]:
    """The values to back up, by key, all as of one revision. Rounds go on meanwhile.

    For `votes_wait_s` it looks for a revision at which every version is signed, since a restore can't tell
    what became of one that was not.
    """
    with contextlib.closing(StoreFollower(client)) as store:
        await store.advance()
        for _ in range(int(votes_wait_s / AGAIN_S)):
            if not any(awaiting_votes(store.values)):
                break
            await asyncio.sleep(AGAIN_S)
            await store.advance()
        return dict(sorted(store.values.items()))


def awaiting_votes(values: Mapping[str, bytes]) -> Iterator[layout.FeederKeys]:
    """The feeders whose last round made a version that, by these values, no majority has signed."""
    endings = per_feeder(values, _ENDINGS).items()
    return (keys for keys, own in endings if keys.head in own and awaits_votes(keys, own))


def awaits_votes(keys: layout.FeederKeys, values: Mapping[str, bytes]) -> bool:
    """Whether this is one of those feeders."""
    if not last_outcome(values[keys.head]).published:
        return False
    votes = votes_in([Item(key, values[key], 0) for key in values if key.startswith(keys.votes)])
    head = decode(values[keys.head], Head)
    return not has_a_majority(votes, head, lambda listed: decode(listed.body, ReplicaList))


def per_feeder(
    values: Mapping[str, bytes], kinds: tuple[str, ...] = (*_ENDINGS, *_PAST)
) -> defaultdict[layout.FeederKeys, dict[str, bytes]]:
    """Each feeder's head, votes and history; or only its keys of these kinds."""
    named: dict[str, dict[str, bytes]] = defaultdict(dict)
    for key in values:
        if key.startswith(kinds):
            named[key.split("/", 4)[3]][key] = values[key]
    return defaultdict(dict, {layout.FeederKeys(unquote(name)): own for name, own in named.items()})
