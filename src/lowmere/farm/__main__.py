"""The program that `lowmere farm run` becomes, with the folder claimed. It loads only what it needs."""

import asyncio
import contextlib
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path

import uvloop

from lowmere.compile_cache import has_cache_folder, survive_a_bad_cache
from lowmere.errors import UserError
from lowmere.runtime.logs import log_to_stderr

_WARM_UP = """
from lowmere.compile_cache import survive_a_bad_cache
from lowmere.core.protocol.farm.local import warm_up
survive_a_bad_cache({})
warm_up()
"""


def _fill_planner_cache() -> None:
    """In a process of its own, since the compiler never gives its memory back.

    If this fails, the controller compiles for itself, in the middle of its first round.
    With no cache to hand the code over, it is compiled in this process, before the first round.
    """
    if has_cache_folder():
        for is_trusted in True, False:  # Damaged code may load, and then crash the process.
            if not subprocess.run(
                [sys.executable, "-Pc", _WARM_UP.format(is_trusted)], check=False
            ).returncode:
                break
    else:
        from lowmere.core.protocol.farm.local import warm_up

        warm_up()


async def _run(path: Path) -> None:
    # Imported only now, so that we were small while the compiler ran.
    from lowmere.farm.app import FarmApp
    from lowmere.farm.config import driver_of, read_farm_config
    from lowmere.runtime.clock import WallClock

    survive_a_bad_cache()
    config, clock = read_farm_config(path), WallClock()
    log_to_stderr(config.site.site_id)
    running = asyncio.create_task(FarmApp(config, partial(driver_of, path, config, clock), clock).run())
    for number in (signal.SIGTERM, signal.SIGINT):
        # Only once, or a second signal would interrupt the stopping of the battery.
        asyncio.get_running_loop().add_signal_handler(
            number, lambda: running.cancelling() or running.cancel()
        )
    with contextlib.suppress(asyncio.CancelledError):
        await running


if __name__ == "__main__":
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: sys.exit(0))  # which takes the compiler with us
    try:
        _fill_planner_cache()
        uvloop.run(_run(Path(sys.argv[1])))
    except UserError as error:
        print(f"lowmere: {error}", file=sys.stderr)
        sys.exit(2)
