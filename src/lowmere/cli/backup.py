"""`lowmere backup` and `lowmere restore`."""

import os
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lowmere.cli.remote import OPERATOR_TOML, Json, OperatorToml, ask, show
from lowmere.errors import Unavailable, UserError
from lowmere.files import sync_folder

if TYPE_CHECKING:
    from lowmere.store.backup import Backup
    from lowmere.store.restore import Restored

File = Annotated[Path, typer.Argument(help="The backup.", dir_okay=False)]


def backup(file: File, config: OperatorToml = OPERATOR_TOML, json: Json = False) -> None:
    """Copy the store to a file, while rounds go on. An earlier backup there is replaced."""
    from lowmere.store.backup import MAGIC, unpack

    try:
        if file.exists():
            with file.open("rb") as old:
                if not MAGIC.startswith(old.read(len(MAGIC))):
                    raise UserError(f"{file} is not a backup, so it was not replaced")
        data = ask(config, "GET", "/api/v1/backup", into=bytes)
        taken = unpack(data)
        _save(file, data)
    except OSError as error:
        raise UserError(f"can't write {file}: {error.strerror}") from None
    facts = {"file": str(file), "cluster_id": taken.cluster_id, "keys": len(taken.values), "bytes": len(data)}
    show(facts, json, f"Backed up cluster {taken.cluster_id} to {file} ({len(data):,} bytes).")


def restore(
    file: File,
    replica: Annotated[
        Path | None,
        typer.Option(help="This machine's replica.toml, when all disks are lost and nobody can log in."),
    ] = None,
    force: Annotated[bool, typer.Option("--force", help="Even if it undoes later changes.")] = False,
    yes: Annotated[bool, typer.Option("--yes", help="Don't ask first.")] = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Put back a backup's tariffs and caps, and whatever the store has lost. If interrupted, run it again."""
    import asyncio

    from lowmere.store.backup import unpack
    from lowmere.store.restore import Restored

    try:
        data = file.read_bytes()
    except OSError as error:
        raise UserError(f"can't read {file}: {error.strerror}") from None
    saved = unpack(data)
    if not yes:
        typer.confirm(
            "Temporary caps that were set since the backup will be gone. Go on?", abort=True, err=True
        )
    if replica:
        done = asyncio.run(_restore_here(replica, saved, force))
    else:
        done = ask(config, "POST", f"/api/v1/restore?force={force}", data, into=Restored)
    what = (
        "Restored everything as of {}. Make any later changes again: farms, revocations, logins and caps."
        if done.whole
        else "Restored the tariffs and caps as of {}. Farms, logins and orders stay as they were just now."
    ).format(f"{done.taken:%Y-%m-%d %H:%M:%S}Z")
    show(
        done,
        json,
        f"{what}\nRounds go on with round {done.first_round}, at {done.resumes:%Y-%m-%d %H:%M:%S}Z.",
    )


async def _restore_here(path: Path, saved: "Backup", force: bool) -> "Restored":
    """The replica's own certificate stands in for a login."""
    import time

    from lowmere.coordinator.config import read_replica_config
    from lowmere.coordinator.heartbeat import check_clock
    from lowmere.etcd.member_list import current_peers
    from lowmere.etcd.recovery import found_again
    from lowmere.store.client import Client, StoreUnavailable
    from lowmere.store.restore import check_cluster, restore

    member = read_replica_config(path).member
    check_cluster(saved, member.cluster_id)
    client = Client(member.local_client_url, member.tls.client(), member.deadline_s)
    try:
        recovery_epoch = await found_again(member)
        await check_clock(client, len(current_peers(member)))
        return await restore(
            client, saved, f"replica {member.name}", time.time(), force=force, recovery_epoch=recovery_epoch
        )
    except StoreUnavailable as error:
        raise Unavailable(f"{error}; run the restore again") from None
    finally:
        await client.close()


def _save(file: Path, data: bytes) -> None:
    """A crash leaves the earlier backup or the new one. Only its owner can read it."""
    with tempfile.TemporaryDirectory(prefix=f".{file.name}.", dir=file.parent) as folder:
        descriptor, draft = tempfile.mkstemp(dir=folder)
        with os.fdopen(descriptor, "wb") as opened:
            opened.write(data)
            opened.flush()
            os.fsync(descriptor)
        Path(draft).replace(file)
    sync_folder(file.parent)
