"""`lowmere farms`: changing the rosters while rounds run."""

from pathlib import Path
from typing import Annotated, Any

import typer

from lowmere.cli.inputs import Insist
from lowmere.cli.remote import ApiClient, as_json
from lowmere.cli.shared_options import with_options
from lowmere.core.grid.site import MAIN_TARIFF
from lowmere.errors import UserError
from lowmere.operator.farms import NO_BATTERY

farms = typer.Typer(name="farms", help="Add, change, invite and revoke farms.", no_args_is_help=True)

SiteId = Annotated[str, typer.Argument(metavar="SITE", help="The farm's site_id.")]
SHARE = typer.Option(help="Its fixed part of the feeder's cap, which it keeps to in fallback.")
IMPORT = typer.Option(help="The most that its grid connection may take. Charging never goes above it.")


def _option(help: str, default: object, *names: str) -> object:
    return typer.Option(*names, help=f"{help} A new farm's default is {default}.")


def _figures(
    export_kw: Annotated[
        float | None, _option("The most that its grid connection may give.", "--import-kw")
    ] = None,
    battery_kwh: Annotated[
        float | None, _option("The battery's capacity.", NO_BATTERY["battery_kwh"])
    ] = None,
    battery_kw: Annotated[
        float | None,
        _option("The battery's highest power, charging or discharging.", NO_BATTERY["battery_kw"]),
    ] = None,
    efficiency: Annotated[
        float | None,
        _option("The battery's efficiency in one direction, from 0 to 1.", NO_BATTERY["efficiency"]),
    ] = None,
    wear_per_kwh: Annotated[
        float | None, _option("The cost of each kWh discharged.", NO_BATTERY["wear_per_kwh"])
    ] = None,
    backup_kwh: Annotated[
        float | None, _option("Kept for a power cut: the battery never discharges below this.", 0)
    ] = None,
    installed: Annotated[
        bool | None,
        _option(
            "Whether it has a controller. Joining marks it as installed.",
            "--installed",
            "--installed/--not-installed",
        ),
    ] = None,
    tariff_id: Annotated[
        str | None, _option("The tariff that it pays: see `lowmere tariff list`.", MAIN_TARIFF)
    ] = None,
    curtails: Annotated[
        bool | None,
        _option("Whether an export cap can limit its solar.", "--curtails", "--curtails/--cannot-curtail"),
    ] = None,
    timeout_s: Annotated[
        float | None,
        typer.Option(help="How long the battery runs on with no command, if that is over 5 s. At most 60."),
    ] = None,
) -> dict[str, Any]:
    """The figures that `add` and `change` both may leave out, by name."""
    return locals()


@farms.command("list")
def list_farms(api: ApiClient, feeder: Annotated[str, typer.Option(help="Only this feeder's.")] = "") -> None:
    """Show each farm's figures, standing (new, invited, joined or revoked), software and faults."""
    listed = as_json(api.client.farms.list(feeder))
    api.show(listed, "\n".join(map(_line, listed)) or "There are no farms.")


@farms.command()
@with_options("figures", _figures)
def add(
    api: ApiClient,
    site_id: SiteId,
    feeder: Annotated[str, typer.Option(help="The feeder that it draws from.")],
    share_kw: Annotated[float, SHARE],
    import_kw: Annotated[float, IMPORT],
    figures: dict[str, Any],
    branch: Annotated[str, typer.Option(help="The branch of the feeder that it is on, if any.")] = "",
    insist: Insist = False,
) -> None:
    """Put a farm on a feeder's roster, if its share fits under the cap."""
    figures |= {"share_kw": share_kw, "import_kw": import_kw}
    api.say(api.client.farms.add(site_id, feeder, branch=branch, insist=insist, **figures))


@farms.command()
@with_options("figures", _figures)
def change(
    api: ApiClient,
    site_id: SiteId,
    figures: dict[str, Any],
    share_kw: Annotated[float | None, SHARE] = None,
    import_kw: Annotated[float | None, IMPORT] = None,
    insist: Insist = False,
) -> None:
    """Change a farm's share, battery, connection, backup or tariff. A running farm hears of it by itself."""
    figures |= {"share_kw": share_kw, "import_kw": import_kw}
    api.say(api.client.farms.change(site_id, insist=insist, **figures))


@farms.command()
def overrule(
    api: ApiClient,
    site_id: SiteId,
    undo: Annotated[bool, typer.Option("--undo", help="Believe its reports again.")] = False,
) -> None:
    """Stop reserving for load that a farm reports beyond its connection, once you know the report is false.

    If the load is real, the cap can then be breached: correct the listing with `farms change` instead.
    """
    api.say(api.client.farms.overrule(site_id, undo=undo))


@farms.command()
def invite(
    api: ApiClient,
    site_id: Annotated[str, typer.Argument(metavar="[SITE]", help="The farm's site_id.")] = "",
    everyone: Annotated[
        Path | None,
        typer.Option("--all", metavar="CSV", help="Invite all that have yet to join, into this new file."),
    ] = None,
    days: Annotated[float, typer.Option(help="How long a token is good for.")] = 14,
    keys: Annotated[
        Path | None, typer.Option(help="The co-op's keys; by default beside operator.toml.")
    ] = None,
    new: Annotated[
        Path | None,
        typer.Option(
            "--new", metavar="CSV", help="Invite only those with no token, and add them to this file."
        ),
    ] = None,
) -> None:
    """Print a token for `lowmere farm join`. It works once, and replaces the farm's earlier token."""
    if sum(map(bool, (site_id, everyone, new))) != 1:
        raise UserError("name one farm, or give --all or --new and a file for the tokens")
    if file := everyone or new:
        farms = api.client.farms
        count = (farms.invite_all if everyone else farms.invite_new)(file, days=days, keys=keys)
        text = f"{file} holds {count} {'new ' * bool(new)}token(s)."
        text += " Give each farm its own, then delete the file."
        api.show({"invited": count, "file": str(file)}, text)
    else:
        token = api.client.farms.invite(site_id, days=days, keys=keys)
        api.show({"site_id": site_id, "token": token}, token)


@farms.command()
def rotate(
    api: ApiClient,
    site_id: Annotated[str, typer.Argument(metavar="[SITE]", help="The farm's site_id.")] = "",
    everyone: Annotated[bool, typer.Option("--all", help="Every farm that has joined.")] = False,
) -> None:
    """Have a farm replace its own keys, with no visit. If they are known to be stolen, revoke it instead."""
    if bool(site_id) == everyone:
        raise UserError("name one farm, or give --all")
    api.say(api.client.farms.rotate_all() if everyone else api.client.farms.rotate(site_id))


@farms.command()
def revoke(api: ApiClient, site_id: SiteId) -> None:
    """Shut a farm's keys out for good. It stays on the roster, and is reserved for."""
    api.say(api.client.farms.revoke(site_id))


@farms.command()
def remove(api: ApiClient, site_id: SiteId) -> None:
    """Take a farm that no longer draws from the feeder off its roster. If it still draws, revoke it."""
    api.say(api.client.farms.remove(site_id))


def _line(farm: dict[str, Any]) -> str:
    line = "{site_id}  {feeder_id}  {standing:7}  share {share_kw:g} kW"
    line += "  battery {battery_kwh:g} kWh, {battery_kw:g} kW"
    line += ", backup {backup_kwh:g} kWh" if farm["backup_kwh"] else ""
    line += ", timeout {timeout_s:g} s" if farm["timeout_s"] else ""
    line += "  connection {import_kw:g} kW in, {export_kw:g} kW out"
    line += "" if farm["tariff_id"] == MAIN_TARIFF else "  tariff {tariff_id}"
    line += "" if farm["installed"] else "  (not installed)"
    line += "  (reports beyond that are overruled)" if farm["overruled"] else ""
    line += "  (yet to give up {held_kw:g} kW)" if farm["held_kw"] else ""
    line += "" if farm["asked_kw"] is None else "  (keeps to {asked_kw:g} kW until `apply` is run again)"
    line += "  (yet to rotate its keys)" if farm["must_rotate"] else ""
    line += "  (has a token until {invited_until})" if farm["invited_until"] else ""
    line += "  software {software}" if farm["software"] else ""
    return line.format_map(farm) + (f"  FAULT: {', '.join(farm['faults'])}" if farm["faults"] else "")
