"""The sessions of a web page that have begun and not ended. A cookie is good only while it is one of them."""

import contextlib
import hashlib
from pathlib import Path

from lowmere.runtime.files import sync_folder

MOST_SESSIONS = 1000  # Beyond this, a new one ends the oldest.


class Sessions:
    """Each session is an empty file, named by its cookie's digest, so that it outlasts a restart."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._names = folder, list[str]()
        with contextlib.suppress(OSError):
            self._names = [
                each.name for each in sorted(folder.iterdir(), key=lambda path: path.stat().st_mtime)
            ]

    def __contains__(self, cookie: str) -> bool:
        return _name(cookie) in self._names

    def begin(self, cookie: str) -> None:
        """Begins a session. If the disk can't be written, it lasts only until a restart."""
        self._names.append(_name(cookie))
        with contextlib.suppress(OSError):
            if len(self._names) > MOST_SESSIONS:
                (self._folder / self._names.pop(0)).unlink(missing_ok=True)
            self._folder.mkdir(mode=0o700, exist_ok=True)
            (self._folder / _name(cookie)).touch()

    def end(self, cookie: str) -> None:
        """Ends a session for good. Raises OSError if a restart might bring it back."""
        if cookie in self:
            self._names.remove(_name(cookie))
        if (path := self._folder / _name(cookie)).exists():
            path.unlink()
            sync_folder(self._folder)


def _name(cookie: str) -> str:
    return hashlib.sha256(cookie.encode(errors="replace")).hexdigest()
