"""A study's live loop, given its inputs in the order in which a simulated cluster's gets them."""

from collections import deque

import numpy as np
import pytest

from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.protocol.meter_messages import answer_to


class ClusterOrderedLoop(FeederLoop):
    """With two meters it may decide after either reading, and gets the step's sum after both.

    It is only for runs in which every farm is connected.
    """

    def __init__(self) -> None:
        super().__init__()
        self._late_sum, self._decided = None, []

    def read_sum(self, now_s, reading):
        if self.is_metered:
            self._late_sum = reading
        else:
            super().read_sum(now_s, reading)

    def read(self, now_s, *reading):
        super().read(now_s, *reading)
        if self.is_metered and super().is_due(now_s):
            self._decided = super().decisions(now_s, np.ones(len(self.site_ids), bool))

    def is_due(self, now_s):
        return bool(self._decided)

    def decisions(self, now_s, connected):
        return self._decided or super().decisions(now_s, connected)

    def status(self, now_s):
        if self._late_sum:
            super().read_sum(now_s, self._late_sum)
        self._late_sum, self._decided = None, []
        return super().status(now_s)


def order_studies_as_a_cluster(monkeypatch: pytest.MonkeyPatch) -> None:
    """The fleet may have one lone meter. Like a real one, it goes by the lower of its last two readings."""
    recent_kw = deque(maxlen=2)

    def steps_of_the_lower(compare, kw):
        recent_kw.append(kw)
        return answer_to(compare, min(recent_kw))

    monkeypatch.setattr("lowmere.lab.study.live_feeder.FeederLoop", ClusterOrderedLoop)
    monkeypatch.setattr("lowmere.lab.study.live_feeder.answer_to", steps_of_the_lower)
