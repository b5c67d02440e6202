"""`lowmere farms`: changing the rosters while rounds run."""

import csv
import math
import os
from collections import Counter
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Annotated, Any

import typer

from lowmere.cli.inputs import Insist
from lowmere.cli.remote import ApiClient
from lowmere.core.grid.site import MAIN_TARIFF
from lowmere.errors import Unavailable, UserError
from lowmere.operator.connection import UNCHANGED, feeder_path, segment
from lowmere.runtime.files import writing
from lowmere.runtime.tables.writing import as_text_cell

BATCH_FARMS = 10_000  # on the feeders that are invited in one change: as many as on the largest one
MOST_PROCESSES = 8  # that make tokens

farms = typer.Typer(name="farms", help="Add, change, invite and revoke farms.", no_args_is_help=True)

SiteId = Annotated[str, typer.Argument(metavar="SITE", help="The farm's site_id.")]
SHARE = typer.Option(help="Its fixed part of the feeder's cap, which it keeps to in fallback.")
CAPACITY = typer.Option(help="The battery's capacity.")
POWER = typer.Option(help="The battery's highest power, charging or discharging.")
EFFICIENCY = typer.Option(help="The battery's efficiency in one direction, from 0 to 1.")
WEAR = typer.Option(help="The cost of each kWh discharged.")
IMPORT = typer.Option(help="The most that its grid connection may take. Charging never goes above it.")
EXPORT = typer.Option(help="The most that its grid connection may give. A new farm's default is --import-kw.")
BACKUP = typer.Option(help="Kept for a power cut: the battery never discharges below this.")
CURTAILS = typer.Option("--curtails/--cannot-curtail", help="Whether an export cap can limit its solar.")
TARIFF = typer.Option(help="The tariff that it pays: see `lowmere tariff list`.")
INSTALLED = typer.Option(
    "--installed/--not-installed", help="Whether it has a controller. Joining marks it as installed."
)


@farms.command("list")
def list_farms(api: ApiClient, feeder: Annotated[str, typer.Option(help="Only this feeder's.")] = "") -> None:
    """Show each farm's figures, standing (new, invited, joined or revoked), software and faults."""
    listed = api.ask("GET", f"farms?feeder_id={segment(feeder)}")
    api.show(listed, "\n".join(map(_line, listed)) or "There are no farms.")


@farms.command()
def add(
    api: ApiClient,
    site_id: SiteId,
    feeder: Annotated[str, typer.Option(help="The feeder that it draws from.")],
    share_kw: Annotated[float, SHARE],
    import_kw: Annotated[float, IMPORT],
    export_kw: Annotated[float | None, EXPORT] = None,
    battery_kwh: Annotated[float, CAPACITY] = 0,
    battery_kw: Annotated[float, POWER] = 0,
    efficiency: Annotated[float, EFFICIENCY] = 0.95,
    wear_per_kwh: Annotated[float, WEAR] = 0,
    backup_kwh: Annotated[float, BACKUP] = 0,
    installed: Annotated[bool, INSTALLED] = True,
    tariff_id: Annotated[str, TARIFF] = MAIN_TARIFF,
    branch: Annotated[str, typer.Option(help="The branch of the feeder that it is on, if any.")] = "",
    curtails: Annotated[bool, CURTAILS] = True,
    insist: Insist = False,
) -> None:
    """Put a farm on a feeder's roster, if its share fits under the cap."""
    figures = _figures(
        share_kw, battery_kwh, battery_kw, efficiency, wear_per_kwh, import_kw, export_kw, backup_kwh
    )
    api.change(
        "POST",
        "farms",
        {
            "site_id": site_id,
            "feeder_id": feeder,
            "branch_id": branch,
            "curtails": curtails,
            "tariff_id": tariff_id,
            "installed": installed,
            **figures,
        },
        insist,
    )


@farms.command()
def change(
    api: ApiClient,
    site_id: SiteId,
    share_kw: Annotated[float | None, SHARE] = None,
    import_kw: Annotated[float | None, IMPORT] = None,
    export_kw: Annotated[float | None, EXPORT] = None,
    battery_kwh: Annotated[float | None, CAPACITY] = None,
    battery_kw: Annotated[float | None, POWER] = None,
    efficiency: Annotated[float | None, EFFICIENCY] = None,
    wear_per_kwh: Annotated[float | None, WEAR] = None,
    backup_kwh: Annotated[float | None, BACKUP] = None,
    installed: Annotated[bool | None, INSTALLED] = None,
    tariff_id: Annotated[str | None, TARIFF] = None,
    curtails: Annotated[bool | None, CURTAILS] = None,
    insist: Insist = False,
) -> None:
    """Change a farm's share, battery, connection, backup or tariff. A running farm hears of it by itself."""
    figures = _figures(
        share_kw, battery_kwh, battery_kw, efficiency, wear_per_kwh, import_kw, export_kw, backup_kwh
    )
    api.change(
        "POST",
        f"farms/{segment(site_id)}",
        {"curtails": curtails, "tariff_id": tariff_id, "installed": installed, **figures},
        insist,
    )


@farms.command()
def overrule(
    api: ApiClient,
    site_id: SiteId,
    undo: Annotated[bool, typer.Option("--undo", help="Believe its reports again.")] = False,
) -> None:
    """Stop reserving for load that a farm reports beyond its connection, once you know the report is false.

    If the load is real, the cap can then be breached: correct the listing with `farms change` instead.
    """
    api.change("POST", f"farms/{segment(site_id)}/overrule", {"undo": undo})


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
) -> None:
    """Print a token for `lowmere farm join`. It works once, and replaces the farm's earlier token."""
    if bool(site_id) == bool(everyone):
        raise UserError("name one farm, or give --all and a file for the tokens")
    keys = keys or api.config.parent / "keys"
    if not everyone:
        (tokens,) = _invite(api, keys, days, api.ask("GET", f"farms?site_id={segment(site_id)}"), {})
        api.show({"site_id": site_id, "token": tokens[site_id]}, tokens[site_id])
        return
    listed = api.ask("GET", "farms")
    unjoined = [each for each in listed if each["standing"] in ("new", "invited")]
    try:
        everyone.touch(0o600, exist_ok=False)
    except OSError as error:
        raise UserError(f"{everyone}: can't be made ({error.strerror})") from None
    left = {each["site_id"]: each["feeder_id"] for each in unjoined}
    try:
        with writing(everyone), everyone.open("w", newline="") as file:
            rows = csv.writer(file, lineterminator="\n")
            rows.writerow(("site_id", "token"))
            for tokens in _invite(api, keys, days, unjoined, Counter(each["feeder_id"] for each in listed)):
                for name in tokens:
                    del left[name]
                rows.writerows((as_text_cell(name), token) for name, token in tokens.items())
                file.flush()
    except UserError as error:
        if len(left) == len(unjoined):
            everyone.unlink()
            raise
        raise Unavailable(
            f"{len(unjoined) - len(left)} farm(s) were invited, so their earlier tokens are void, and "
            f"{everyone} was kept. Feeders that are left: {', '.join(sorted(set(left.values())))}. "
            f"Run this again, into a new file. It stopped because: {str(error).replace(UNCHANGED, '')}"
        ) from None
    text = f"{everyone} holds {len(unjoined)} token(s). Give each farm its own, then delete the file."
    api.show({"invited": len(unjoined), "file": str(everyone)}, text)


@farms.command()
def rotate(
    api: ApiClient,
    site_id: Annotated[str, typer.Argument(metavar="[SITE]", help="The farm's site_id.")] = "",
    everyone: Annotated[bool, typer.Option("--all", help="Every farm that has joined.")] = False,
) -> None:
    """Have a farm replace its own keys, with no visit. If they are known to be stolen, revoke it instead."""
    if bool(site_id) == everyone:
        raise UserError("name one farm, or give --all")
    if everyone:
        api.change("POST", "rotate-farms", {})
    else:
        api.change("POST", f"farms/{segment(site_id)}/rotate")


@farms.command()
def revoke(api: ApiClient, site_id: SiteId) -> None:
    """Shut a farm's keys out for good. It stays on the roster, and is reserved for."""
    api.change("POST", f"farms/{segment(site_id)}/revoke")


@farms.command()
def remove(api: ApiClient, site_id: SiteId) -> None:
    """Take a farm that no longer draws from the feeder off its roster. If it still draws, revoke it."""
    api.change("DELETE", f"farms/{segment(site_id)}")


def _invite(
    api: ApiClient, keys: Path, days: float, listed: list[dict[str, Any]], sizes: Mapping[str, int]
) -> Iterator[dict[str, str]]:
    """The tokens of a few feeders at a time, once the cluster knows them. `sizes` count all their farms."""
    from lowmere.lab.run.pool import process_pool
    from lowmere.operator.revoked_keys import known_replicas
    from lowmere.provision.operator import Inviter, note_invitations, read_operator_config

    operator, by_feeder = read_operator_config(api.config), dict[str, list[str]]()
    inviter = Inviter(keys, operator, known_replicas(api.config, operator))
    for each in listed:
        by_feeder.setdefault(each["feeder_id"], []).append(each["site_id"])
    # Making keys is the slow part, so other processes do it while this one talks to the API.
    with process_pool(min(len(by_feeder), os.cpu_count() or 1, MOST_PROCESSES) or 1, "fork") as pool:
        told = api.ask("GET", "invitation-terms") if len(by_feeder) > 1 else {}
        jobs, noises_kw = {}, {}
        for feeder_id, site_ids in sorted(by_feeder.items()):
            terms = told.get(feeder_id) or api.ask("GET", f"{feeder_path(feeder_id)}/invitation-terms")
            noises_kw[feeder_id] = noise_kw = _least_noise_kw(feeder_id, terms)
            jobs[feeder_id] = pool.submit(inviter.invite, feeder_id, site_ids, noise_kw, terms["round_s"])
        for batch in _batches({feeder_id: sizes.get(feeder_id, 0) for feeder_id in jobs}):
            tokens, public_keys, bodies = dict[str, str](), dict[str, bytes](), {}
            for feeder_id in batch:
                made, its_keys = jobs[feeder_id].result()
                tokens, public_keys = tokens | made, public_keys | its_keys
                body = {"enrolment_key": inviter.public_key, "keys": its_keys, "life_s": days * 86400}
                bodies[feeder_id] = body | {"least_noise_kw": noises_kw[feeder_id]}
            api.ask("POST", "invitations", {"feeders": bodies}, into=bytes)
            try:
                note_invitations(keys, public_keys)
            except OSError as error:  # The earlier tokens are void by now, so these must still be given out.
                typer.echo(f"The invitations are not noted for `lowmere replicas confirm`: {error}", err=True)
            yield tokens


def _batches(sizes: Mapping[str, int]) -> list[list[str]]:
    """Feeders to invite together, given their sizes. Every owner reads the store after a change."""
    from lowmere.core.protocol.joining import MOST_FEEDERS_INVITED

    batches: list[list[str]] = []
    for feeder_id, size in sizes.items():
        last = batches[-1] if batches else []
        if 0 < len(last) < MOST_FEEDERS_INVITED and size + sum(sizes[each] for each in last) <= BATCH_FARMS:
            last.append(feeder_id)
        else:
            batches.append([feeder_id])
    return batches


def _least_noise_kw(feeder_id: str, terms: dict[str, Any]) -> float:
    """The noise on which a feeder's tokens insist."""
    from lowmere.core.secagg.noise import noise_for

    noise_kw, round_s = noise_for(terms["cap_kw"]), terms["round_s"]
    whose = f"its smallest branch, {branch}, has a cap" if (branch := terms.get("branch_id")) else "a cap"
    # A replica gave those figures, so the operator, who knows the true ones, must see them.
    typer.echo(
        f"Feeder {feeder_id} has rounds of {round_s:g} s, and {whose} of {terms['cap_kw']:g} kW. So its "
        f"tokens insist on {noise_kw:g} kW of noise. If either figure is wrong, don't hand them out.",
        err=True,
    )
    return noise_kw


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
    line += "" if farm["tariff_id"] == MAIN_TARIFF else "  tariff {tariff_id}"
    line += "" if farm["installed"] else "  (not installed)"
    line += "  (reports beyond that are overruled)" if farm["overruled"] else ""
    line += "  (yet to give up {held_kw:g} kW)" if farm["held_kw"] else ""
    line += "  (yet to rotate its keys)" if farm["must_rotate"] else ""
    line += "  (has a token until {invited_until})" if farm["invited_until"] else ""
    line += "  software {software}" if farm["software"] else ""
    return line.format_map(farm) + (f"  FAULT: {', '.join(farm['faults'])}" if farm["faults"] else "")
