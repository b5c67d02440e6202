"""`lowmere recover`, which runs on a replica's machine, from its config."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from lowmere.cli.remote import Json, show

ReplicaToml = Annotated[Path, typer.Argument(help="Any replica's config.", exists=True, dir_okay=False)]


def recover(
    config: ReplicaToml,
    yes: Annotated[bool, typer.Option("--yes", help="Don't ask first.")] = False,
    json: Json = False,
) -> None:
    """Go on from the most advanced log that is left, when a needed replica is gone for good."""
    from lowmere.coordinator.config import read_replica_config
    from lowmere.store.member import recovery

    member = read_replica_config(config).member
    if not yes:
        typer.confirm(
            "Whatever only the silent replicas hold will be lost. Are they gone for good?",
            abort=True,
            err=True,
        )
    source = asyncio.run(recovery.recover(member))
    show({"source": source}, json, f"Going on from the log of {source}.")
