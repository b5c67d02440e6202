"""Plain averaging. Nothing in it restrains charging, so a congested feeder refuses it."""

import numpy as np

from lowmere.battery.physics import DAY
from lowmere.battery.policy import OPEN, Floats


class FedAvg:
    def weights(self, rewards: Floats, violations: Floats) -> Floats:
        return np.full(len(rewards), 1 / len(rewards))

    def allowances(self, ladder: Floats) -> Floats:
        return np.full((1, DAY), OPEN)
