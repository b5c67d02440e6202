"""The files behind `lowmere farm check`: what it reads of a config, its verdict, and leaving shadow mode."""

import re
from pathlib import Path
from typing import Any

from msgspec import Struct

from lowmere.core.grid.site import Site
from lowmere.runtime.config import BadConfig
from lowmere.runtime.files import write_atomically, writing


class Installation(Struct, frozen=True):
    """The part of farm.toml that the check needs. So a device can be tried without joining a co-op."""

    site: Site
    driver: dict[str, Any]
    data_dir: str = "data"


def record_verdict(data_dir: Path, fault: str | None) -> None:
    """Keep the fault that a check has found, or with None forget the last one."""
    with writing(path := data_dir / "failed-check"):
        if fault is None:
            path.unlink(missing_ok=True)
        else:
            write_atomically(path, fault.encode())


def refuse_after_failed_check(data_dir: Path) -> None:
    """Raise BadConfig if the last check found a fault."""
    if (path := data_dir / "failed-check").exists():
        fault = path.read_text(errors="replace")
        raise BadConfig(
            f"`shadow` is false, but the last `lowmere farm check` failed ({fault}); "
            "put that right and check again, or set `shadow = true`"
        )


def leave_shadow_mode(path: Path) -> None:
    """Set `shadow = false` in a farm.toml, and leave the rest of the file as it is."""
    with writing(path):
        text = re.sub(r"^(\s*shadow\s*=\s*)true", r"\1false", path.read_text(), count=1, flags=re.MULTILINE)
        write_atomically(path, text.encode(), path.stat().st_mode & 0o777)
