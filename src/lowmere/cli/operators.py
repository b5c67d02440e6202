"""`lowmere operators`, `tokens` and `changes`: who may do things, and who did."""

import sys
from typing import Annotated

import typer

from lowmere.cli.remote import ApiClient
from lowmere.errors import UserError

MOST_PIPED = 4096  # characters; far more than a token has

operators = typer.Typer(name="operators", help="Add, list and remove logins.", no_args_is_help=True)


@operators.command()
def add(
    api: ApiClient,
    name: Annotated[str, typer.Argument(help="The login's name, which the audit log will show.")],
    viewer: Annotated[bool, typer.Option("--viewer", help="They may look, but change nothing.")] = False,
    feeder: Annotated[
        list[str] | None,
        typer.Option(help="For a network operator: only this feeder's caps and proofs. It can be repeated."),
    ] = None,
) -> None:
    """Print a new token, for a copy of operator.toml. For a browser or a program, see `lowmere tokens`."""
    made = api.client.operators.add(name, viewer=viewer, feeders=feeder or None)
    api.show(made, made.token)


@operators.command("list")
def list_operators(api: ApiClient) -> None:
    """Show everyone's name and role."""
    accounts = api.client.operators.list()
    api.show(accounts, "\n".join("  ".join([each.name, each.role, *each.feeders]) for each in accounts))


@operators.command()
def remove(api: ApiClient, name: Annotated[str, typer.Argument(help="The login's name.")]) -> None:
    """Remove a login. Its token stops working at once."""
    api.say(api.client.operators.remove(name))


def tokens(
    api: ApiClient,
    replica: Annotated[str, typer.Argument(help="Print only this replica's.")] = "",
    stdin: Annotated[
        bool, typer.Option("--stdin", help="Bind the token that is piped in, not yours.")
    ] = False,
) -> None:
    """Print your token for each replica, for the page or a program. Each works only at its own replica.

    Whoever steals a replica then gets nothing that works at another, or at its replacement.
    """
    bound = api.client.tokens(sys.stdin.read(MOST_PIPED).strip() if stdin else None)
    if replica and replica not in bound:
        raise UserError(f"there is no replica called {replica}, only {', '.join(bound)}")
    bound = {replica: bound[replica]} if replica else bound
    api.show(bound, bound.get(replica) or "\n".join(f"{name}  {token}" for name, token in bound.items()))


def changes(api: ApiClient, last: Annotated[int, typer.Option(min=1, help="How many to show.")] = 50) -> None:
    """Show who changed what, newest first."""
    made = api.client.changes(last)
    lines = [f"{each.time:%Y-%m-%dT%H:%M:%S}Z  {each.who}  {each.what}" for each in made]
    api.show(made, "\n".join(lines) or "Nothing has been changed.")
