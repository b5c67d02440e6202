"""The two long-running programs."""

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
    import uvloop

    from lowmere.clock import WallClock
    from lowmere.config import BadConfig
    from lowmere.farm.config import read_farm_config
    from lowmere.farm.controller import Controller
    from lowmere.farm.drivers import TraceDriver

    settings = read_farm_config(config)
    if not settings.trace:
        raise BadConfig(f"{config}: set `trace` to a CSV file of time, demand_kw and solar_kw")
    log_to_stderr(settings.site.site_id)
    uvloop.run(
        Controller(settings, WallClock()).run(TraceDriver(Path(settings.trace), settings.site.battery))
    )
