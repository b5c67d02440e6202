"""`lowmere feeders` and `lowmere meters`: feeders and their meters."""

import contextlib
import math
from typing import Annotated, cast, get_args

import typer

from lowmere.cli.inputs import FeederId, Insist
from lowmere.cli.remote import ApiClient, as_json
from lowmere.core.grid.site import Guard
from lowmere.errors import UserError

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
    api.say(api.client.feeders.add(feeder, cap_kw, insist=insist))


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
    api.say(api.client.feeders.set_cap(feeder, cap_kw, least_noise_kw=least_noise_kw, insist=insist))


@feeders.command()
def set_branch(
    api: ApiClient,
    feeder: FeederId,
    branch: BranchId,
    cap_kw: CapKw,
    sites: Annotated[
        list[str] | None, typer.Argument(help="All sites directly on it. If left out, they stay as they are.")
    ] = None,
    firm_cap_kw: Annotated[
        float | None, typer.Option(help="The lowest temporary cap that the branch will ever have.")
    ] = None,
    parent: Annotated[
        str | None, typer.Option(help='The branch that it lies inside, or "" for none.')
    ] = None,
    export_cap_kw: Annotated[
        float | None, typer.Option(help="The most that it may export. inf lifts that.")
    ] = None,
    move: Annotated[
        bool,
        typer.Option("--move", help="Take sites off other branches, whose caps then no longer hold them."),
    ] = False,
    insist: Insist = False,
) -> None:
    """Give some of a feeder's farms a cap of their own, such as a transformer's, or change that."""
    api.say(
        api.client.feeders.set_branch(
            feeder,
            branch,
            cap_kw,
            sites,
            firm_cap_kw=firm_cap_kw,
            parent=parent,
            export_cap_kw=export_cap_kw,
            move=move,
            insist=insist,
        )
    )


@feeders.command()
def remove_branch(api: ApiClient, feeder: FeederId, branch: BranchId) -> None:
    """Stop holding a branch's cap. Its farms and branches pass to its parent."""
    api.say(api.client.feeders.remove_branch(feeder, branch))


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
    api.say(api.client.feeders.set_export_cap(feeder, cap_kw, insist=insist))


@feeders.command()
def show_constraints(api: ApiClient, feeder: FeederId) -> None:
    """Show a feeder's branches and its export cap. `lowmere status` says which of them binds."""
    found = as_json(api.client.feeders.show_constraints(feeder))
    lines = [
        "branch {branch_id}: {cap_kw:g} kW, firm cap {firm_cap_kw:g} kW, {sites} site(s)".format_map(each)
        + f", inside {each['parent_id']}" * bool(each["parent_id"])
        + ("" if each["export_cap_kw"] is None else f", export cap {each['export_cap_kw']:g} kW")
        + ", held with no sum" * (not each["is_summed"])
        for each in found["branches"]
    ]
    export = "{export_cap_kw:g} kW; with no signal, farms may export {export_share:.0%} of their export_kw"
    export += ", dealt to the branches first" * bool(found["branches"])
    export = "none" if found["export_cap_kw"] is None else export.format_map(found)
    api.show(found, "\n".join([*lines, f"export cap: {export}"]))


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
    api.say(api.client.feeders.set_loop(feeder, metered=metered, meters=meters, response_s=response_s))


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
    if guard not in (None, *get_args(Guard)):
        raise UserError(f"--guard is {guard!r}, but must be {' or '.join(get_args(Guard))}")
    done = api.client.feeders.set_check(
        feeder,
        safety=safety,
        design_rise=design_rise,
        design_shift_h=design_shift_h,
        firm_cap_kw=firm_cap_kw,
        uninstalled_peak_kw=uninstalled_peak_kw,
        losses=losses,
        guard=cast(Guard | None, guard),
        insist=insist,
    )
    api.say(done)


@feeders.command()
def show_check(api: ApiClient, feeder: FeederId) -> None:
    """Show the settings of a feeder's cap check."""
    found = api.client.feeders.show_check(feeder)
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
    made = api.client.meters.add(feeder, meter_id, posts_to_api=posts_to_api, days=days, branch=branch)
    if posts_to_api:
        typer.echo("Post readings to any of:\n  " + "\n  ".join(made.urls), err=True)
        if lines := "".join(f"\n  {name}  {token}" for name, token in made.tokens.items()):
            typer.echo(f"Send each replica its own token:{lines}", err=True)
        typer.echo("Keep this one only for `lowmere tokens --stdin`:", err=True)
    api.show(made, made.token)


@meters.command("list")
def list_meters(
    api: ApiClient, feeder: Annotated[str, typer.Option(help="Only this feeder's.")] = ""
) -> None:
    """Show each feeder's loop settings, and its meters' standing. For their readings, see `status`."""
    listed = as_json(api.client.meters.list(feeder))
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
    api.say(api.client.meters.revoke(feeder, meter_id))
