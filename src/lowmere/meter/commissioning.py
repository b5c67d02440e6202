"""`lowmere meter check`: whether a meter's readings have the right sign and scale, and come often enough."""

import asyncio
import contextlib
import math
import statistics
from collections.abc import Callable, Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

from lowmere.devices.meters import MeterSource, samples
from lowmere.runtime.clock import Clock

TOLERANCE = 0.02  # against another instrument: about the live loop's margin
PLAUSIBLE = (0.02, 2.0)  # of the cap
MOST_GAP_S = MOST_AGE_S = 5.0
POLLED_S = 1.0  # by which asking for readings can lengthen a gap between them
STUCK_S = 10.0


class Observed(NamedTuple):
    """One reading taken during the check."""

    kw: float
    age_s: float  # when it was read
    after_s: float  # from the start of the check
    ahead_s: float = 0.0  # of our clock, by its stamp if it has one


async def observe(
    source: MeterSource, clock: Clock, period_s: float, seconds: float, on_reading: Callable[[Observed], None]
) -> tuple[list[Observed], str]:
    """The readings of this many seconds, and why one was last missed."""
    readings, trouble, start_s = [], "", clock.uptime_s()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds), contextlib.aclosing(samples(source, period_s)) as results:
            async for result in results:
                if isinstance(result, str):
                    trouble = result
                    continue
                now_s, ahead_s = clock.uptime_s(), getattr(source, "ahead_s", 0.0)
                readings.append(Observed(result.kw, now_s - result.taken_s, now_s - start_s, ahead_s))
                on_reading(readings[-1])
    return readings, trouble


def findings(
    readings: Sequence[Observed], trouble: str, seconds: float, cap_kw: float, expect_kw: float | None
) -> list[str]:
    """A sentence for each thing that looks wrong."""
    if not readings:
        return [f"No reading in {seconds:g} s: {trouble or 'the source is silent'}."]
    mean_kw = statistics.fmean(each.kw for each in readings)
    found = _against_cap(mean_kw, cap_kw) if expect_kw is None else _against_instrument(mean_kw, expect_kw)
    times_s = [0.0, *(each.after_s for each in readings), seconds]
    gap_s = round(max(later - earlier for earlier, later in pairwise(times_s)))
    if gap_s > MOST_GAP_S + POLLED_S:
        why = f" ({trouble})" if trouble else ""
        found.append(f"No reading came for {gap_s:.0f} s{why}; expected one at least every {MOST_GAP_S:g} s.")
    if (age_s := statistics.median(each.age_s for each in readings)) > MOST_AGE_S:
        found.append(f"Readings are {age_s:.0f} s old; expected under {MOST_AGE_S:g} s. Check both clocks.")
    if (ahead_s := statistics.median(each.ahead_s for each in readings)) > MOST_AGE_S:
        found.append(
            f"Readings are stamped {ahead_s:.0f} s ahead, which can hide a delay; expected under "
            f"{MOST_AGE_S:g} s. Check both clocks."
        )
    runs = ([each.after_s for each in run] for _, run in groupby(readings, lambda each: each.kw))
    held_s = max(run[-1] - run[0] for run in runs)
    is_constant = seconds >= STUCK_S and len(readings) > 1 and len({each.kw for each in readings}) == 1
    if is_constant or held_s >= STUCK_S:
        what = "never changed" if is_constant else f"held for {held_s:.0f} s"
        found.append(
            f"The value {what}, and the cluster would take the meter for stuck. "
            "Use an instantaneous value, with no deadband or coarse rounding."
        )
    return found


def summary(readings: Sequence[Observed], expect_kw: float | None) -> str:
    """The sentence for the installer when nothing looks wrong."""
    mean_kw = statistics.fmean(each.kw for each in readings)
    if expect_kw is None:
        return (
            f"The mean is {mean_kw:,.1f} kW, which is plausible. That can't show a wrong transformer ratio "
            "or a missing phase: run this again with --expect-kw from another instrument."
        )
    return f"The mean is {mean_kw:,.1f} kW, {mean_kw / expect_kw - 1:+.1%} from the other instrument's."


def _against_cap(mean_kw: float, cap_kw: float) -> list[str]:
    found, (least, most) = [], PLAUSIBLE
    if mean_kw < 0:
        found.append(
            f"The mean is {mean_kw:,.1f} kW, but import must be positive. Unless the feeder is exporting "
            "now, reverse `sign`."
        )
    if not least <= abs(mean_kw) / cap_kw <= most:
        found.append(
            f"The mean of {mean_kw:.6g} kW is {abs(mean_kw) / cap_kw:.3g} times the cap; expected {least:g} "
            f"to {most:g}. Check `unit` and `scale`, and a register's `address`, `type` and `word_order`."
        )
    return found


def _against_instrument(mean_kw: float, expect_kw: float) -> list[str]:
    found, ratio = [], abs(mean_kw / expect_kw)
    if mean_kw * expect_kw < 0:
        found.append(f"The mean is {mean_kw:,.1f} kW, and {expect_kw:,.1f} kW was expected: reverse `sign`.")
    if abs(ratio - 1) > TOLERANCE:
        problem = f"The meter reads {ratio:.4g} times what was expected; it may be out by {TOLERANCE:.0%}."
        power = round(math.log10(ratio)) if ratio else 0
        if power and abs(ratio / 10**power - 1) < 0.1:
            found.append(f"{problem} Multiply `scale` by {10.0**-power:g}.")
        else:
            found.append(
                f"{problem} Check the transformer ratios, that this is the total of all three phases, and a "
                "register's `address`, `type` and `word_order`."
            )
    return found
