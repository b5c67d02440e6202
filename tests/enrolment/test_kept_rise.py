"""A held share's rise, which a thief may have written, after a confirmation (P7)."""

import math

import pytest

from lowmere.store.after_theft import kept_enrolments
from lowmere.store.credentials import Enrolment, Register
from lowmere.store.roster_rule import _with_rises_undone
from tests.enrolment.test_earlier_claims import FEEDER


@pytest.mark.parametrize(
    ("rise", "held_kw"), [(2.0, 30.0), (0.0, 60.0), (-1.0, 60.0), (math.nan, 60.0), (math.inf, 60.0)]
)
def test_the_cap_can_be_changed_whatever_rise_was_stored(rise, held_kw):
    stored = Register(FEEDER, {"hill": Enrolment(held_kw=60.0, held_rise=rise)}, (1, 1))
    confirmed = Register(FEEDER, kept_enrolments(stored, {}, bytes(32)), (1, 2))
    assert _with_rises_undone(confirmed, FEEDER.cap_kw / 2)["hill"].held_kw == held_kw
