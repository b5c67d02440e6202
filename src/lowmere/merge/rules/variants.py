"""The default rule with one ingredient changed, to show what that ingredient adds."""

from lowmere.battery.policy import Floats
from lowmere.merge.rules.default import DEFAULT
from lowmere.merge.rules.fedavg import equal_weights, mean_step
from lowmere.merge.rules.price import next_price
from lowmere.merge.rules.rule import Finding, Offer


def _priced_ladder(ladder: Floats, last: Finding | None) -> Offer:
    return Offer(ladder, next_price(last))


VARIANTS = {
    "default-equal": DEFAULT._replace(weigh=equal_weights),
    "default-mean": DEFAULT._replace(learn=mean_step),
    "default-price": DEFAULT._replace(steer=_priced_ladder),
}
