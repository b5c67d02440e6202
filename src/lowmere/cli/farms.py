"""`lowmere farms` and `lowmere feeders`: changing the co-op while its rounds run."""

import csv
import math
from pathlib import Path
from typing import Annotated, Any

import typer

from lowmere.cli.inputs import Insist, insisting
from lowmere.cli.remote import OPERATOR_TOML, Json, OperatorToml, ask, feeder_path, order, segment, show
from lowmere.errors import UserError

farms = typer.Typer(
    name="farms", help="The farms on the rosters, and who may speak for them.", no_args_is_help=True
)
feeders = typer.Typer(
    name="feeders", help="Feeders, their permanent caps and their live loops.", no_args_is_help=True
)

SiteId = Annotated[str, typer.Argument(metavar="SITE", help="The farm's site_id.")]
EFFICIENCY = typer.Option(help="The battery's, one way.")
WEAR = typer.Option(help="The cost of each kWh discharged.")
IMPORT = typer.Option(help="The most that its grid connection may take. Charging never goes above it.")
EXPORT = typer.Option(help="The most that its grid connection may give. A new farm's default is --import-kw.")
BACKUP = typer.Option(help="Kept for a power cut: the battery never discharges below this.")


@farms.command("list")
def list_farms(
    feeder: Annotated[str, typer.Option(help="Only this feeder's.")] = "",
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Show each farm's figures, standing (new, invited, joined or revoked), software and faults."""
    listed = _listed(config, f"feeder_id={segment(feeder)}")
    show(listed, json, "\n".join(map(_line, listed)) or "There are no farms.")


@farms.command()
def add(
    site_id: SiteId,
    feeder: Annotated[str, typer.Option()],
    share_kw: Annotated[float, typer.Option()],
    import_kw: Annotated[float, IMPORT],
    export_kw: Annotated[float | None, EXPORT] = None,
    battery_kwh: float = 0,
    battery_kw: float = 0,
    efficiency: Annotated[float, EFFICIENCY] = 0.95,
    wear_per_kwh: Annotated[float, WEAR] = 0,
    backup_kwh: Annotated[float, BACKUP] = 0,
    insist: Insist = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Put a farm on a feeder's roster, if its share fits under the cap."""
    figures = _figures(
        share_kw, battery_kwh, battery_kw, efficiency, wear_per_kwh, import_kw, export_kw, backup_kwh
    )
    order(
        config,
        json,
        "POST",
        insisting("/api/v1/farms", insist),
        {"site_id": site_id, "feeder_id": feeder, **figures},
    )


@farms.command()
def change(
    site_id: SiteId,
    share_kw: float | None = None,
    import_kw: Annotated[float | None, IMPORT] = None,
    export_kw: Annotated[float | None, EXPORT] = None,
    battery_kwh: float | None = None,
    battery_kw: float | None = None,
    efficiency: Annotated[float | None, EFFICIENCY] = None,
    wear_per_kwh: Annotated[float | None, WEAR] = None,
    backup_kwh: Annotated[float | None, BACKUP] = None,
    insist: Insist = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Change a farm's share, battery, connection or backup. A running farm hears of it by itself."""
    figures = _figures(
        share_kw, battery_kwh, battery_kw, efficiency, wear_per_kwh, import_kw, export_kw, backup_kwh
    )
    order(config, json, "POST", insisting(f"/api/v1/farms/{segment(site_id)}", insist), figures)


@farms.command()
def overrule(
    site_id: SiteId,
    undo: Annotated[bool, typer.Option("--undo", help="Believe its reports again.")] = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Stop reserving for load that a farm reports beyond its connection, once you know the report is false.

    If the load is real, the cap can then be breached: correct the listing with `farms change` instead.
    """
    order(config, json, "POST", f"/api/v1/farms/{segment(site_id)}/overrule", {"undo": undo})


@farms.command()
def invite(
    site_id: Annotated[str, typer.Argument(metavar="[SITE]", help="The farm's site_id.")] = "",
    everyone: Annotated[
        Path | None,
        typer.Option("--all", metavar="CSV", help="Invite all that have yet to join, into this new file."),
    ] = None,
    days: Annotated[float, typer.Option(help="How long a token is good for.")] = 14,
    keys: Annotated[
        Path | None, typer.Option(help="The co-op's keys; by default beside operator.toml.")
    ] = None,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Print a token for `lowmere farm join`. It works once, and replaces the farm's earlier token."""
    if bool(site_id) == bool(everyone):
        raise UserError("name one farm, or give --all and a file for the tokens")
    keys = keys or config.parent / "keys"
    if not everyone:
        token = _invite(config, keys, days, _listed(config, f"site_id={segment(site_id)}"))[site_id]
        show({"site_id": site_id, "token": token}, json, token)
        return
    unjoined = [each for each in _listed(config, "") if each["standing"] in ("new", "invited")]
    try:
        everyone.touch(0o600, exist_ok=False)
    except OSError as error:
        raise UserError(f"{everyone}: can't be made ({error.strerror})") from None
    try:
        tokens = _invite(config, keys, days, unjoined)
    except UserError:
        everyone.unlink()
        raise
    with everyone.open("w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([("site_id", "token"), *tokens.items()])
    text = f"{everyone} holds {len(tokens)} token(s). Give each farm its own, then delete the file."
    show({"invited": len(tokens), "file": str(everyone)}, json, text)


@farms.command()
def rotate(
    site_id: Annotated[str, typer.Argument(metavar="[SITE]", help="The farm's site_id.")] = "",
    everyone: Annotated[bool, typer.Option("--all", help="Every farm that has joined.")] = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Have a farm replace its own keys, with no visit. If they are known to be stolen, revoke it instead."""
    if bool(site_id) == everyone:
        raise UserError("name one farm, or give --all")
    order(
        config,
        json,
        "POST",
        "/api/v1/rotate-farms" if everyone else f"/api/v1/farms/{segment(site_id)}/rotate",
        {} if everyone else None,
    )


@farms.command()
def revoke(site_id: SiteId, config: OperatorToml = OPERATOR_TOML, json: Json = False) -> None:
    """Shut a farm's keys out for good. It stays on the roster, and is reserved for."""
    order(config, json, "POST", f"/api/v1/farms/{segment(site_id)}/revoke")


@farms.command()
def remove(site_id: SiteId, config: OperatorToml = OPERATOR_TOML, json: Json = False) -> None:
    """Take a farm that no longer draws from the feeder off its roster. If it still draws, revoke it."""
    order(config, json, "DELETE", f"/api/v1/farms/{segment(site_id)}")


@feeders.command("add")
def add_feeder(
    feeder: str,
    cap_kw: float,
    insist: Insist = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Add a feeder with no farms."""
    order(config, json, "POST", insisting("/api/v1/feeders", insist), {"feeder_id": feeder, "cap_kw": cap_kw})


@feeders.command()
def set_cap(
    feeder: str,
    cap_kw: float,
    least_noise_kw: Annotated[
        float | None,
        typer.Option(help="Reset the noise floor. Farms that pinned a higher one refuse checks."),
    ] = None,
    insist: Insist = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Change a feeder's cap for good, at once, if its shares fit. For a temporary cap, see `lowmere caps`."""
    body = {"cap_kw": cap_kw, "least_noise_kw": least_noise_kw}
    order(config, json, "POST", insisting(f"{feeder_path(feeder)}/nominal-cap", insist), body)


@feeders.command()
def set_loop(
    feeder: str,
    metered: Annotated[
        bool | None, typer.Option("--metered/--not-metered", help="Whether to steer by the feeder's meters.")
    ] = None,
    meters: Annotated[
        int | None,
        typer.Option(
            help="How many meters it goes by: 2, or 1 to trust one alone and risk an unseen breach."
        ),
    ] = None,
    response_s: Annotated[
        float | None, typer.Option(help="From a signal's being sent until the batteries have answered it.")
    ] = None,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Turn a feeder's live loop on or off, or set its meters or its batteries' delay."""
    if response_s is not None and not math.isfinite(response_s):
        raise UserError(f"--response-s is {response_s}, but must be a finite number")
    body = {"metered": metered, "meters": meters, "response_s": response_s}
    order(config, json, "POST", f"{feeder_path(feeder)}/loop", body)


def _invite(config: Path, keys: Path, days: float, listed: list[dict[str, Any]]) -> dict[str, str]:
    from lowmere.provision.invitations import Inviter
    from lowmere.provision.operator import read_operator_config
    from lowmere.secagg.noise import noise_for

    inviter, tokens = Inviter(keys, read_operator_config(config)), {}
    for feeder_id in sorted({each["feeder_id"] for each in listed}):
        site_ids = [each["site_id"] for each in listed if each["feeder_id"] == feeder_id]
        terms = ask(config, "GET", f"{feeder_path(feeder_id)}/invitation-terms", into=dict[str, float])
        noise_kw, round_s = noise_for(terms["cap_kw"]), terms["round_s"]
        # A replica gave those figures, so the operator, who knows the true ones, must see them.
        typer.echo(
            f"Feeder {feeder_id} has a cap of {terms['cap_kw']:g} kW and rounds of {round_s:g} s, so its "
            f"tokens insist on {noise_kw:g} kW of noise. If either figure is wrong, don't hand them out.",
            err=True,
        )
        made, public_keys = inviter.invite(feeder_id, site_ids, noise_kw, round_s)
        body = {"enrolment_key": inviter.public_key, "keys": public_keys, "life_s": days * 86400}
        body["least_noise_kw"] = noise_kw
        ask(config, "POST", f"{feeder_path(feeder_id)}/invitations", body, into=bytes)
        tokens.update(made)
    return tokens


def _listed(config: Path, query: str) -> list[dict[str, Any]]:
    return ask(config, "GET", f"/api/v1/farms?{query}", into=list[dict[str, Any]])


def _figures(*values: float | None) -> dict[str, float]:
    names = ["share_kw", "battery_kwh", "battery_kw", "efficiency", "wear_per_kwh"]
    names += ["import_kw", "export_kw", "backup_kwh"]
    figures = {name: value for name, value in zip(names, values, strict=True) if value is not None}
    for name, value in figures.items():
        if not math.isfinite(value):  # JSON would make it null, which means "no change".
            raise UserError(f"--{name.replace('_', '-')} must be a finite number")
    return figures


def _line(farm: dict[str, Any]) -> str:
    line = "{site_id}  {feeder_id}  {standing:7}  share {share_kw:g} kW"
    line += "  battery {battery_kwh:g} kWh, {battery_kw:g} kW"
    line += ", backup {backup_kwh:g} kWh" if farm["backup_kwh"] else ""
    line += "  connection {import_kw:g} kW in, {export_kw:g} kW out"
    line += "  (reports beyond that are overruled)" if farm["overruled"] else ""
    line += "  (yet to give up {held_kw:g} kW)" if farm["held_kw"] else ""
    line += "  (yet to rotate its keys)" if farm["must_rotate"] else ""
    line += "  (has a token until {invited_until})" if farm["invited_until"] else ""
    line += "  software {software}" if farm["software"] else ""
    return line.format_map(farm) + (f"  FAULT: {', '.join(farm['faults'])}" if farm["faults"] else "")
