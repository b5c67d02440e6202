"""The phases of a round, and their order."""

from enum import Enum, auto

from lowmere.core.protocol.records import (
    Accepted,
    Attempted,
    Decided,
    Opened,
    Proposed,
    RoundLog,
    Sealed,
    Summed,
    Verified,
)


class Phase(Enum):
    """Where a round has got to."""

    IDLE = auto()  # The last round is decided, and the next is not yet open.
    COLLECTING = auto()  # Farms upload their updates.
    SEALING = auto()  # No more are taken, and the last of them are being stored.
    MERGING = auto()  # The updates become a candidate policy.
    CHOOSING_KEEPERS = auto()  # for an attempt at the secure sum, once enough farms are connected
    SUMMING = auto()  # Farms send their masked draws.
    VERIFYING = auto()  # Keepers help to check the farms' range proofs.
    UNMASKING = auto()  # Keepers send their masks' totals, which reveal the sum.


class UploadsClosed:
    """An event that is not stored: every update is in, or their time is up."""


class AttemptFailed:
    """An event that is not stored: the keepers were silent or disagreed, so others must be tried."""


# For each phase, the events that may happen in it and the phase that follows. An entry's event is that a
# majority has stored it. `Decided` publishes a version only from UNMASKING; anywhere else it is a refusal.
TRANSITIONS: dict[Phase, dict[type, Phase]] = {
    Phase.IDLE: {Opened: Phase.COLLECTING},
    Phase.COLLECTING: {Accepted: Phase.COLLECTING, UploadsClosed: Phase.SEALING},
    Phase.SEALING: {Accepted: Phase.SEALING, Sealed: Phase.MERGING},
    Phase.MERGING: {Proposed: Phase.CHOOSING_KEEPERS},
    Phase.CHOOSING_KEEPERS: {Attempted: Phase.SUMMING, Decided: Phase.IDLE},
    Phase.SUMMING: {Summed: Phase.VERIFYING, Decided: Phase.IDLE},
    Phase.VERIFYING: {Verified: Phase.UNMASKING, AttemptFailed: Phase.CHOOSING_KEEPERS, Decided: Phase.IDLE},
    Phase.UNMASKING: {AttemptFailed: Phase.CHOOSING_KEEPERS, Decided: Phase.IDLE},
}


def phase_at_takeover(log: RoundLog | None, decided_round: int) -> Phase:
    """Where a new owner goes on from. A secure sum lives in memory, so one that was running starts again."""
    if log is None or log.opened.round == decided_round:
        return Phase.IDLE
    if not log.sealed:
        return Phase.COLLECTING
    return Phase.CHOOSING_KEEPERS if log.proposal else Phase.MERGING


class Progress:
    """The phase that a feeder is in."""

    def __init__(self, phase: Phase) -> None:
        self.phase = phase

    def move(self, event: type) -> None:
        """Go to the next phase. Nothing else changes `phase`."""
        if event not in (allowed := TRANSITIONS[self.phase]):
            expected = " or ".join(each.__name__ for each in allowed)
            raise RuntimeError(f"{event.__name__} in phase {self.phase.name}; expected {expected}")
        self.phase = allowed[event]
