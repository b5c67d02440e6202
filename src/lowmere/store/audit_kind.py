"""The kinds of change that the audit log tells apart."""

from enum import StrEnum, auto


class AuditKind(StrEnum):
    """The type of a change. Programs go by this, and never by an entry's words."""

    FARM_ADDED = auto()  # Its target is FEEDER/FARM.
    FARM_CHANGED = auto()
    FARM_REMOVED = auto()
    FEEDER = auto()
    NOMINAL_CAP = auto()
    CAP = auto()
    CAP_CANCELLED = auto()
    TARIFF = auto()
    PAUSE = auto()
    TO_SHARE = auto()
    RESUME = auto()
    GO_BACK = auto()
    INVITATION = auto()
    JOIN = auto()
    REVOCATION = auto()
    LOGIN = auto()
    LOGIN_REMOVED = auto()
    REPLICA = auto()
    SHARE_FREED = auto()
    RESTORE_BEGUN = auto()
    RESTORE = auto()
    RECOVERY = auto()
    OTHER = auto()
