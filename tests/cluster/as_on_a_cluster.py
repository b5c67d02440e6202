"""A study's live loop, given its inputs in the order in which a simulated cluster's gets them."""

import numpy as np
import pytest

from lowmere.core.live.feeder_loop import FeederLoop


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
        return bool(self._decided) if self.is_metered else super().is_due(now_s)

    def decisions(self, now_s, connected):
        return self._decided or super().decisions(now_s, connected)

    def status(self, now_s):
        if self._late_sum:
            super().read_sum(now_s, self._late_sum)
        self._late_sum, self._decided = None, []
        return super().status(now_s)


def order_studies_as_a_cluster(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("lowmere.lab.study.live_feeder.FeederLoop", ClusterOrderedLoop)
