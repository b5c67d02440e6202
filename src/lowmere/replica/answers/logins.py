"""Logins and the audit log, as the API lists them."""

from datetime import datetime
from typing import Annotated

from msgspec import Meta, Struct

from lowmere.store.audit_kind import AuditKind
from lowmere.store.logins import Role

PAGE_CHANGES = 100_000  # entries of the audit log in one answer


class OperatorAccount(Struct, frozen=True, forbid_unknown_fields=True):
    """Someone who may log in, and their role."""

    name: Annotated[str, Meta(pattern=r"^[\w.@-]{1,64}(?!\n)$")]
    role: Role = "operator"
    feeders: tuple[str, ...] = ()  # the only ones that the role `network` can reach

    def __post_init__(self) -> None:
        if bool(self.feeders) != (self.role == "network"):
            raise ValueError("the role `network` needs `feeders`, and no other role takes them")


class NewToken(Struct, frozen=True):
    """A login's token, which is shown this once. The cluster keeps only its digest."""

    name: str
    token: str


class ListedAuditEntry(Struct, frozen=True):
    """One entry of the audit log."""

    time: datetime
    who: str
    what: str
    kind: AuditKind
    target: str
    value: float | None
    id: str = ""  # to give as `before`, for the entries that are older
