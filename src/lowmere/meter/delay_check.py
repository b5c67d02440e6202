"""`lowmere meter check --step`: how long a step in the draw takes to show in a meter's readings.

A reading with no time of its own is dated by its arrival, so only a step can show a delay on its way. Such a
source is read only after it has passed this check. The pass is kept beside the config, for that exact table.
"""

import asyncio
import contextlib
import hashlib
import statistics
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import msgspec

from lowmere.core.grid.samples import FeederSample
from lowmere.devices.meters import MeterSource, samples
from lowmere.meter.config import MeterConfig
from lowmere.runtime.clock import Clock
from lowmere.runtime.files import write_atomically, writing

MOST_DELAY_S = 3.0  # for which readings may go on showing the old draw. The live loop allows for that much.
WAIT_S = 130.0  # for the step to show
LEAST_STEP = 0.05  # of the cap
LEVEL_READINGS, STEP_READINGS = 15, 3  # that give the draw before the step; and in a row that must show it
UNTIMED = (
    "Its readings have no time, and their delay has not been measured. "
    "Run `lowmere meter check --step`, or set `time_path`."
)


def hidden_delay_s(readings: Sequence[FeederSample], switched_s: float, cap_kw: float) -> float | None:
    """For how long after the switch readings still showed the old draw; None while no step has shown."""
    before_kw = [each.kw for each in readings if each.taken_s < switched_s][-LEVEL_READINGS:]
    if not before_kw:
        return None
    level_kw = statistics.median(before_kw)
    least_kw = max(LEAST_STEP * cap_kw, 2 * (max(before_kw) - min(before_kw)))
    old_until_s, in_a_row = switched_s, 0
    for reading in (each for each in readings if each.taken_s >= switched_s):
        if abs(reading.kw - level_kw) <= least_kw:
            old_until_s, in_a_row = reading.taken_s, 0
        elif (in_a_row := in_a_row + 1) == STEP_READINGS:
            return old_until_s - switched_s
    return None


async def time_step(
    source: MeterSource, clock: Clock, config: MeterConfig, switch: Callable[[], Awaitable[object]]
) -> float | None:
    """The `hidden_delay_s` of a step. `switch` asks for one, and returns at the moment that it is made."""
    readings: list[FeederSample] = []

    async def switched_s() -> float:
        await switch()
        limit.reschedule(asyncio.get_running_loop().time() + WAIT_S)
        return clock.uptime_s()

    switching: asyncio.Task[float] | None = None
    with contextlib.suppress(TimeoutError):
        async with (
            asyncio.timeout(WAIT_S) as limit,
            contextlib.aclosing(samples(source, config.period_s)) as results,
        ):
            async for result in results:
                readings += [] if isinstance(result, str) else [result]
                if not switching and len(readings) == STEP_READINGS:
                    limit.reschedule(None)
                    switching = asyncio.create_task(switched_s())
                elif switching and switching.done():
                    delay_s = hidden_delay_s(readings, switching.result(), config.cap_kw)
                    if delay_s is not None:
                        return delay_s
    return None


def step_findings(delay_s: float | None) -> list[str]:
    """A sentence for the installer, unless the step showed promptly."""
    if delay_s is None:
        return [
            f"No step showed within {WAIT_S:g} s. It must be over {LEAST_STEP:.0%} of the cap, stand out "
            "from the draw's own changes, and come no earlier than the key."
        ]
    if delay_s > MOST_DELAY_S:
        return [
            f"Readings showed the old draw for {delay_s:.0f} s after the step; expected under "
            f"{MOST_DELAY_S:g} s. Remove any queue, cache or averaging on their way."
        ]
    return []


def lacks_pass(path: Path, config: MeterConfig) -> bool:
    """Whether the config at `path` has readings with no time, from a table that has not passed the check."""
    table, kept = config.source or {}, _pass_path(path)
    is_untimed = bool(table.get("is_prompt")) and not table.get("time_path")
    return is_untimed and not (kept.exists() and kept.read_bytes() == _fingerprint(config))


def record(path: Path, config: MeterConfig, has_passed: bool) -> None:
    """Keep the check's outcome. A failure withdraws any earlier pass."""
    with writing(kept := _pass_path(path)):
        if has_passed:
            write_atomically(kept, _fingerprint(config))
        else:
            kept.unlink(missing_ok=True)


def _pass_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.delay-checked")


def _fingerprint(config: MeterConfig) -> bytes:
    return hashlib.sha256(msgspec.json.encode(config.source, order="sorted")).hexdigest().encode()
