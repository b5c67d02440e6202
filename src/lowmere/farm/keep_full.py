"""The farmer's switch that keeps the battery full. It is a file with the time at which it ends."""

from pathlib import Path

from lowmere.errors import UserError
from lowmere.runtime.files import sync_folder, write_atomically, writing

LONGEST_DAYS = 7
LONGEST_S = LONGEST_DAYS * 86_400


def keep_full_until_s(data_dir: Path, now_s: float) -> float | None:
    """When the switch ends; None if it is off, has ended, or can't be read."""
    try:
        until_s = float((data_dir / "keep-full").read_text())
    except (OSError, ValueError):
        return None
    return until_s if now_s < until_s <= now_s + LONGEST_S else None


def set_keep_full(data_dir: Path, now_s: float, until_s: float | None) -> None:
    """Keep the battery full until a Unix time, or with None stop doing so. Raises UserError."""
    if until_s is not None and not now_s < until_s <= now_s + LONGEST_S:
        raise UserError(f"the time must be within the next {LONGEST_DAYS} days")
    with writing(path := data_dir / "keep-full"):
        data_dir.mkdir(mode=0o700, exist_ok=True)
        if until_s is None:  # This needs no room on the disk.
            path.unlink(missing_ok=True)
            sync_folder(data_dir)
        else:
            write_atomically(path, str(until_s).encode())
