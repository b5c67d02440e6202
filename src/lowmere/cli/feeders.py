"""`lowmere feeders` and `lowmere meters`: feeders and their meters."""

import contextlib
import math
from typing import Annotated, get_args

import typer

from lowmere.cli.inputs import FeederId, Insist
from lowmere.cli.operators import bound_tokens
from lowmere.cli.remote import ApiClient
from lowmere.core.grid.site import Guard
from lowmere.errors import UserError
from lowmere.operator.connection import feeder_path, segment

feeders = typer.Typer(
    name="feeders", help="Feeders: their permanent caps, cap checks and live loops.", no_args_is_help=True
)
meters = typer.Typer(name="meters", help="The meters of feeders and branches.", no_args_is_help=True)


BranchId = Annotated[str, typer.Argument(help="The branch's name on that feeder.")]
CapKw = Annotated[float, typer.Argument(help="The most that it may import, as a quarter-hour's mean.")]
MeterId = Annotated[str, typer.Argument(metavar="METER", help="Its name on that feeder, such as `main`.")]


@feeders.command("add")
def add_feeder(api: ApiClient, feeder: FeederId, cap_kw: CapKw, insist: Insist = False) -> None:
    """Add a feeder with no farms."""
    api.change("POST", "feeders", {"feeder_id": feeder, "cap_kw": cap_kw}, insist)


@feeders.command()
def set_cap(
    api: ApiClient,
    feeder: FeederId,
    cap_kw: CapKw,
    least_noise_kw: Annotated[
        float | None,
        typer.Option(help="The new least noise in sums. A farm whose farm.toml demands more refuses checks."),
    ] = None,
    insist: Insist = False,
) -> None:
    """Change a feeder's cap for good, at once, if its shares fit. For a temporary cap, see `lowmere caps`."""
    body = {"cap_kw": cap_kw, "least_noise_kw": least_noise_kw}
    api.change("POST", f"{feeder_path(feeder)}/nominal-cap", body, insist)


@feeders.command()
def set_branch(
    api: ApiClient,
    feeder: FeederId,
    branch: BranchId,
    cap_kw: CapKw,
    sites: Annotated[
        list[str] | None, typer.Argument(help="All of its sites. If left out, they stay as they are.")
    ] = None,
    firm_cap_kw: Annotated[
        float | None, typer.Option(help="The lowest temporary cap that the branch will ever have.")
    ] = None,
    move: Annotated[
        bool,
        typer.Option("--move", help="Take sites off other branches, whose caps then no longer hold them."),
    ] = False,
    insist: Insist = False,
) -> None:
    """Give some of a feeder's farms a cap of their own, such as a transformer's, or change that."""
    body = {"branch_id": branch, "cap_kw": cap_kw, "site_ids": sites or None, "firm_cap_kw": firm_cap_kw}
    api.change("POST", f"{feeder_path(feeder)}/branches", body | {"move": True} if move else body, insist)


@feeders.command()
def remove_branch(api: ApiClient, feeder: FeederId, branch: BranchId) -> None:
    """Stop holding a branch's cap. Its farms stay on the feeder."""
    api.change("DELETE", f"{feeder_path(feeder)}/branches/{segment(branch)}")


@feeders.command()
def set_export_cap(
    api: ApiClient,
    feeder: FeederId,
    kw: Annotated[str, typer.Argument(metavar="KW|none", help="The most that it may export, or `none`.")],
    insist: Insist = False,
) -> None:
    """Limit a feeder's export. Batteries take the excess first, and then solar is curtailed."""
    cap_kw = None if kw == "none" else math.nan
    with contextlib.suppress(ValueError):
        cap_kw = float(kw)
    if cap_kw is not None and not math.isfinite(cap_kw):
        raise UserError(f"KW is {kw!r}, but must be a finite number, or `none`")
    api.change("POST", f"{feeder_path(feeder)}/export-cap", {"export_cap_kw": cap_kw}, insist)


@feeders.command()
def show_constraints(api: ApiClient, feeder: FeederId) -> None:
    """Show a feeder's branches and its export cap. `lowmere status` says which of them binds."""
    found = api.ask("GET", f"{feeder_path(feeder)}/constraints")
    line = "branch {branch_id}: {cap_kw:g} kW, firm cap {firm_cap_kw:g} kW, {sites} site(s)"
    export = "{export_cap_kw:g} kW; with no signal, farms may export {export_share:.0%} of their export_kw"
    export += ", dealt to the branches first" * bool(found["branches"])
    export = "none" if found["export_cap_kw"] is None else export.format_map(found)
    api.show(found, "\n".join([*map(line.format_map, found["branches"]), f"export cap: {export}"]))


@feeders.command()
def set_loop(
    api: ApiClient,
    feeder: FeederId,
    # A feeder starts unmetered. `Feeder.metered` has the gain, and when to turn it on.
    metered: Annotated[
        bool | None, typer.Option("--metered/--not-metered", help="Whether to steer by the feeder's meters.")
    ] = None,
    meters: Annotated[
        int | None,
        typer.Option(help="How many meters it is meant to have. Steering by meters always needs two."),
    ] = None,
    response_s: Annotated[
        float | None, typer.Option(help="The least time to allow for batteries to answer a signal.")
    ] = None,
) -> None:
    """Set whether a feeder's signal goes by its meters or by the farms' sum, or its batteries' delay."""
    if response_s is not None and not math.isfinite(response_s):
        raise UserError(f"--response-s is {response_s}, but must be a finite number")
    body = {"metered": metered, "meters": meters, "response_s": response_s}
    api.change("POST", f"{feeder_path(feeder)}/loop", body)


@feeders.command()
def set_check(
    api: ApiClient,
    feeder: FeederId,
    safety: Annotated[
        float | None, typer.Option(help="Multiplies the design rise: 0.5 to 3. Higher saves less.")
    ] = None,
    design_rise: Annotated[
        float | None, typer.Option(help="The sudden rise in demand to withstand, as a fraction: 0 to 1.")
    ] = None,
    design_shift_h: Annotated[
        float | None, typer.Option(help="The sudden shift of all routines to withstand: 0 to 2 hours.")
    ] = None,
    # A feeder starts with neither of these two. `Feeder` has what each gains, and when to state it.
    firm_cap_kw: Annotated[
        float | None, typer.Option(help="The network operator's word that no temporary cap is lower.")
    ] = None,
    uninstalled_peak_kw: Annotated[
        float | None, typer.Option(help="The highest summed load of the sites that are not installed.")
    ] = None,
    losses: Annotated[
        float | None,
        typer.Option(help="With no meters: losses and other unseen load, as a part of the farms' draw."),
    ] = None,
    # A feeder starts with `connection`. `Feeder.guard` has what `declared` gains, and when to choose it.
    guard: Annotated[
        str | None,
        typer.Option(
            metavar="connection|declared",
            help="With no meters: reserve for the most that one farm can hide, or trust declared peaks.",
        ),
    ] = None,
    insist: Insist = False,
) -> None:
    """Set what a feeder's cap check must withstand, and what it may assume. It holds from the next round."""
    body = {"safety": safety, "design_rise": design_rise, "design_shift_h": design_shift_h}
    body |= {"firm_cap_kw": firm_cap_kw, "uninstalled_peak_kw": uninstalled_peak_kw, "losses": losses}
    for name, value in body.items():
        if value is not None and not math.isfinite(value):  # JSON would make it null: "no change".
            raise UserError(f"--{name.replace('_', '-')} is {value}, but must be a finite number")
    if guard not in (None, *get_args(Guard)):
        raise UserError(f"--guard is {guard!r}, but must be {' or '.join(get_args(Guard))}")
    api.change("POST", f"{feeder_path(feeder)}/check-settings", {**body, "guard": guard}, insist)


@feeders.command()
def show_check(api: ApiClient, feeder: FeederId) -> None:
    """Show the settings of a feeder's cap check."""
    from lowmere.replica.api.check_settings import CheckSettings

    found = api.ask("GET", f"{feeder_path(feeder)}/check-settings", into=CheckSettings)
    lines = [
        f"safety: {found.safety:g} times the design rise",
        f"design event: demand rises by {found.design_rise:.0%}, "
        f"and routines move by {found.design_shift_h:g} h",
        f"firm cap: {found.firm_cap_kw:g} kW" + ("" if found.is_firm_cap_stated else ", by assumption"),
        f"not installed: {found.uninstalled_sites} site(s), "
        f"which draw at most {found.uninstalled_peak_kw:g} kW"
        + (", by their connections" if found.uninstalled_sites and not found.is_peak_stated else ""),
        f"losses: {found.losses:.1%} of the farms' draw",
        f"guard: {found.guard}",
        f"reserves: {found.unseen.in_words() if found.unseen else 'none, since it has two meters'}",
    ]
    api.show(found, "\n".join(lines))


@meters.command("add")
def add_meter(
    api: ApiClient,
    feeder: FeederId,
    meter_id: MeterId,
    # On, a control system can be the meter, with no `lowmere meter` at the substation; no gain was measured.
    # Off by default, since its readings are then dated by its own clock. Use it where such a system has the
    # reading already. See journal/fixes/live-loop/feeder-meter.md.
    posts_to_api: Annotated[
        bool, typer.Option("--api", help="For a control system: print a token that can only post readings.")
    ] = False,
    days: Annotated[float, typer.Option(help="How long a token for joining is good for.")] = 14,
    branch: Annotated[str, typer.Option(help="The branch that it measures, if not the whole feeder.")] = "",
) -> None:
    """Print a token for `lowmere meter join`. Once a feeder has two meters, they steer it."""
    from lowmere.core.protocol.joining import MeterToken
    from lowmere.operator.revoked_keys import known_replicas
    from lowmere.provision.operator import read_operator_config, trusted_der

    path = f"{feeder_path(feeder)}/meters"
    body = {"meter_id": meter_id, "posts_to_api": posts_to_api, "life_s": days * 86400, "branch_id": branch}
    added, operator = api.ask("POST", path, body), read_operator_config(api.config)
    made: dict[str, object] = {"feeder_id": feeder, "meter_id": meter_id, "turned_on": added["turned_on"]}
    if added["turned_on"]:
        typer.echo(f"Feeder {feeder} is now metered.", err=True)
    if added["note"]:
        typer.echo(f"Add a second meter. {added['note']}" if added["is_too_few"] else added["note"], err=True)
    if posts_to_api:
        made["token"] = added["secret"]
        made["urls"] = urls = [
            f"{url}/api/v1/{path}/{segment(meter_id)}/readings" for url in operator.replicas
        ]
        typer.echo("Post readings to any of:\n  " + "\n  ".join(urls), err=True)
        with contextlib.suppress(UserError):  # The token is shown only this once, so nothing may stop that.
            made["tokens"] = bound = bound_tokens(api, added["secret"])
            lines = "".join(f"\n  {name}  {token}" for name, token in bound.items())
            typer.echo(f"Send each replica its own token:{lines}", err=True)
        typer.echo("Keep this one only for `lowmere tokens --stdin`:", err=True)
    else:
        known = known_replicas(api.config, operator)
        token = MeterToken(feeder, meter_id, added["secret"], operator.replicas, trusted_der(operator), known)
        made["token"] = token.text()
    api.show(made, str(made["token"]))


@meters.command("list")
def list_meters(
    api: ApiClient, feeder: Annotated[str, typer.Option(help="Only this feeder's.")] = ""
) -> None:
    """Show each feeder's loop settings, and its meters' standing. For their readings, see `status`."""
    listed = api.ask("GET", f"meters?feeder_id={segment(feeder)}")
    lines = []
    for each in listed:
        loop = f"metered, response {each['response_s']:g} s, goes by {each['goes_by']} meter(s)"
        state = loop if each["metered"] else "not metered"
        lines.append(f"{each['feeder_id']}  {state}{'' if each['meters'] else '  (no meters)'}")
        for meter in each["meters"]:
            until = f" until {meter['invited_until']}" if meter["invited_until"] else ""
            place = f", on branch {meter['branch_id']}" if meter["branch_id"] else ""
            lines.append(f"  {meter['meter_id']}  {meter['standing']}{until}{place}")
    api.show(listed, "\n".join(lines))


@meters.command()
def revoke(api: ApiClient, feeder: FeederId, meter_id: MeterId) -> None:
    """Shut a meter's key or token out for good, and cut its connections."""
    api.change("POST", f"{feeder_path(feeder)}/meters/{segment(meter_id)}/revoke")
