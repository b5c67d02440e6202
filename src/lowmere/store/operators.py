"""Who may use the operator's API. The store holds only the digests of their tokens and cookies."""

import hashlib
import secrets
from typing import Literal

from msgspec import Struct

from lowmere.store import layout
from lowmere.store.client import Client, Get, revision_of, value_of

Role = Literal["viewer", "operator"]


class Operator(Struct, frozen=True):
    name: str
    role: Role
    token_sha256: str
    cookie_sha256: str = ""


def new_operator(name: str, role: Role) -> tuple[Operator, str]:
    """And their token. It is random and long, so a fast hash is enough."""
    token = secrets.token_hex(24)
    return Operator(name, role, token_sha256(token), token_sha256(cookie_for(token))), token


def cookie_for(token: str) -> str:
    """The page's cookie. It can be made only from the token, and not from anything that is stored.

    It is not the token itself, since a browser sends its cookies to every port of a host.
    """
    return token_sha256(f"page {token}")


def token_sha256(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


async def read_operators(client: Client) -> tuple[tuple[Operator, ...], int]:
    """And the key's revision, which is 0 until the cluster is founded."""
    (items,) = await client.read(Get(layout.OPERATORS))
    return value_of(items, tuple[Operator, ...], ()), revision_of(items)
