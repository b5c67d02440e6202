"""`lowmere replica` and `lowmere recover`, which run on a replica's machine, from its config."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from lowmere.cli.remote import Json, show
from lowmere.logs import log_to_stderr

ReplicaToml = Annotated[Path, typer.Argument(help="A replica's config.", dir_okay=False)]


def replica(config: ReplicaToml) -> None:
    """Run one replica: an etcd member, its supervisor, and coordinator workers."""
    from lowmere.admin.replica import run_replica
    from lowmere.config import naming
    from lowmere.coordinator.config import read_replica_config
    from lowmere.coordinator.preflight import check_replica

    parsed = read_replica_config(config)
    with naming(config):
        check_replica(parsed)
    log_to_stderr(parsed.member.name)
    run_replica(parsed)


def recover(
    config: ReplicaToml,
    yes: Annotated[bool, typer.Option("--yes", help="Don't ask first.")] = False,
    json: Json = False,
) -> None:
    """Go on from the most advanced log that is left, when a needed replica is gone for good."""
    from lowmere.coordinator.config import read_replica_config
    from lowmere.etcd import recovery

    member = read_replica_config(config).member
    if not yes:
        typer.confirm(
            "Whatever only the silent or damaged replicas hold will be lost. Are they gone for good?",
            abort=True,
            err=True,
        )
    source = asyncio.run(recovery.recover(member))
    show({"source": source}, json, f"Going on from the log of {source}.")
