"""Penalty weights for the parameters, and an allowance steered by the summed draw."""

from lowmere.battery.policy import Floats
from lowmere.merge.rules.penalty import Penalty


class Default(Penalty):
    def allowances(self, ladder: Floats) -> Floats:
        return ladder
