"""Stops a battery in place of a controller that has died. The systemd unit runs this after every exit.

A command runs out by itself, but some inverters' switch for charging from the grid does not. This reads
none of the controller's state and compiles nothing, so it works where the controller can't start again.
"""

from pathlib import Path

from lowmere.errors import UserError
from lowmere.farm.config import driver_of, read_farm_config
from lowmere.farm.going_live import read_pass
from lowmere.farm.status import is_claimed
from lowmere.runtime.clock import WallClock


async def stop_battery(path: Path) -> str:
    """Stop the battery of the farm with this config, if a controller may have run it. Says what was done."""
    config = read_farm_config(path)
    if config.shadow or not config.site.battery.kwh or not (passed := read_pass(path)):
        return "The farm has no live battery, so nothing was sent."
    if is_claimed(Path(config.data_dir)):
        return "The controller, or a check, is running, so nothing was sent."
    driver = driver_of(path, config, WallClock(), config.site)
    try:
        try:
            if not (passed.has_own_programme or driver.has_own_programme):
                return "The battery goes idle by itself, so nothing was sent."
            await driver.stop_battery()
        finally:
            await driver.close()
    except OSError as error:
        raise UserError(f"{path}: the battery took no stop: {error}") from None
    return "The battery is stopped."
