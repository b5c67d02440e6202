"""`lowmere operators` and `lowmere changes`: who may do things, and who did."""

from typing import Annotated

import typer

from lowmere.cli.remote import ApiClient, segment

operators = typer.Typer(name="operators", help="Who may log in.", no_args_is_help=True)


@operators.command()
def add(
    api: ApiClient,
    name: str,
    viewer: Annotated[bool, typer.Option("--viewer", help="They may look, but change nothing.")] = False,
) -> None:
    """Print a new token, for the page and for a copy of operator.toml."""
    account = {"name": name, "role": "viewer" if viewer else "operator"}
    made = api.ask("POST", "operators", account)
    api.show(made, made["token"])


@operators.command("list")
def list_operators(api: ApiClient) -> None:
    """Show everyone's name and role."""
    accounts = api.ask("GET", "operators")
    api.show(accounts, "\n".join(f"{each['name']}  {each['role']}" for each in accounts))


@operators.command()
def remove(api: ApiClient, name: str) -> None:
    """Make someone's token worthless."""
    api.change("DELETE", f"operators/{segment(name)}")


def changes(api: ApiClient, last: Annotated[int, typer.Option(min=1, help="How many to show.")] = 50) -> None:
    """Show who changed what, newest first."""
    made = api.ask("GET", f"changes?limit={last}")
    lines = [f"{each['time'][:19]}Z  {each['who']}  {each['what']}" for each in made]
    api.show(made, "\n".join(lines) or "Nothing has been changed.")
