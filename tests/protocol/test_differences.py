"""A new cap reaches a farm as a short difference from the last message that had prices."""

import numpy as np
import pytest

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.tariff import HORIZON, RoundInputs
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.differences import Difference, Differences
from lowmere.core.protocol.messages import NewRoundInputs, Pong

PRICES = np.random.default_rng(0).random((2, 2 * HORIZON))
INPUTS = RoundInputs(100, 4, *map(pack, PRICES), 900.0, b"")


def with_cap(cap_kw):
    return encode(NewRoundInputs(INPUTS.under([(101, 105, cap_kw)]), 3))


def test_a_new_cap_takes_a_tenth_of_the_bytes_and_arrives_whole():
    owner, farm, sizes = Differences(), Differences(), []
    for data in with_cap(800), encode(Pong()), with_cap(700), with_cap(650):
        sent = encode(shorter) if (shorter := owner.shorter(data)) else data
        assert farm.whole(sent) == data
        sizes.append(len(sent))
    assert sizes[0] > 1900 and max(sizes[2:]) < sizes[0] / 10


@pytest.mark.parametrize("fault", ["missed one", "missed all", "cut short"])
def test_a_difference_that_does_not_fit_is_refused(fault):
    owner, farm = Differences(), Differences()
    for data in with_cap(800), with_cap(700):
        owner.shorter(data)
    farm.whole({"missed one": with_cap(800), "missed all": encode(Pong()), "cut short": with_cap(700)}[fault])
    deflated = owner.shorter(with_cap(600)).deflated
    with pytest.raises(Malformed, match="difference"):
        farm.whole(encode(Difference(deflated[:-8] if fault == "cut short" else deflated)))
