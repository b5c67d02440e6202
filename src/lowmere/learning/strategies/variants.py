"""The default rule with one ingredient changed, to show what that ingredient adds."""

from lowmere.learning.strategies.fedavg import equal_weights, mean_step
from lowmere.learning.strategies.price import next_price
from lowmere.learning.strategies.strategy import Finding, Offer
from lowmere.learning.strategies.vote import DEFAULT
from lowmere.protocol.policy import Floats


def _priced_ladder(ladder: Floats, last: Finding | None) -> Offer:
    return Offer(ladder, next_price(last))


VARIANTS = {
    "default-equal": DEFAULT._replace(weigh=equal_weights),
    "default-mean": DEFAULT._replace(learn=mean_step),
    "default-price": DEFAULT._replace(steer=_priced_ladder),
}
