"""A login to the operator's API, and what it may do."""

from typing import Literal

from msgspec import Struct

Role = Literal["viewer", "operator"]


class Operator(Struct, frozen=True):
    """One login to the operator's API and page."""

    name: str
    role: Role
    token_sha256: str  # see `login_digest`
