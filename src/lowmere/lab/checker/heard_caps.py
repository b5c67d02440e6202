"""The caps on summed import that one farm has heard of, which it keeps to before a round has (ORD-4)."""

from collections.abc import Iterator, Sequence

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.protocol.messages import NewRoundInputs, Open
from lowmere.core.protocol.outcome import Outcome

ROUNDING = 1e-6  # of a cap, which travels as a 32-bit float


class HeardCaps:
    """Those of the last round that it heard open, and of any revision since."""

    def __init__(self) -> None:
        self._opened: RoundInputs | None = None
        self._revised: RoundInputs | None = None
        self._opened_round = self._revised_round = 0

    def hear(self, message: Open | NewRoundInputs) -> None:
        """A round ends a revision from before it began."""
        if isinstance(message, Open):
            self._opened, self._opened_round = message.outlook, message.round
            self._revised = self._revised if message.round <= self._revised_round else None
        else:
            self._revised, self._revised_round = message.outlook, max(message.round, self._opened_round)

    def cuts(self, outcome: Outcome, branches: Sequence[str], interval: int) -> Iterator[float]:
        """Each cap above the farm that is now lower than the outcome had it, as a part of the usual one."""
        above = [("", outcome.limit), *(each for each in outcome.limit.branches if each[0] in branches)]
        for heard in filter(None, (self._opened, self._revised)):
            for name, own in above:
                usual_kw = dict(heard.branches).get(name, own.nominal_cap_kw)
                caps = heard.on_branch(name, usual_kw) if name else heard
                cap_kw = caps_kw(caps.as_of(interval))[interval % DAY]
                if cap_kw < unpack(own.share_scale)[interval % DAY] * own.nominal_cap_kw * (1 - ROUNDING):
                    yield float(cap_kw / caps.nominal_cap_kw)
