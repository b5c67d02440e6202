"""`lowmere status` and `lowmere recover`. Both run on a replica's machine, from its config."""

import asyncio
from pathlib import Path
from typing import Annotated

import msgspec
import typer

ReplicaToml = Annotated[Path, typer.Argument(help="Any replica's config.", exists=True, dir_okay=False)]


def status(config: ReplicaToml, json: Annotated[bool, typer.Option("--json")] = False) -> None:
    """Say whether rounds are running, and if not, why and what to do.

    Exits with 0 if all is well, 1 if rounds run but something needs attention, and 3 if they don't run.
    """
    from lowmere.coordinator.config import read_replica_config
    from lowmere.coordinator.health import examine

    health = asyncio.run(examine(read_replica_config(config)))
    if json:
        typer.echo(msgspec.json.encode(health))
    else:
        typer.echo("Rounds are running." if health.running else "Rounds are NOT running.")
        for problem in health.problems:
            typer.echo(f"  ! {problem}")
        for replica in health.replicas:
            workers = "" if replica.workers is None else f" Workers: {replica.workers}."
            typer.echo(f"replica {replica.name}: {replica.sentence}{workers}")
        for feeder in health.feeders:
            typer.echo(
                f"feeder {feeder.feeder_id} on {feeder.owner or 'no worker'}: version {feeder.version}; "
                f"round {feeder.round} checked {feeder.checked} of {feeder.farms} farms, {feeder.reason}"
            )
            if feeder.suspects:
                typer.echo(f"  bad messages came from {', '.join(feeder.suspects[:20])}")
    raise typer.Exit(3 if not health.running else 1 if health.problems else 0)


def recover(
    config: ReplicaToml, yes: Annotated[bool, typer.Option("--yes", help="Don't ask first.")] = False
) -> None:
    """Go on from the most advanced log that is left, when a needed replica is gone for good."""
    from lowmere.coordinator.config import read_replica_config
    from lowmere.store import recovery

    member = read_replica_config(config).member
    if not yes:
        typer.confirm(
            "Whatever only the silent replicas hold will be lost. Are they gone for good?", abort=True
        )
    typer.echo(f"Going on from the log of {asyncio.run(recovery.recover(member))}.")
