"""The two long-running programs."""

import os
import sys
from pathlib import Path
from typing import Annotated

import typer

from lowmere.logs import log_to_stderr

Config = Annotated[Path, typer.Argument(help="Its TOML config.", exists=True, dir_okay=False)]


def replica(config: Config) -> None:
    """Run one replica: an etcd member, its supervisor, and coordinator workers."""
    from lowmere.coordinator.config import read_replica_config
    from lowmere.coordinator.replica import run_replica

    settings = read_replica_config(config)
    log_to_stderr(settings.member.name)
    run_replica(settings)


def farm(config: Config) -> None:
    """Run one farm's controller."""
    # In this process's place, which sheds the memory that the command line's libraries hold.
    os.execv(sys.executable, [sys.executable, "-Pm", "lowmere.farm", str(config)])
