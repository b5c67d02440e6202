"""`lowmere farm join`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from lowmere.cli.remote import Json, show


def join(
    token: Annotated[str, typer.Argument(help="From `lowmere farms invite`; `-` reads it from stdin.")],
    out: Annotated[Path, typer.Option(help="The folder for the farm's keys and farm.toml.", file_okay=False)],
    json: Json = False,
) -> None:
    """Make this farm's keys, and join its co-op. If it is interrupted, run it again."""
    from lowmere.farm import joining

    config, path = joining.join(sys.stdin.read() if token == "-" else token, out), out / "farm.toml"
    show(
        {"site_id": config.site.site_id, "feeder_id": config.feeder_id, "config": str(path)},
        json,
        f"{config.site.site_id} has joined feeder {config.feeder_id}. Delete the token.\n"
        f"Next, add a [driver] table to {path}, and start `lowmere farm run {path}`.",
    )
