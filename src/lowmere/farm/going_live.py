"""Live mode is a permission: a passed `lowmere farm check` gives it, for one exact [driver] table.

The pass is kept beside the config, since the data folder may be lost, or put back from before a failed check.
"""

import hashlib
import math
import os
import re
import tomllib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.farm.database import FarmDatabase
from lowmere.farm.state_file import StateFile
from lowmere.runtime.clock import INTERVAL_S, MAX_SKEW_S, WallClock
from lowmere.runtime.config import BadConfig, read_config
from lowmere.runtime.files import sync_folder, write_atomically, writing

DAWN = 8  # intervals, in which sound panels may give next to nothing


class Installation(Struct, frozen=True):
    """The part of farm.toml that the check needs. So a device can be tried without joining a co-op."""

    site: Site
    driver: dict[str, Any]
    data_dir: str = "data"


class Pass(Struct, frozen=True):
    """What a passed check has shown."""

    fingerprint: str  # of the config, when the check began
    reserve: float = 0.0  # the part of the battery at which the inverter's reserve was left; 0 if untried
    is_reserve_read: bool = False  # by the driver. Without that, a battery with a backup does not discharge.
    # The figures whose scale it could not try, each with the mean that would show it right; None if none can.
    untried_kw: dict[str, float | None] = {}
    interval: int = 0  # in which it ended
    is_solar_silent: bool = False  # It never answered: it may have been asleep, or wrongly addressed.
    has_panels: bool = False  # by the [driver] table's own word
    has_own_programme: bool = False  # The battery was seen to run by itself after a command had run out.
    timeout_s: float = 0.0  # within which the battery was seen to stop by itself
    needs_grid_switch: bool = False  # It refused a charge with that off, against its driver's word.
    marked_lines: tuple[str, ...] | None = None  # of the farm's own profile; None from release 0.7.0
    # No check sets this. The devices are a test's, with an exact gauge and prompt readings.
    is_for_stand_ins: bool = False

    def unproved(self, logbook: FarmDatabase) -> list[str]:
        """The untried figures that no mean has shown right since, so may hide demand. Raises OSError.

        A night reads as a wrong figure does. Only a farm that has not said that it has panels may read 0.
        """
        names = []
        for name, plain_kw in self.untried_kw.items():
            count, kw = self._positive(name, logbook)
            is_needed = name != "solar" or count or self.has_panels or self.is_solar_silent
            if is_needed and (plain_kw is None or kw < plain_kw):
                names.append(name)
        return names

    def in_doubt(self, logbook: FarmDatabase) -> list[str]:
        """The untried figures that have given readings since, and not that mean. Raises OSError.

        Solar that has never answered is in doubt from the start, and panels that give nothing after a day.
        """
        names = []
        for name, plain_kw in self.untried_kw.items():
            count, kw = self._positive(name, logbook)
            is_overdue = self.has_panels and self._positive("grid", logbook)[0] >= DAY
            is_unheard = name == "solar" and not count and (self.is_solar_silent or is_overdue)
            if is_unheard or (count > DAWN and (plain_kw is None or kw < plain_kw)):
                names.append(name)
        return names

    def _positive(self, name: str, logbook: FarmDatabase) -> tuple[int, float]:
        return logbook.positive("solar_kw" if name == "solar" else "demand_kw", self.interval + 1)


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


def is_room_kept(data_dir: Path, now_s: float) -> bool:
    """Whether rounds count the battery at its full power: it was not live before its last draw, or since."""
    logbook, now = FarmDatabase(data_dir), int(now_s // INTERVAL_S)
    with suppress(OSError):
        drawn_s = [each.time_s for each in logbook.messages(DAY) if each.kind == "MaskedShare"]
        drawn = int(max(drawn_s, default=now_s) // INTERVAL_S)
        rows = logbook.last_entries(now, max(now - drawn, 0) + INTERVALS_PER_HOUR)
        return all(each.shadow for each in rows)
    return False


def holds_export_cap(data_dir: Path, site_id: str, now_s: float) -> bool:
    """Whether rounds may count on the farm to hold a limit on its export, now or ahead.

    They count one in shadow mode at its connection, and its controller would never lift a limit on solar.
    """
    saved = StateFile(data_dir).load()
    return not is_room_kept(data_dir, now_s) and any(
        heard.export_limit_at(0, math.inf) < math.inf or any(heard.site_spans(site_id, "export"))
        for heard in filter(None, (saved.outlook, saved.revised))
    )


def site_to_check(config: Path) -> Site:
    """The config's site, with its timeout and any higher backup as the co-op has listed them."""
    settings = read_config(config, Installation)
    site, data_dir = settings.site, config.resolve().parent / settings.data_dir
    listed = (StateFile(data_dir).load().site if data_dir.is_dir() else None) or site
    backup_kwh = max(site.backup_kwh, min(listed.backup_kwh, site.battery.kwh))
    return replace(site, backup_kwh=backup_kwh, timeout_s=listed.timeout_s)


def whole_pass(config: Path) -> Pass:
    """The pass of a check that tries all of this config."""
    site = site_to_check(config)
    reserve = site.backup_kwh / site.battery.kwh if site.usable_kwh else 0.0
    return Pass(fingerprint(config), reserve, is_reserve_read=reserve > 0, marked_lines=_marked_lines(config))


def record_pass(config: Path, passed: Pass | None = None) -> None:
    """Let the farm with this config run live. With no `passed`, its devices must be a test's stand-ins."""
    passed = passed or replace(whole_pass(config), is_for_stand_ins=True)
    with writing(path := _pass_path(config)):
        write_atomically(path, msgspec.json.encode(passed), 0o644)


def read_pass(config: Path) -> Pass | None:
    """The pass of the config as it now is, if it has one. A simulated battery's says nothing."""
    if _is_simulated(config):
        return None
    with suppress(OSError, msgspec.DecodeError):
        passed = msgspec.json.decode(_pass_path(config).read_bytes(), type=Pass)
        has_same_lines = passed.marked_lines in (None, _marked_lines(config))
        return passed if passed.fingerprint == fingerprint(config) and has_same_lines else None
    return None


def withdraw_pass(config: Path) -> None:
    """Keep the farm from running live. It works on a full disk too."""
    with writing(path := _pass_path(config)):
        path.unlink(missing_ok=True)
        sync_folder(path.parent)


def require_pass(config: Path) -> None:
    """Raise BadConfig unless the battery is simulated, or its driver has passed the check as it now is."""
    if _is_simulated(config) or read_pass(config):
        return
    found = "the farm has not passed `lowmere farm check`"
    if _pass_path(config).exists():
        found = "the driver has changed since it passed `lowmere farm check`"
    raise BadConfig(f"`shadow` is false, but {found}; run that check, or set `shadow = true`")


def _is_simulated(config: Path) -> bool:
    return read_config(config, Installation).driver.get("kind") == "trace"


def _pass_path(config: Path) -> Path:
    return config.resolve().with_suffix(".passed")


def fingerprint(config: Path) -> str:
    """A digest of what a check tries: the [driver] table, its Modbus profile, and whether it discharges."""
    settings, profile = read_config(config, Installation), {}
    if settings.driver.get("kind") == "modbus":
        from lowmere.devices.batteries.modbus_profile import profile_path  # the `modbus` extra

        path = profile_path(settings.driver["profile"], config.resolve().parent)
        profile = tomllib.loads(path.read_text("utf-8-sig")) | {"name": "", "tried_on_hardware": False}
        profile.pop("idles_after_timeout", None)  # It changes no register, and the check has its own finding.
    battery = settings.site.battery
    tried = settings.driver, profile, battery.kwh * battery.kw > 0, settings.site.usable_kwh > 0
    return hashlib.sha256(msgspec.json.encode(tried, order="sorted")).hexdigest()


def _marked_lines(config: Path) -> tuple[str, ...]:
    """Those of the farm's own Modbus profile. The fingerprint lacks them, so that it outlasts a rollback."""
    driver = read_config(config, Installation).driver
    if driver.get("kind") != "modbus" or not str(driver["profile"]).endswith(".toml"):
        return ()
    from lowmere.devices.batteries.modbus_profile import MARKED_LINE  # the `modbus` extra

    return tuple(MARKED_LINE.findall((config.resolve().parent / driver["profile"]).read_text("utf-8-sig")))


def has_free_scales(driver: dict[str, Any]) -> bool:
    """Whether a [driver] table's figures can be out by any factor, and not only by W for kW."""
    if driver.get("kind") == "modbus":
        return str(driver["profile"]).endswith(".toml")
    return driver.get("kind") not in ("sunspec", "mqtt", "home_assistant", "trace")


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
