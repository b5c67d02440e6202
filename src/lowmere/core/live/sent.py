"""A controller's last signal, and when the next is due."""

from typing import NamedTuple

from lowmere.core.live.interface import Decision
from lowmere.core.live.meters import METERS_NEEDED, MeterReading
from lowmere.core.live.regulator import PERIOD_S, Measurement

LEAST_GAP_S = 2.0  # between signals, while the meters read over the cap


class Sent(NamedTuple):
    """The last decision, and what it rested on."""

    at_s: float
    decision: Decision
    seen: Measurement
    reserves_kw: dict[str, float]
    freed_kw: float  # of the guard, since two meters vouched for the sum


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
