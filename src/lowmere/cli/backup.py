"""`lowmere backup`, `lowmere restore` and `lowmere recover`."""

import contextlib
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lowmere.cli.remote import ApiClient, Json, ReplicaToml, show
from lowmere.errors import Unavailable, UserError
from lowmere.runtime.files import writing

if TYPE_CHECKING:
    from lowmere.store.backup import Backup
    from lowmere.store.backup_file import OpenBackup
    from lowmere.store.restore import Restored

WORKERS_START_S = 60.0  # A restore may be run as soon as the replicas have been started.
File = Annotated[Path, typer.Argument(help="The backup.", dir_okay=False)]
Yes = Annotated[bool, typer.Option("--yes", help="Don't ask first.")]


def backup(api: ApiClient, file: File) -> None:
    """Copy the store to a file, while rounds go on. An earlier backup there is replaced."""
    from lowmere.store.backup_file import read_backup
    from lowmere.store.record_log import replacing

    with writing(file):
        if file.exists() and not _is_a_backup(file):
            raise UserError(f"{file} is not a backup, so it was not replaced")
        with replacing(file) as draft:
            api.ask("GET", "backup", into=bytes, save_to=draft)
            draft.seek(0)
            new = read_backup(draft)
            if file.exists() and file.stat().st_size and (kept := _keep_if_it_has_more(file, new)):
                typer.echo(f"lowmere: the earlier {kept}", err=True)
    _warn_of_missing_history(file, new)
    taken = new.backup
    result = {"file": str(file), "cluster_id": taken.cluster_id, "keys": len(taken.values), "bytes": new.size}
    api.show(result, f"Backed up cluster {taken.cluster_id} to {file} ({new.size:,} bytes).")


def _keep_if_it_has_more(file: Path, new: "OpenBackup") -> str:
    from lowmere.store.backup_file import open_backup
    from lowmere.store.divergence import keep_if_it_has_more
    from lowmere.store.segments import any_of

    with contextlib.ExitStack() as stack:
        sources = [new.source]

        def read() -> "Backup":
            old = stack.enter_context(open_backup(file))
            sources.append(old.source)
            if any(map(old.source, new.lacking)):
                raise UserError("it holds history that no replica could give")
            return old.backup

        return keep_if_it_has_more(file, read, new.backup, any_of(sources))


def _warn_of_missing_history(file: Path, opened: "OpenBackup") -> None:
    if opened.lacking:
        typer.echo(
            f"lowmere: {file} names {len(opened.lacking):,} files of old history that it does not hold. "
            "Nothing else is affected; see `lowmere status`",
            err=True,
        )


def restore(
    api: ApiClient,
    file: File,
    replica: Annotated[
        Path | None,
        typer.Option(help="This machine's replica.toml, when all disks are lost and nobody can log in."),
    ] = None,
    force: Annotated[
        bool, typer.Option("--force", help="Restore even if that undoes later changes.")
    ] = False,
    yes: Yes = False,
) -> None:
    """Put back a backup's tariffs and caps, and whatever the store has lost. If interrupted, run it again."""
    import asyncio

    from lowmere.store.backup import MAX_UPLOAD_BYTES
    from lowmere.store.backup_file import as_one_file, open_backup
    from lowmere.store.restore import Restored

    def check_size(size: int) -> None:
        if not replica and size > MAX_UPLOAD_BYTES:
            raise UserError(
                f"{file} is larger than the {MAX_UPLOAD_BYTES >> 30} GiB that the API takes; "
                "if it is a backup, restore it on a replica's machine, with --replica"
            )

    with contextlib.ExitStack() as stack:
        try:
            check_size(file.stat().st_size)
            saved = stack.enter_context(open_backup(file))
        except OSError as error:
            raise UserError(f"can't read {file}: {error.strerror}") from None
        except MemoryError:
            raise UserError(f"{file} does not fit in this machine's memory") from None
        check_size(saved.size)
        _warn_of_missing_history(file, saved)
        if not yes:
            typer.confirm(
                "Prices that were changed since the backup will go back. Go on?", abort=True, err=True
            )
        if replica:
            done = asyncio.run(_restore_here(replica, saved, force))
        else:
            done = api.ask("POST", f"restore?force={force}", as_one_file(saved), into=Restored)
    what = (
        "Restored everything as of {}. Make any later changes again: farms, revocations, logins and caps."
        if done.whole
        else "Restored the tariffs and caps as of {}. Later caps, farms, logins and overrides all stay. "
        "So do prices for times at which the backup has none; `tariff unload` drops those."
    ).format(f"{done.taken:%Y-%m-%d %H:%M:%S}Z")
    resumes = f"Rounds go on with round {done.first_round}, at {done.resumes:%Y-%m-%d %H:%M:%S}Z."
    if not done.skips_rounds:
        resumes = "Rounds go on."
    if done.awaits_review:
        resumes = "It may hold what a thief wrote, so no round runs until `lowmere replicas confirm`."
    if done.token:
        resumes += f"\nNone of its logins is trusted. Put this new token in operator.toml: {done.token}"
    api.show(done, f"{what}\n{resumes}")


def recover(config: ReplicaToml, yes: Yes = False, json: Json = False) -> None:
    """Go on from the most advanced log that is left, when a needed replica is gone for good."""
    import asyncio

    from lowmere.replica.config import read_replica_config
    from lowmere.store.etcd import recovery

    member = read_replica_config(config).member
    if not yes:
        typer.confirm(
            "Whatever only the silent or damaged replicas hold will be lost. Are they gone for good?",
            abort=True,
            err=True,
        )
    source = asyncio.run(recovery.recover(member))
    show({"source": source}, json, f"Going on from the log of {source}.")


async def _restore_here(path: Path, opened: "OpenBackup", force: bool) -> "Restored":
    """Restores through this machine's replica, whose certificate stands in for a login."""
    import asyncio

    from msgspec.structs import replace

    from lowmere.replica.config import read_replica_config
    from lowmere.replica.history import History
    from lowmere.replica.ownership.heartbeat import check_clock
    from lowmere.store.after_theft import add_login_if_none, for_review
    from lowmere.store.client import Client, StoreUnavailable
    from lowmere.store.etcd.member_list import current_peers
    from lowmere.store.etcd.recovery import found_again
    from lowmere.store.restore import check_cluster, restore
    from lowmere.store.segments import any_of

    member = (config := read_replica_config(path)).member
    history = History(config)
    check_cluster(saved := opened.backup, member.cluster_id)
    saved = saved.with_timetable_of(listed := config.replica_list_cache().replicas)
    saved = for_review(saved, listed, bytes.fromhex(config.cluster_key), force=force)
    client = Client(
        member.local_client_url, member.tls.client(), member.deadline_s, config.replica_list_cache()
    )
    try:
        recovery_epoch = await found_again(member)
        await check_clock(client, len(current_peers(member)), WORKERS_START_S)
        who = f"replica {member.name}"
        source = any_of([opened.source, history.source_with(saved.values)])
        done = await restore(
            client, saved, who, time.time(), force=force, recovery_epoch=recovery_epoch, source=source
        )
        # Rounds need none of the history, so they go on while it is copied.
        await asyncio.to_thread(history.take_in, saved.values, opened.source)
        return replace(done, token=await add_login_if_none(client, who))
    except StoreUnavailable as error:
        raise Unavailable(f"{error}; run the restore again") from None
    finally:
        await client.close()


def _is_a_backup(file: Path) -> bool:
    """Whether it is a regular file that begins as a backup does, or is empty."""
    from lowmere.store.backup_file import is_backup

    if not file.is_file():
        return False
    with file.open("rb") as old:
        return is_backup(old.read(128))
