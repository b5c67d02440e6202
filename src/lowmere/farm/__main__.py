"""The program that `lowmere farm CONFIG` becomes. It loads only what a controller needs."""

import subprocess
import sys
from pathlib import Path

from lowmere.errors import UserError
from lowmere.logs import log_to_stderr


def _fill_planner_cache() -> None:
    """In a process of its own, since the compiler never gives its memory back.

    If this fails, the controller compiles for itself, in the middle of its first round.
    """
    warm_up = "from lowmere.battery.pilot import warm_up; warm_up()"
    subprocess.run([sys.executable, "-Pc", warm_up], check=False)


def _run(config: Path) -> None:
    # Imported only now, so that we were small while the compiler ran.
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
    driver = TraceDriver(Path(settings.trace), settings.site.battery)
    uvloop.run(Controller(settings, WallClock()).run(driver))


if __name__ == "__main__":
    try:
        _fill_planner_cache()
        _run(Path(sys.argv[1]))
    except UserError as error:
        print(f"lowmere: {error}", file=sys.stderr)
        sys.exit(2)
    except KeyboardInterrupt:
        sys.exit(130)
