"""Live mode is a permission: a passed `lowmere farm check` gives it, for one exact [driver] table.

The pass is kept beside the config, since the data folder may be lost, or put back from before a failed check.
"""

import hashlib
import os
import re
import tomllib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from lowmere.core.grid.site import DAY, Site
from lowmere.farm.database import FarmDatabase
from lowmere.runtime.clock import INTERVAL_S, MAX_SKEW_S, WallClock
from lowmere.runtime.config import BadConfig, read_config
from lowmere.runtime.files import sync_folder, write_atomically, writing


class Installation(Struct, frozen=True):
    """The part of farm.toml that the check needs. So a device can be tried without joining a co-op."""

    site: Site
    driver: dict[str, Any]
    data_dir: str = "data"


class FastClock(WallClock):
    """The clock of an MQTT driver under check: as far ahead as a live farm's may be.

    A device that ends its commands only by a time of day would then run on, and so fails.
    """

    def now_s(self) -> float:
        """Unix time, and that much more."""
        return super().now_s() + MAX_SKEW_S


def least_load_kw(data_dir: Path, now_s: float) -> float:
    """The farm's lowest mean draw in the last week, before its battery; 0 with under a day of readings."""
    now = int(now_s // INTERVAL_S)
    with suppress(OSError):
        if len(readings := FarmDatabase(data_dir).readings(now - 7 * DAY, now)) >= DAY:
            return min(demand_kw - solar_kw for demand_kw, solar_kw in readings.values())
    return 0.0


def record_pass(config: Path, checked: bytes | None = None) -> None:
    """Let the farm with this config run live. `checked` is its `fingerprint` when the check began."""
    with writing(path := _pass_path(config)):
        write_atomically(path, checked or fingerprint(config), 0o644)


def withdraw_pass(config: Path) -> None:
    """Keep the farm from running live. It works on a full disk too."""
    with writing(path := _pass_path(config)):
        path.unlink(missing_ok=True)
        sync_folder(path.parent)


def require_pass(config: Path) -> None:
    """Raise BadConfig unless the battery is simulated, or its driver has passed the check as it now is."""
    if read_config(config, Installation).driver.get("kind") == "trace":
        return
    found = "the farm has not passed `lowmere farm check`"
    with suppress(OSError):
        if _pass_path(config).read_bytes() == fingerprint(config):
            return
        found = "the driver has changed since it passed `lowmere farm check`"
    raise BadConfig(f"`shadow` is false, but {found}; run that check, or set `shadow = true`")


def _pass_path(config: Path) -> Path:
    return config.resolve().with_suffix(".passed")


def fingerprint(config: Path) -> bytes:
    """A digest of what a check tries: the [driver] table, its Modbus profile, and whether it discharges."""
    settings, profile = read_config(config, Installation), {}
    if settings.driver.get("kind") == "modbus":
        from lowmere.devices.batteries.modbus import profile_path  # which needs the `modbus` extra

        text = profile_path(settings.driver["profile"], config.resolve().parent).read_text("utf-8-sig")
        profile = tomllib.loads(text) | {"name": "", "tried_on_hardware": False}
    tried = settings.driver, profile, settings.site.battery.kwh > 0, settings.site.usable_kwh > 0
    return hashlib.sha256(msgspec.json.encode(tried, order="sorted")).hexdigest().encode()


def leave_shadow_mode(path: Path) -> None:
    """Set `shadow = false` in a farm.toml, and leave the rest of the file as it is."""
    edit_config(path, lambda text: re.sub(r"(?m)^(\s*shadow\s*=\s*)true", r"\1false", text, count=1))


def edit_config(path: Path, edit: Callable[[str], str]) -> None:
    """Change a farm.toml, all or nothing. It keeps its owner, so that the controller can still read it."""
    with writing(path):
        was = path.stat()
        write_atomically(path.resolve(), edit(path.read_text()).encode(), was.st_mode & 0o777)
        if os.geteuid() == 0:
            os.chown(path, was.st_uid, was.st_gid)
