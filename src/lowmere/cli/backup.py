"""`lowmere backup`, `lowmere restore` and `lowmere recover`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lowmere.cli.remote import ApiClient, Json, ReplicaToml, complain, show
from lowmere.errors import Unavailable
from lowmere.operator.backup import checked_backup

if TYPE_CHECKING:
    from lowmere.store.backup_file import OpenBackup
    from lowmere.store.restored import Restored

WORKERS_START_S = 60.0  # A restore may be run as soon as the replicas have been started.
File = Annotated[Path, typer.Argument(help="The backup.", dir_okay=False)]
Yes = Annotated[bool, typer.Option("--yes", help="Don't ask first.")]


def backup(api: ApiClient, file: File) -> None:
    """Copy the store to a file, while rounds go on. An earlier backup there is replaced.

    Exits with 1 if the backup lacks some old history.
    """
    made = api.client.backup(file)
    api.show(made, f"Backed up cluster {made.cluster_id} to {file} ({made.bytes:,} bytes).")
    if made.missing_history:
        raise typer.Exit(1)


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

    def consent() -> None:
        if not yes:
            question = "Prices that were changed since the backup will go back. Go on?"
            typer.confirm(question, abort=True, err=True)

    if replica:
        with checked_backup(file, complain) as saved:
            consent()
            done = asyncio.run(_restore_here(replica, saved, force))
    else:
        done = api.client.restore(file, force=force, consent=consent)
    what = (
        "Restored everything as of {}. Make any later changes again: farms, revocations, logins and caps."
        if done.whole
        else "Restored the tariffs and caps as of {}. Later caps, farms, holidays, logins and overrides "
        "all stay. So do prices for times at which the backup has none; `tariff unload` drops those."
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
