"""`lowmere operators`, `tokens` and `changes`: who may do things, and who did."""

import sys
from typing import Annotated

import typer

from lowmere.cli.remote import ApiClient
from lowmere.errors import UserError
from lowmere.operator.connection import segment

MOST_PIPED = 4096  # characters; far more than a token has

operators = typer.Typer(name="operators", help="Add, list and remove logins.", no_args_is_help=True)


@operators.command()
def add(
    api: ApiClient,
    name: Annotated[str, typer.Argument(help="The login's name, which the audit log will show.")],
    viewer: Annotated[bool, typer.Option("--viewer", help="They may look, but change nothing.")] = False,
) -> None:
    """Print a new token, for a copy of operator.toml. For a browser or a program, see `lowmere tokens`."""
    account = {"name": name, "role": "viewer" if viewer else "operator"}
    made = api.ask("POST", "operators", account)
    api.show(made, made["token"])


@operators.command("list")
def list_operators(api: ApiClient) -> None:
    """Show everyone's name and role."""
    accounts = api.ask("GET", "operators")
    api.show(accounts, "\n".join(f"{each['name']}  {each['role']}" for each in accounts))


@operators.command()
def remove(api: ApiClient, name: Annotated[str, typer.Argument(help="The login's name.")]) -> None:
    """Remove a login. Its token stops working at once."""
    api.change("DELETE", f"operators/{segment(name)}")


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
    from lowmere.provision.operator import read_operator_config

    token = sys.stdin.read(MOST_PIPED).strip() if stdin else read_operator_config(api.config).token
    bound = bound_tokens(api, token)
    if replica and replica not in bound:
        raise UserError(f"there is no replica called {replica}, only {', '.join(bound)}")
    bound = {replica: bound[replica]} if replica else bound
    api.show(bound, bound.get(replica) or "\n".join(f"{name}  {token}" for name, token in bound.items()))


def bound_tokens(api: ApiClient, token: str) -> dict[str, str]:
    """The token's bound form for each replica in the list that is in force, by name."""
    from lowmere.operator.revoked_keys import kept_list
    from lowmere.provision.operator import read_operator_config
    from lowmere.runtime.pki.replica_list_cache import HEADER
    from lowmere.runtime.pki.tokens import TOKEN_BYTES, bind, can_be_bound

    if not can_be_bound(token):
        raise UserError(
            f"the token has {len(token)} characters, but only one of {2 * TOKEN_BYTES} can be bound; "
            "make a new one with `lowmere operators add` or `lowmere meters add --api`"
        )
    text = api.ask("GET", "replicas")["replica_list"]
    if kept := kept_list(api.config, read_operator_config(api.config)):
        kept.hear({HEADER: text})
    if not kept or not kept.signed:
        raise UserError(f"{api.config} needs this cluster's `cluster_key`; copy it from any replica.toml")
    return {each.name: bind(token, each.tls_key) for each in kept.replicas.replicas}


def changes(api: ApiClient, last: Annotated[int, typer.Option(min=1, help="How many to show.")] = 50) -> None:
    """Show who changed what, newest first."""
    made = api.ask("GET", f"changes?limit={last}")
    lines = [f"{each['time'][:19]}Z  {each['who']}  {each['what']}" for each in made]
    api.show(made, "\n".join(lines) or "Nothing has been changed.")
