"""The program that `lowmere farm run` becomes, with the folder claimed. It loads only what it needs."""

import contextlib
import signal
import sys
from functools import partial
from pathlib import Path

from lowmere.errors import UserError
from lowmere.farm.compiling import fill_cache


async def _run(path: Path) -> None:
    # Imported only now, so that we were small while the compiler ran.
    import asyncio

    from lowmere.compile_cache import survive_a_bad_cache
    from lowmere.farm.app import FarmApp
    from lowmere.farm.config import driver_of, read_farm_config
    from lowmere.farm.going_live import read_pass
    from lowmere.runtime.clock import WallClock
    from lowmere.runtime.logs import log_to_stderr

    survive_a_bad_cache()
    config, clock = read_farm_config(path), WallClock()
    log_to_stderr(config.site.site_id)
    app = FarmApp(config, partial(driver_of, path, config, clock), clock, read_pass(path))
    running = asyncio.create_task(app.run())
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
        fill_cache()
        import uvloop

        uvloop.run(_run(Path(sys.argv[1])))
    except UserError as error:
        print(f"lowmere: {error}", file=sys.stderr)
        sys.exit(2)
