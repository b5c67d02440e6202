"""Raft's InstallSnapshot between two stopped members, for one whose log ends before the other's begins.

The files are left as etcd leaves them when a leader has sent it a snapshot, and it takes them up at its next
start. Until the last write to the log they count for nothing, so a power cut loses none of the old log.
"""

import asyncio
from pathlib import Path

from aiohttp import web
from msgspec import Struct

from lowmere.core.protocol.codec import decode, encode
from lowmere.runtime.files import write_atomically
from lowmere.store.etcd import wal
from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.database import check_database, check_snapshot
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.status import SupervisorClient
from lowmere.store.etcd.wal_records import Damaged
from lowmere.store.record_log import replacing

BLOCK_BYTES = 2**20  # It holds both of the database's meta pages, one of which each commit rewrites.


class Snapshot(Struct, frozen=True):
    """A member's last snapshot, but for its database."""

    start: wal.Start
    file: bytes  # etcd's, which holds the members


def _file_of(disk: MemberDisk, start: wal.Start) -> Path:
    return disk.snap_dir / f"{start.term:016x}-{start.index:016x}.snap"


async def send_snapshot(disk: MemberDisk, _: web.Request) -> web.Response:
    """Answers with the `Snapshot` that this member's log starts from."""
    try:
        start = await asyncio.to_thread(wal.start_of, disk.wal_dir)
        return web.Response(body=encode(Snapshot(start, _file_of(disk, start).read_bytes())))
    except (ValueError, Damaged, OSError) as error:
        return web.Response(status=400, text=str(error))


async def send_database(disk: MemberDisk, request: web.Request) -> web.StreamResponse:
    """Answers with this member's database. It is cut short if etcd has written to that meanwhile."""
    try:
        path = await asyncio.to_thread(disk.database_to_start_from)
        file = path.open("rb", buffering=0)
    except (ValueError, Damaged, OSError) as error:
        return web.Response(status=400, text=str(error))
    with file:
        await (response := web.StreamResponse()).prepare(request)
        first = block = file.read(BLOCK_BYTES)
        while block:
            await response.write(block)
            block = await asyncio.to_thread(file.read, BLOCK_BYTES)
        file.seek(0)
        if file.read(BLOCK_BYTES) != first and request.transport:
            request.transport.abort()
    return response


async def install(disk: MemberDisk, link: SupervisorClient, source: Peer, log: wal.Log) -> None:
    """Gives our stopped member the snapshot that the source's `log` starts from.

    Raises StoreUnavailable, or ValueError or Damaged if what comes is not that snapshot.
    """
    snapshot = decode(await link.fetch(f"{source.supervisor_url}/snapshot", name=source.name), Snapshot)
    if (start := snapshot.start).index != log.snapshot_index:
        raise ValueError("that log has changed")
    check_snapshot(_file_of(disk, start).name, snapshot.file)
    with replacing(disk.received_database(start.index)) as file:
        await link.fetch(f"{source.supervisor_url}/database", name=source.name, save_to=file)
        file.flush()
        if await asyncio.to_thread(check_database, Path(file.name), log) < start.index:
            raise Damaged("that database is older than its snapshot")
    write_atomically(_file_of(disk, start), snapshot.file, 0o600)
    await asyncio.to_thread(wal.start_afresh, disk.wal_dir, start, log)
