"""Flow control for deals, shared by all the feeders of one worker.

A stock is 15 KB, and shares its links with rounds and ticks. If every farm were asked for one at once, those
would queue behind the stocks, keepers would seem to have failed, and the feeder would be dealt again. So no
more stocks are awaited than came in the last QUEUE_S. By Little's law, nothing then waits longer behind them.
"""

from collections import deque
from typing import Protocol

QUEUE_S = 0.5
# Stocks that may be awaited, however slowly they come: these, or the parts that the feeders in line ask for,
# up to a limit. The second keeps a large cluster going whose farms take longer than QUEUE_S to answer.
LEAST_WINDOW, LARGEST_START = 2, 256
FARMS_PER_STOCK = 64  # of a feeder, for each that it asks for


class Dealer(Protocol):
    """One feeder's live sum."""

    @property
    def least_window(self) -> float:
        """How many stocks it would await at once, before any has come."""

    def awaited_stocks(self, now_s: float) -> int:
        """How many stocks it has asked for, and still expects."""

    def send_deals(self, now_s: float, most: int) -> int:
        """Ask at most so many farms for a stock. Returns how many it asked."""


class DealWindow:
    """Serves feeders in the order that they came, so that under overload one after another gets its sum."""

    def __init__(self) -> None:
        self._dealers: dict[Dealer, float] = {}  # that await stocks or may ask, with their least windows
        # Those that may await stocks. The others can be hundreds, and are not looked at for each stock.
        self._asking: dict[Dealer, None] = {}
        self._came_s: deque[float] = deque()

    def stock_came(self, now_s: float) -> None:
        """Note a stock that was awaited."""
        self._came_s.append(now_s)

    def serve(self, now_s: float, dealer: Dealer) -> None:
        """Put this feeder in line, unless it is, and give out whatever room there is."""
        self._dealers[dealer] = dealer.least_window
        self._asking.setdefault(dealer)
        awaited = {each: count for each in self._asking if (count := each.awaited_stocks(now_s))}
        self._asking = dict.fromkeys(awaited)
        room = self._room(now_s, sum(awaited.values()))
        for each in list(self._dealers):
            if room <= 0:
                return
            room -= (sent := each.send_deals(now_s, room))
            if sent:
                self._asking[each] = None
            elif each not in awaited:
                self.leave(each)

    def is_taken(self, now_s: float, dealer: Dealer) -> bool:
        """Whether other feeders' deals fill the window."""
        return self._room(now_s, sum(e.awaited_stocks(now_s) for e in self._asking if e is not dealer)) <= 0

    def leave(self, dealer: Dealer) -> None:
        """Take a feeder out of the line."""
        self._dealers.pop(dealer, None)
        self._asking.pop(dealer, None)

    def _room(self, now_s: float, awaited: int) -> int:
        while self._came_s and not now_s - QUEUE_S <= self._came_s[0] <= now_s:
            self._came_s.popleft()
        start = int(min(sum(self._dealers.values()), LARGEST_START))
        return max(LEAST_WINDOW, start, len(self._came_s)) - awaited
