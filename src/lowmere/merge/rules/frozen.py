"""The default rule with the farms' steps ignored: the yardstick for what their learning adds."""

import numpy as np

from lowmere.battery.policy import Floats
from lowmere.merge.rules.default import Default


class Frozen(Default):
    def weights(self, rewards: Floats, violations: Floats) -> Floats:
        return np.zeros(len(rewards))
