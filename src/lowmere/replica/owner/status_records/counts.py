"""The counts of a feeder's farms that its owner stores, and that the cluster's health shows."""

from typing import Literal

from msgspec import Struct

RoundStep = Literal["collecting", "merging", "checking", "unmasking", "decided"]
NO_TIMER = "timer"  # the flag of a sound farm whose inverter has no timer, so is held under a later cap


class RoundProgress(Struct, frozen=True):
    """How far a round has got, with the numbers of updates and of masked draws received."""

    round: int
    step: RoundStep
    deadline_s: float | None  # of this step, on the wall clock
    updates: int
    draws: int


class ReportCounts(Struct, frozen=True):
    """A feeder's reports as counts of farms, so that every feeder's can be read at once."""

    faulty: int = 0  # with any fault
    faults: dict[str, int] = {}
    software: dict[str, int] = {}  # Farms that have never reported are left out.
