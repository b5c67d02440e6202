"""The table by which the inequality's terms are shown to an operator."""

import numpy as np
import pytest

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.inequality import TERM_WORDS, Terms


def test_every_term_has_words():
    assert tuple(TERM_WORDS) == Terms._fields


@pytest.mark.parametrize("name", Terms._fields)
def test_a_term_is_shown_in_the_part_that_it_counts_in(name):
    terms = Terms.from_stored({name: pack(np.ones(DAY))})
    parts = {"summed": terms.summed_kw, "reserve": terms.reserve_kw, "margin": terms.margin_kw(1.0)}
    assert [part for part, kw in parts.items() if kw.any()] == [TERM_WORDS[name].part]
