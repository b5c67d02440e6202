"""A login to the operator's API, and what it may do."""

from typing import ClassVar, Literal

from msgspec import Struct

# A viewer may look, and an operator may do anything. A network operator has only the caps and proofs of
# its own feeders. An earlier release can't read that role, so it can't mistake it for a wider one.
Role = Literal["viewer", "operator", "network"]


class Operator(Struct, frozen=True, omit_defaults=True):
    """One login to the operator's API and page."""

    FORMAT: ClassVar[int] = 2

    name: str
    role: Role
    token_sha256: str  # see `credentials.login_digest`
    feeders: tuple[str, ...] = ()  # a network operator's
