"""What the operator is told: alarms, which page someone, and notices, which can wait for office hours."""

from enum import StrEnum

from msgspec import Struct


class AlarmKind(StrEnum):
    """The type of an alarm or notice. Programs go by this, and never by the text."""

    CAP_BREACHED = "cap_breached"


class Alarm(Struct, frozen=True):
    """One thing that the operator is told."""

    kind: AlarmKind
    text: str  # one sentence, with its figures
