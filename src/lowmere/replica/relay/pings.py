"""A relay's answer to pings, which asks farms to rest between them once they are too many."""

from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.messages import Pong
from lowmere.replica.link.gateway import frame

PINGS_PER_S = 1000  # from all its farms; a tenth of a core
PING_BYTES, PINGS_PART = 400, 0.1  # with its answer and all headers; and the most of a narrow link for them


class PingAnswers:
    """The rest goes by the farms that have lately pinged, which are those whose rounds are held up.

    A farm that rests is that much slower to notice this relay's failure, so idle farms must not count.
    """

    def __init__(self) -> None:
        self._pong = frame(Pong())
        self._pinging: set[str] = set()  # since `_counted_s`
        self._counted_s, self._were_pinging = 0.0, 0

    def answer(self, site_id: str) -> bytes:
        """The frame that answers a farm's ping."""
        self._pinging.add(site_id)
        return self._pong

    def review(self, now_s: float, farms: int, bytes_per_s: float) -> None:
        """Set the rest. Call it with each beat. Behind a narrow link, all the farms count."""
        if now_s >= self._counted_s + PERIOD_S:
            self._counted_s, self._were_pinging, self._pinging = now_s, len(self._pinging), set()
        pinging = max(len(self._pinging), self._were_pinging)
        spread_s = int(farms * PING_BYTES / (PINGS_PART * bytes_per_s))
        rest_s = PERIOD_S + spread_s if spread_s else min(pinging // PINGS_PER_S, PERIOD_S)
        self._pong = frame(Pong(rest_s=int(rest_s)))
