"""`lowmere operators` and `lowmere changes`: who may do things, and who did."""

from typing import Annotated, Any

import typer

from lowmere.cli.remote import OPERATOR_TOML, Json, OperatorToml, ask, order, segment, show

operators = typer.Typer(name="operators", help="Who may log in.", no_args_is_help=True)


@operators.command()
def add(
    name: str,
    viewer: Annotated[bool, typer.Option("--viewer", help="They may look, but change nothing.")] = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Print a new token, for the page and for a copy of operator.toml."""
    account = {"name": name, "role": "viewer" if viewer else "operator"}
    made = ask(config, "POST", "/api/v1/operators", account, into=dict[str, str])
    show(made, json, made["token"])


@operators.command("list")
def list_operators(config: OperatorToml = OPERATOR_TOML, json: Json = False) -> None:
    """Show everyone's name and role."""
    accounts = ask(config, "GET", "/api/v1/operators", into=list[dict[str, str]])
    show(accounts, json, "\n".join(f"{each['name']}  {each['role']}" for each in accounts))


@operators.command()
def remove(name: str, config: OperatorToml = OPERATOR_TOML, json: Json = False) -> None:
    """Make someone's token worthless."""
    order(config, json, "DELETE", f"/api/v1/operators/{segment(name)}")


def changes(
    last: Annotated[int, typer.Option(min=1, help="How many to show.")] = 50,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Show who changed what, newest first."""
    made = ask(config, "GET", f"/api/v1/changes?limit={last}", into=list[dict[str, Any]])
    lines = [f"{each['time'][:19]}Z  {each['who']}  {each['what']}" for each in made]
    show(made, json, "\n".join(lines) or "Nothing has been changed.")
