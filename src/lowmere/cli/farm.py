"""The commands that are run on a farm's own computer."""

import os
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lowmere.cli.meter_options import with_meter_options
from lowmere.cli.remote import Json, show
from lowmere.core.grid.plausibility import LIKELY_PEAK
from lowmere.errors import UserError

if TYPE_CHECKING:
    from lowmere.farm.meter_files.rows import ImportOptions

farm = typer.Typer(
    name="farm", help="On a farm's computer: run its controller, and see what it does.", no_args_is_help=True
)

FarmToml = Annotated[Path, typer.Argument(help="The farm's farm.toml.")]
SHOWN_MESSAGES = 6


@farm.command()
def join(
    token: Annotated[str, typer.Argument(help="From `lowmere farms invite`; `-` reads it from stdin.")],
    out: Annotated[Path, typer.Option(help="The folder for the farm's keys and farm.toml.", file_okay=False)],
    json: Json = False,
) -> None:
    """Make this farm's keys, and join its co-op. If it fails or is interrupted, run it again."""
    from lowmere.farm import joining

    config, path = joining.join(sys.stdin.read() if token == "-" else token, out), out / "farm.toml"
    site = config.site
    driver_step = (
        "check the [driver] table that was already in" if config.driver else "add a [driver] table to"
    )
    shadow_step = (
        "\nIt starts in shadow mode, and commands nothing. To go live, stop it, "
        "run `lowmere farm check` with --go-live, and start it again."
    ) * config.shadow
    show(
        {"site_id": config.site.site_id, "feeder_id": config.feeder_id, "config": str(path)},
        json,
        f"{config.site.site_id} has joined feeder {config.feeder_id}. Delete the token.\n"
        f"It is listed with a battery of {site.battery.kwh:g} kWh and {site.battery.kw:g} kW, and a "
        f"connection of {site.import_kw:g} kW in and {site.export_kw:g} kW out. Check those.\n"
        f"Next, {driver_step} {path}, and start `lowmere farm run {path}`.{shadow_step}",
    )


@farm.command()
def run(config: FarmToml) -> None:
    """Run the farm's controller, until it is stopped."""
    from lowmere.farm.config import check_farm, driver_of, read_farm_config
    from lowmere.farm.going_live import require_pass
    from lowmere.farm.status import claim
    from lowmere.runtime.clock import WallClock
    from lowmere.runtime.config import naming

    settings = read_farm_config(config)
    check_farm(config, settings)
    driver_of(config, settings, WallClock(), settings.site)
    if not settings.shadow:
        with naming(config):
            require_pass(config)
    os.set_inheritable(claim(Path(settings.data_dir)), True)
    # In this process's place, which sheds the memory that the command line's libraries hold.
    os.execv(sys.executable, [sys.executable, "-Pm", "lowmere.farm", str(config)])


@farm.command("stop-battery")
def stop_battery(config: FarmToml) -> None:
    """Undo what a crashed controller left: stop the battery, and switch off its charging from the grid."""
    import uvloop

    from lowmere.farm.after_a_crash import stop_battery

    typer.echo(uvloop.run(stop_battery(config)))


@farm.command("compile")
def compile_code() -> None:
    """Compile the controller's code now, so that no start waits. Run it as whoever installed Lowmere."""
    from lowmere.compile_cache import cache_folder
    from lowmere.farm.compiling import compile_into

    if not (folder := cache_folder()):
        raise UserError("there is no folder to keep the code in; run this as whoever installed Lowmere")
    if not compile_into(folder):
        raise UserError(f"{folder}: the code could not be compiled and saved there")
    typer.echo(f"The controller's code is compiled, in {folder}.")


@farm.command()
def check(
    config: FarmToml,
    go_live: Annotated[bool, typer.Option("--go-live", help="If it passes, set `shadow = false`.")] = False,
    percent: Annotated[
        float | None,
        typer.Option(
            min=0, max=100, help="The charge on the battery's display. If left out, it is asked for."
        ),
    ] = None,
    read_only: Annotated[
        bool, typer.Option("--read-only", help="Show the readings, and command nothing.")
    ] = False,
    kw: Annotated[
        float | None,
        typer.Option(
            min=0.1,
            help="The power to test at. By default a quarter of the battery's, within the farm's share.",
        ),
    ] = None,
    grid_kw: Annotated[
        float | None, typer.Option(help="The power on the meter's display. Import is positive.")
    ] = None,
    solar_kw: Annotated[
        float | None, typer.Option(min=0, help="The power on the solar inverter's display.")
    ] = None,
) -> None:
    """Try the battery's signs, response and timeout, for a few minutes. Exits 1 unless it passes."""
    import uvloop
    from msgspec.structs import replace

    from lowmere.devices.batteries import DriverContext, open_driver
    from lowmere.farm.commissioning import check_installation
    from lowmere.farm.commissioning_readings import Displays, Failed, Undecided, untried_scales
    from lowmere.farm.going_live import (
        FastClock,
        Installation,
        has_free_scales,
        holds_export_cap,
        is_room_kept,
        least_load_kw,
        leave_shadow_mode,
        record_pass,
        site_to_check,
        whole_pass,
        withdraw_pass,
    )
    from lowmere.farm.status import claim, is_claimed
    from lowmere.runtime.clock import INTERVAL_S, WallClock
    from lowmere.runtime.config import naming, read_config
    from lowmere.runtime.files import writing

    if go_live and read_only:
        raise UserError("--go-live needs the whole check, so leave out --read-only")
    settings, folder, clock = read_config(config, Installation), config.resolve().parent, WallClock()
    with naming(config):
        its_clock = FastClock() if settings.driver.get("kind") == "mqtt" else clock
        driver = open_driver(
            settings.driver, DriverContext(settings.site, folder, read_only, its_clock, clock)
        )
        passed, site = whole_pass(config), site_to_check(config)
    with writing(data_dir := folder / settings.data_dir):
        if is_claimed(data_dir):
            raise UserError(
                f"the controller, or another check, is using {data_dir}: "
                "stop it first (sudo systemctl stop lowmere-farm)"
            )
        claim(data_dir)
    try:
        # The charge moves too little in two minutes to show a wrong unit, so only the display can.
        must_ask = bool(settings.site.battery.kwh) and percent is None and not read_only
        if must_ask and not sys.stdin.isatty():
            raise Undecided("with no terminal, give --percent: the charge on the battery's own display")
        if settings.site.usable_kwh and not (site.usable_kwh or read_only):
            raise Undecided("the co-op lists the whole battery as backup: put that `backup_kwh` in farm.toml")
        if not read_only:
            withdraw_pass(config)
        shown, ask = Displays(percent, grid_kw, solar_kw), typer.confirm if sys.stdin.isatty() else None
        known = *shown, least_load_kw(data_dir, clock.now_s()), ask, is_room_kept(data_dir, clock.now_s())
        capped = holds_export_cap(data_dir, site.site_id, clock.now_s())
        found = uvloop.run(check_installation(driver, site, clock, typer.echo, kw, read_only, *known, capped))
        if read_only:
            return
        question = "Did the displays agree: the same percentage, grid and solar, and charging when told to?"
        if not settings.site.battery.kwh and grid_kw is None and sys.stdin.isatty():
            must_ask, question = True, "Did the displays show the same grid and solar power?"
        if must_ask and not typer.confirm(question):
            raise Failed("the battery's display disagreed: check signs, the charge's unit, and `kwh`")
    except (Failed, Undecided) as fault:
        typer.echo(f"{'FAILED' if isinstance(fault, Failed) else 'NOT CHECKED'}: {fault}.")
        raise typer.Exit(1) from None
    untried = untried_scales(found.idle, site, shown, has_free_scales(settings.driver), must_ask)
    if settings.driver.get("solar") == "none" or settings.driver.get("kind") == "trace":
        untried.pop("solar", None)
    passed = replace(passed, is_solar_silent=found.is_solar_silent, has_panels="solar" in settings.driver)
    _say_untried(untried, passed.is_solar_silent, passed.has_panels)
    passed = replace(
        passed, untried_kw=untried, has_own_programme=found.has_own_programme, timeout_s=found.timeout_s
    )
    passed = replace(passed, needs_grid_switch=found.needs_grid_switch)
    record_pass(config, replace(passed, interval=int(clock.now_s() // INTERVAL_S)))
    if go_live:
        leave_shadow_mode(config)
    typer.echo("Passed. The farm is live from the controller's next start." if go_live else "Passed.")


def _say_untried(untried: dict[str, float | None], is_solar_silent: bool, has_panels: bool) -> None:
    if has_panels and "solar" in untried:
        typer.echo("Until its solar figure is tried, the co-op may count the farm at its connection.")
    if is_solar_silent and "solar" in untried:
        typer.echo("The solar figure never answered, so the farm charges nothing until that has shown sun.")
    for name, plain_kw in untried.items():
        unless = f"unless one is {plain_kw:g} kW or more, " if plain_kw else ""
        typer.echo(
            f"NOT TRIED: the {name} figure's scale. Check again{' by day' * (name == 'solar')}, with "
            f"--{name}-kw. After two hours of readings over 0, {unless}the farm charges nothing until then."
        )


@farm.command()
def page(config: FarmToml, json: Json = False) -> None:
    """Switch the farmer's page on, and print a new password. The old one stops working at once."""
    import socket

    from lowmere.farm.config import PageConfig, read_farm_config
    from lowmere.farm.going_live import edit_config
    from lowmere.farm.page.login import new_password

    if is_new := not read_farm_config(config).page:
        edit_config(config, lambda text: f"{text}\n[page]\nport = {PageConfig().port}\n")
    settings = read_farm_config(config).page
    assert settings
    host = (
        f"{socket.gethostname().split('.')[0]}.local" if settings.host in ("0.0.0.0", "::") else settings.host
    )
    password = new_password(Path(settings.folder), host)
    url = f"https://{f'[{host}]' if ':' in host else host}:{settings.port}"
    restart = "\nRestart the controller to start the page." * is_new
    show({"url": url, "password": password}, json, f"Address:  {url}\nPassword: {password}{restart}")


@farm.command("keep-full")
def keep_full(
    config: FarmToml, hours: Annotated[float, typer.Option(help="For how long, up to 168. 0 ends it.")]
) -> None:
    """Fill the battery and keep it full, as before a storm. It still keeps to the co-op's limits."""
    from lowmere.cli.farm_text import moment
    from lowmere.farm.config import read_farm_config
    from lowmere.farm.keep_full import set_keep_full

    now_s = time.time()
    until_s = now_s + 3600 * hours if hours else None
    set_keep_full(Path(read_farm_config(config).data_dir), now_s, until_s)
    typer.echo(f"Keep full is on until {moment(until_s)}." if until_s else "Keep full is off.")


@farm.command()
def rotate(
    config: FarmToml,
    wait_s: Annotated[float, typer.Option(help="How long to wait for the controller to do it.")] = 600,
    json: Json = False,
) -> None:
    """Replace this farm's keys. The controller does it between rounds, and keeps running."""
    from lowmere.farm.config import read_farm_config
    from lowmere.farm.rotation import request_rotation

    is_done = request_rotation(read_farm_config(config), wait_s)
    done = "The keys are rotated, and the old ones are refused."
    show(
        {"rotated": is_done}, json, done if is_done else "The controller will rotate the keys when it starts."
    )


@farm.command("import")
@with_meter_options
def import_history(
    config: FarmToml,
    csv: Annotated[Path, typer.Argument(help="The meter's history: CSV with named columns, or NEM12.")],
    options: "ImportOptions",
    peak_kw: Annotated[
        float | None,
        typer.Option(
            help=f"Refuse a row above this. By default {LIKELY_PEAK} times the share or the battery."
        ),
    ] = None,
    replace: Annotated[bool, typer.Option("--replace", help="Overwrite an earlier import.")] = False,
    json: Json = False,
) -> None:
    """Load a meter's history, all or nothing. Measured readings stay. A running controller picks it up."""
    from msgspec.structs import asdict

    from lowmere.cli.farm_text import moment
    from lowmere.farm.config import read_farm_config
    from lowmere.farm.database import FarmDatabase
    from lowmere.farm.meter_files.means import read_meter_file
    from lowmere.runtime.clock import INTERVAL_S

    settings = read_farm_config(config)
    database, site = FarmDatabase(Path(settings.data_dir)), settings.site
    peak_kw = peak_kw or LIKELY_PEAK * max(site.share_kw, site.battery.kw)
    found, now = read_meter_file(csv, options, peak_kw), time.time() // INTERVAL_S
    if not (past := {interval: kw for interval, kw in found.readings.items() if interval < now}):
        raise UserError(f"{csv} has no readings from before now; nothing was imported")
    try:
        done = database.add_history(past, replace)
    except OSError as error:
        raise UserError(f"{error}; nothing was imported") from None
    if found.ignored:
        typer.echo(f"Warning: {csv}: {found.ignored}", err=True)
    first, end = min(past), max(past) + 1
    counts = asdict(done) | {"missing": end - first - len(past), "in_future": len(found.readings) - len(past)}
    mean_kw = sum(demand_kw for demand_kw, _ in past.values()) / len(past)
    span = {"start_s": first * INTERVAL_S, "end_s": end * INTERVAL_S, "step_s": found.step_s}
    show(
        counts | span | {"mean_demand_kw": mean_kw, "has_solar": found.has_solar},
        json,
        f"{moment(first * INTERVAL_S)} to {moment(end * INTERVAL_S)}, a row every {found.step_s / 60:g} "
        f"minutes, dated by its {'end' if found.stamped_at_end else 'start'}. Mean demand {mean_kw:.1f} kW, "
        f"{'with' if found.has_solar else 'no'} solar.\n"
        "Quarter-hours: "
        + ", ".join(f"{count} {name.replace('_', ' ')}" for name, count in counts.items() if count),
    )


@farm.command()
def status(
    config: FarmToml,
    sent: Annotated[bool, typer.Option("--sent", help="List every message that has left the farm.")] = False,
    json: Json = False,
) -> None:
    """Health, plan, saving, and what has left the farm. Exits 1 if it needs attention, 3 if not running."""
    from lowmere.cli.farm_text import account_text
    from lowmere.farm.config import read_farm_config
    from lowmere.farm.summary import summarise_farm

    account = summarise_farm(read_farm_config(config), time.time(), None if sent else SHOWN_MESSAGES)
    show(account, json, account_text(account))
    raise typer.Exit(3 if not account.live else 1 if account.problems else 0)
