"""How long the demand margin remembers an error that a noisy sum has shown."""

import numpy as np
import pytest
from lowmere.limits.margins import measured

from lowmere.grid.site import DAY
from lowmere.limits.state import CheckState
from lowmere.limits.worst_case import CheckVector

CAP_KW, USUAL_KW, NOISE_KW = 10_000.0, 4000.0, 200.0


def errors_after(*rises_kw: float) -> list[float]:
    state, errors, none = CheckState(), [], np.zeros(0)
    for rise_kw in rises_kw:
        summed = CheckVector(none, none, np.full(DAY, USUAL_KW), USUAL_KW + rise_kw, USUAL_KW, none, none)
        state = measured(state, summed, CAP_KW, NOISE_KW)
        errors.append(state.error)
    return errors


def test_a_rise_that_noise_could_explain_counts_at_once_but_only_once():
    assert errors_after(1000, 0, 0) == pytest.approx([0.25, 0, 0])


def test_a_rise_in_two_sums_in_a_row_is_remembered():
    assert errors_after(1000, 1000, 0) == pytest.approx([0.25, 0.25, 0.245])


def test_what_noise_cannot_explain_is_remembered_from_one_sum():
    assert errors_after(3200, 0) == pytest.approx([0.8, 0.49])
