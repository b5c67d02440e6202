"""A record of the draw that was stored in the middle of an upgrade from 0.6.0 opens whole."""

import pytest
from msgspec import msgpack

from lowmere.core.live.constraint_log import ConstraintLog
from lowmere.core.live.gain_check import GainCheck, GainFinding
from lowmere.core.live.means import IntervalMeans, MeasuredInterval
from lowmere.core.live.meters import FeederMeters
from lowmere.core.live.record import ConstraintState, DrawRecord, Handover, LoopState
from lowmere.core.live.regulator import Regulator
from lowmere.core.live.status import LiveStatus
from lowmere.core.protocol.codec import decode
from tests.live_loop.format_4 import encode_as_format_4


@pytest.mark.parametrize("gain", [None, GainFinding(0.9, 0.01, 50.0, 0.95, 7.0, 0.8, False)])
def test_the_record_of_the_draw_has_the_arrays_of_format_4_and_is_read_back_whole(gain):
    """0.6.0 skips a key that it does not know, but refuses a longer array."""
    interval = MeasuredInterval(*map(float, range(1, len(MeasuredInterval._fields) + 1)))
    status = LiveStatus(None, None, None, 900.0, "", {}, (), False)
    own = ConstraintState(ConstraintLog(IntervalMeans({7: interval})), Regulator(7, 1.0, 2.0))
    meters = FeederMeters(gain_check=GainCheck(gain))
    loop = Handover(status, LoopState({"import": own, "export": ConstraintState()}, meters=meters))
    data = encode_as_format_4(record := DrawRecord(1, 2, 3.0, 4.0, loop, ()))
    stored = msgpack.decode(data[1:])["loop"]
    assert data[0] == 4 and len(stored["intervals"]["import"][7]) == 9
    assert not gain or len(stored["findings"]["import"]["gain"]) == 5
    assert decode(data, DrawRecord) == record
