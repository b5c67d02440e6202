"""Lets `numba.njit(cache=True)` work for a user who can write none of numba's cache folders.

numba refuses to define such a function for, say, a service user with no home and a read-only install. Here it
is compiled in memory instead. A temporary folder is no substitute: cached code is run as it is found, and a
name under /tmp can be taken by another user, before we make it or after it is cleaned away.
"""

import contextlib
import logging
import os
import tempfile
from pathlib import Path
from typing import Any

from lowmere.compile_key import key_cache_by_contents

log = logging.getLogger(__name__)

COMPILED_LATE = "is missing from the warm-up, so it is compiled in mid-run"


def cache_folder() -> Path | None:
    """The first folder that this user can write, of those that numba tries."""
    user_cache = os.environ.get("XDG_CACHE_HOME", os.path.expanduser("~/.cache"))  # noqa: PTH111 (no home)
    folders = (
        os.environ.get("NUMBA_CACHE_DIR"),
        Path(__file__).with_name("__pycache__"),
        Path(user_cache, "numba"),
    )
    return next(filter(_is_writable, (Path(folder) for folder in folders if folder)), None)


def make_cache_optional() -> None:
    """Has numba compile in memory if it can write no cache folder.

    Call it before any compiled function is defined. It loads numba, which is slow, only if it must.
    """
    if cache_folder():
        return
    from numba.core.dispatcher import Dispatcher

    enable_caching = Dispatcher.enable_caching

    def enable_caching_if_possible(self: Any) -> None:
        with contextlib.suppress(RuntimeError):  # "cannot cache function: no locator available"
            enable_caching(self)

    Dispatcher.enable_caching = enable_caching_if_possible  # type: ignore[method-assign]


def survive_a_bad_cache(is_trusted: bool = True) -> None:
    """Has numba compile what it can't load from its cache, and go on if it can't save there.

    numba syncs nothing, so a power cut can leave a damaged file; and the disk may be full. Unless it
    `is_trusted`, the cache is overwritten without being read.
    """
    from numba.core.caching import Cache
    from numba.core.runtime import rtsys

    key_cache_by_contents()
    load, save = Cache._load_overload, Cache.save_overload

    def load_or_miss(self: Any, signature: Any, context: Any) -> Any:
        rtsys.initialize(context)  # and not the whole compiler, which only a miss needs
        try:
            return load(self, signature, context) if is_trusted else None
        except Exception:
            with contextlib.suppress(OSError):
                self.flush()  # The function's index may be what is damaged, and saving would read it.
            return None

    def save_if_possible(self: Any, signature: Any, compiled: Any) -> None:
        with contextlib.suppress(Exception):
            save(self, signature, compiled)

    Cache.load_overload, Cache.save_overload = load_or_miss, save_if_possible


def log_late_compiling() -> None:
    """From now on, log each function that numba compiles or loads. Call it after a process's warm-up.

    Such a function stalls a round for seconds, since every farm meets it at once.
    """
    from numba.core.dispatcher import Dispatcher

    compile_function = Dispatcher.compile

    def log_and_compile(self: Any, signature: Any) -> Any:
        log.warning("%s%s %s", self.py_func.__qualname__, signature, COMPILED_LATE)
        return compile_function(self, signature)

    Dispatcher.compile = log_and_compile  # type: ignore[method-assign, assignment]


def _is_writable(folder: Path) -> bool:
    try:
        folder.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=folder).close()
    except OSError:
        return False
    return True
