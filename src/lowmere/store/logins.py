"""A login to the operator's API, and what it may do."""

from typing import ClassVar, Literal

from msgspec import Struct
from msgspec.structs import replace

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


def without_feeder(logins: tuple[Operator, ...], feeder_id: str) -> tuple[Operator, ...]:
    """The logins once a feeder is removed. A network operator's goes with its last feeder."""
    left = (replace(each, feeders=tuple(f for f in each.feeders if f != feeder_id)) for each in logins)
    return tuple(each for each in left if each.feeders or each.role != "network")
