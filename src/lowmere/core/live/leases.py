"""What an owner has signalled and may still be in force, and when the next signal is due.

None of it is saved. A new owner assumes the worst of the last one's leases, until they have lapsed.
"""

from typing import NamedTuple

import numpy as np

from lowmere.core.live.constraint import Constraint
from lowmere.core.live.export import GrantedCharging
from lowmere.core.live.interface import Decision
from lowmere.core.live.ledger import Ledger
from lowmere.core.live.meters import METERS_NEEDED, MeterReading
from lowmere.core.live.regulator import PERIOD_S, Measurement

LEAST_GAP_S = 2.0  # between signals, while the meters read over the cap


class Sent(NamedTuple):
    """The decision under one cap, in that cap's own direction, and what it rested on."""

    at_s: float
    decision: Decision
    seen: Measurement
    cap_kw: float  # that it was to keep


class Leases:
    """The signals of one owner. The tables are by the constraint's name."""

    def __init__(self) -> None:
        self.sent: dict[str, Sent] = {}  # the last
        self.ledgers: dict[str, Ledger] = {}
        self.charging = GrantedCharging(np.zeros(0))

    def ledger(self, now_s: float, constraint: Constraint) -> Ledger:
        """A constraint's ledger, which begins at the first call."""
        if constraint.name not in self.ledgers:
            self.ledgers[constraint.name] = Ledger(now_s, constraint.steered_kw)
        return self.ledgers[constraint.name]

    def lately_sent(self, now_s: float, name: str, within_s: float) -> Sent | None:
        """A constraint's last decision, unless that is older than this."""
        sent = self.sent.get(name)
        return sent if sent and 0 <= now_s - sent.at_s <= within_s else None


def is_signal_due(
    now_s: float, began_s: float, sent: Sent | None, reading: MeterReading | None, is_over: bool
) -> bool:
    """Every PERIOD_S, and sooner while the meters read over the cap.

    It waits a little for a second meter's reading of the same moment. A cut is followed early only once
    the reading can show it, or if the draw has risen further.
    """
    waited_s = now_s - (sent.at_s if sent else began_s - 0.95 * PERIOD_S)
    if not reading or 0 <= waited_s < LEAST_GAP_S:
        return False
    is_whole = reading.meters >= METERS_NEEDED and reading.newest_s - reading.oldest_s < LEAST_GAP_S
    if not 0 <= waited_s < 0.95 * PERIOD_S + (0.0 if is_whole else LEAST_GAP_S):
        return True
    if not sent:
        return False
    is_news = not sent.decision.cut or reading.kw > sent.seen.draw_kw + 2 * sent.seen.noise_kw
    is_shown = reading.oldest_s >= sent.at_s + sent.decision.response_s
    return is_over and (is_shown or (is_news and sent.decision.discharge <= 0))
