"""Fills numba's cache before the controller starts, in little memory. Importing this loads no numba.

What `lowmere farm compile` left beside the source is copied. Anything else is compiled now. The compiler
never gives memory back, so it runs in a series of short processes, each of which finds the work of those
before it in the cache. See journal/fixes/live-loop/a-farms-start.md and
journal/decisions/compiling-at-install.md.
"""

import contextlib
import mmap
import os
import shutil
import subprocess
import sys
import zlib
from importlib.util import find_spec
from pathlib import Path

from lowmere.compile_cache import cache_folder, survive_a_bad_cache

MOST_PRIVATE_BYTES = 95 * 10**6  # beyond which a process makes way for the next. It starts with about 60 MB.
_MORE_TO_DO = 75  # an exit code
_PACKAGE = Path(__file__).parents[1]
_INSTALLED = _PACKAGE / "__pycache__"
_PROOF = "farm-warmed-up"  # holds the checksum with which a cache last passed the warm-up


def fill_cache() -> None:
    """Copy or compile whatever the cache lacks. If that fails, the controller compiles in its first round."""
    if not (folder := cache_folder()):  # Nothing could hand the code over.
        _warm_up()
    elif not _is_proved(folder):
        with contextlib.suppress(OSError):
            if folder != _INSTALLED and (_INSTALLED / _PROOF).exists():
                _copy_installed(folder)
        compile_into(folder)


def compile_into(folder: Path) -> bool:
    """Compile whatever `cache_folder()` lacks. Returns whether that worked."""
    if _is_proved(folder):
        return True
    # Damaged code may load, and then crash the process. All of it is then compiled again.
    if _compile_in_stages() or not _stage("afresh").returncode:
        with contextlib.suppress(OSError):
            (folder / _PROOF).write_bytes(_checksum(folder))
            return True
    return False


def _is_proved(folder: Path) -> bool:
    try:
        return (folder / _PROOF).read_bytes() == _checksum(folder)
    except OSError:
        return False


def _copy_installed(folder: Path) -> None:
    """Copy the install's code, since numba reads no folder that it can't write."""
    from hashlib import sha1  # 4 MB, which need not wait beside the compiler

    for path in _PACKAGE.rglob("*.nb[ic]"):
        source = path.parents[1]
        target = (
            folder / f"{source.name}_{sha1(bytes(source), usedforsecurity=False).hexdigest()}"
        )  # as numba
        target.mkdir(exist_ok=True)
        shutil.copyfile(path, target / path.name)
    if _is_proved(_INSTALLED):
        (folder / _PROOF).write_bytes(_checksum(folder))


def _compile_in_stages() -> bool:
    done: set[bytes] = set()
    while (stage := _stage("part")).returncode == _MORE_TO_DO and stage.stdout not in done:
        done.add(stage.stdout)  # On a full disk, each stage would do the same again.
    return not stage.returncode


def _stage(how: str) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([sys.executable, "-Pm", __name__, how], stdout=subprocess.PIPE, check=False)


def _checksum(folder: Path) -> bytes:
    """Of the cached code and of all that it was made from. While that stays, a warm-up need not be tried."""
    package, numba = _PACKAGE, find_spec("numba")
    assert numba and numba.origin
    cache = package if folder.parent == package else folder  # Beside the source, each folder has its own.
    files = {*package.rglob("*.py"), *cache.rglob("*.nb[ic]")}
    made_by = f"{sys.version} {package} {Path(numba.origin).stat().st_mtime} {_processor()}"
    checksum = zlib.crc32(made_by.encode())
    for path in sorted(files):
        checksum = zlib.crc32(path.read_bytes(), checksum)
    return checksum.to_bytes(4)


def _processor() -> str:
    """Its features. A disk image may have been made on another, whose code numba would not load."""
    with contextlib.suppress(OSError), Path("/proc/cpuinfo").open() as lines:
        return next((line for line in lines if line.startswith(("flags", "Features"))), "")
    return ""


def _warm_up() -> None:
    from lowmere.core.protocol.farm.local import warm_up

    warm_up()


def _end_once_grown() -> None:
    """Have this process end between two functions once it is too large, and print which it has compiled."""
    from numba.core import event

    compiled: list[str] = []

    class Progress(event.Listener):  # type: ignore[misc]
        def on_start(self, started: event.Event) -> None:
            _, resident, shared, *_ = map(int, Path("/proc/self/statm").read_text().split())
            if compiled and _name(started) and (resident - shared) * mmap.PAGESIZE > MOST_PRIVATE_BYTES:
                print(compiled, flush=True)
                os._exit(_MORE_TO_DO)

        def on_end(self, ended: event.Event) -> None:
            compiled.extend(filter(None, [_name(ended)]))

    def _name(each: event.Event) -> str:
        function = each.data["dispatcher"].py_func
        return f"{function.__name__}{each.data['args']}" if function.__module__.startswith("lowmere.") else ""

    event.register("numba:compile", Progress())


if __name__ == "__main__":
    survive_a_bad_cache(is_trusted=sys.argv[1:] == ["part"])
    if sys.argv[1:] == ["part"]:
        _end_once_grown()
    _warm_up()
