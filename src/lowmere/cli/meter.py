"""The commands that are run on the computer at a feeder's substation."""

import contextlib
import math
import sys
from pathlib import Path
from typing import Annotated

import typer

from lowmere.cli.remote import Json, show
from lowmere.errors import UserError

meter = typer.Typer(
    name="meter", help="At a substation: read the feeder's draw, and send it on.", no_args_is_help=True
)

MeterToml = Annotated[Path, typer.Argument(help="The meter's meter.toml.")]


@meter.command()
def join(
    token: Annotated[str, typer.Argument(help="From `lowmere meters add`; `-` reads it from stdin.")],
    out: Annotated[Path, typer.Option(help="The folder for its key and meter.toml.", file_okay=False)],
    json: Json = False,
) -> None:
    """Make this meter's key, and join its feeder. If it fails or is interrupted, run it again."""
    from lowmere.meter import joining

    config, path = joining.join(sys.stdin.read() if token == "-" else token, out), out / "meter.toml"
    source_step = (
        "check the [source] table that was already in" if config.source else "add a [source] table to"
    )
    show(
        {"feeder_id": config.feeder_id, "meter_id": config.meter_id, "config": str(path)},
        json,
        f"Meter {config.meter_id} has joined feeder {config.feeder_id}. Delete the token.\n"
        f"Next, {source_step} {path}, and run `lowmere meter check {path}`.",
    )


@meter.command()
def check(
    config: MeterToml,
    expect_kw: Annotated[
        float | None, typer.Option(help="The draw that another instrument shows now; import is positive.")
    ] = None,
    seconds: Annotated[float, typer.Option(min=1, max=3600, help="How long to read for.")] = 15,
    step: Annotated[
        bool, typer.Option("--step", help="Also time a step in the draw, which you make when it asks.")
    ] = False,
    json: Json = False,
) -> None:
    """Read the meter, send nothing, and judge its sign, scale and delay. Exits 1 if something looks wrong."""
    import uvloop

    from lowmere.meter import delay_check
    from lowmere.meter.commissioning import Observed, findings, observe, summary
    from lowmere.meter.config import open_source, read_meter_config
    from lowmere.runtime.clock import WallClock

    if expect_kw is not None and not (math.isfinite(expect_kw) and expect_kw):
        raise UserError(f"--expect-kw is {expect_kw}, but must be a finite number other than 0")
    settings, clock = read_meter_config(config), WallClock()
    source = open_source(config, settings, clock)

    def print_reading(reading: Observed) -> None:
        if not json:
            share = reading.kw / settings.cap_kw
            typer.echo(f"{reading.kw:12,.1f} kW  {share:6.1%} of the cap  {reading.age_s:.1f} s old")

    readings, trouble = uvloop.run(observe(source, clock, settings.period_s, seconds, print_reading))
    problems = findings(readings, trouble, seconds, settings.cap_kw, expect_kw)
    delay_s, lines = None, [] if problems else [summary(readings, expect_kw)]
    if step and readings:
        source = open_source(config, settings, clock)
        delay_s = uvloop.run(delay_check.time_step(source, clock, settings, _ask_for_a_step))
        problems += (late := delay_check.step_findings(delay_s))
        delay_check.record(config, settings, has_passed=not late)
        lines.append("The step showed promptly. Undo it now.")
    elif delay_check.lacks_pass(config, settings):
        problems.append(delay_check.UNTIMED)
    result = {"readings_kw": [each.kw for each in readings], "problems": problems, "delay_s": delay_s}
    show(result, json, "\n".join(problems or lines))
    raise typer.Exit(1 if problems else 0)


async def _ask_for_a_step() -> None:
    import asyncio

    typer.echo("Change the meter's reading by over 5% of the cap, and press Enter as you do.", err=True)
    if not await asyncio.to_thread(sys.stdin.readline):
        raise UserError("--step needs a key to be pressed, but its input is closed: run it in a terminal")


@meter.command()
def run(config: MeterToml) -> None:
    """Send the feeder's draw to its owner about once a second, until it is stopped."""
    import asyncio
    import signal

    import uvloop

    from lowmere.meter.app import MeterApp
    from lowmere.runtime.clock import WallClock
    from lowmere.runtime.logs import log_to_stderr

    async def until_stopped() -> None:
        running = asyncio.create_task(MeterApp(config, WallClock()).run())
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, running.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await running

    log_to_stderr("meter")
    uvloop.run(until_stopped())
