"""The program that a server runs."""

from pathlib import Path
from typing import Annotated

import typer

from lowmere.logs import log_to_stderr

Config = Annotated[Path, typer.Argument(help="Its TOML config.", exists=True, dir_okay=False)]


def replica(config: Config) -> None:
    """Run one replica: an etcd member, its supervisor, and coordinator workers."""
    from lowmere.config import naming
    from lowmere.coordinator.config import read_replica_config
    from lowmere.coordinator.preflight import check_replica
    from lowmere.coordinator.replica import run_replica

    settings = read_replica_config(config)
    with naming(config):
        check_replica(settings)
    log_to_stderr(settings.member.name)
    run_replica(settings)
