"""`lowmere meters`: which meters may tell a feeder's owner its draw."""

from typing import Annotated, Any

import typer

from lowmere.cli.remote import OPERATOR_TOML, Json, OperatorToml, ask, feeder_path, order, segment, show

meters = typer.Typer(name="meters", help="The meters at the feeders' heads.", no_args_is_help=True)

MeterId = Annotated[str, typer.Argument(metavar="METER", help="Its name on that feeder, such as `main`.")]


@meters.command()
def add(
    feeder: str,
    meter_id: MeterId,
    api: Annotated[
        bool, typer.Option("--api", help="For a control system: print a token that can only post readings.")
    ] = False,
    days: Annotated[float, typer.Option(help="How long a token for joining is good for.")] = 14,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Print a token for `lowmere meter join`. A feeder's first meter turns its live loop on."""
    from lowmere.protocol.joining import MeterToken
    from lowmere.provision.invitations import trusted_der
    from lowmere.provision.operator import read_operator_config

    path = f"{feeder_path(feeder)}/meters"
    body = {"meter_id": meter_id, "posts_to_api": api, "life_s": days * 86400}
    added, operator = ask(config, "POST", path, body, into=dict[str, Any]), read_operator_config(config)
    made = {"feeder_id": feeder, "meter_id": meter_id, "turned_on": added["turned_on"]}
    if added["turned_on"]:
        typer.echo(f"Feeder {feeder} is now metered.", err=True)
    if added["is_too_few"]:
        typer.echo("Add a second meter: with one, farms keep to their firm limits.", err=True)
    if api:
        made["token"] = added["secret"]
        made["urls"] = [f"{url}{path}/{segment(meter_id)}/readings" for url in operator.replicas]
        typer.echo("Post readings with this token to any of:\n  " + "\n  ".join(made["urls"]), err=True)
    else:
        token = MeterToken(feeder, meter_id, added["secret"], operator.replicas, trusted_der(operator))
        made["token"] = token.text()
    show(made, json, made["token"])


@meters.command("list")
def list_meters(
    feeder: Annotated[str, typer.Option(help="Only this feeder's.")] = "",
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Show each feeder's loop settings, and its meters' standing. For their readings, see `status`."""
    listed = ask(config, "GET", f"/api/v1/meters?feeder_id={segment(feeder)}", into=list[dict[str, Any]])
    lines = []
    for each in listed:
        loop = f"metered, response {each['response_s']:g} s, goes by {each['goes_by']} meter(s)"
        state = loop if each["metered"] else "not metered"
        lines.append(f"{each['feeder_id']}  {state}{'' if each['meters'] else '  (no meters)'}")
        for meter in each["meters"]:
            until = f" until {meter['invited_until']}" if meter["invited_until"] else ""
            lines.append(f"  {meter['meter_id']}  {meter['standing']}{until}")
    show(listed, json, "\n".join(lines))


@meters.command()
def revoke(feeder: str, meter_id: MeterId, config: OperatorToml = OPERATOR_TOML, json: Json = False) -> None:
    """Shut a meter's key or token out for good, and cut its connections."""
    order(config, json, "POST", f"{feeder_path(feeder)}/meters/{segment(meter_id)}/revoke")
