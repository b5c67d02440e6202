"""What a confirmation keeps of the mark of a recovery, which a thief could have written (P7)."""

import math

import pytest

from lowmere.core.protocol.codec import decode, encode
from lowmere.store.after_theft import kept_gap
from lowmere.store.credentials import SHARE_RELEASE_S
from lowmere.store.recovery_marker import RecoveryMarker


@pytest.mark.parametrize("until_s", [1e12, math.inf, math.nan])
def test_a_thiefs_bar_on_rises_ends(until_s):
    stored = decode(encode(RecoveryMarker(no_rises_until_s=until_s)), RecoveryMarker)
    assert kept_gap(stored, 0, 100.0).no_rises_until_s == 100.0 + SHARE_RELEASE_S
