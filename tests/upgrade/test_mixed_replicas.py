"""While replicas are upgraded in turn, those of 0.6.0 can read all that they need of a newer owner."""

import pytest
from msgspec import msgpack

from lowmere.core.formats.draw_record import encode_as_format_4
from lowmere.core.live.constraint_log import ConstraintLog
from lowmere.core.live.gain_check import GainCheck, GainFinding
from lowmere.core.live.means import IntervalMeans, MeasuredInterval
from lowmere.core.live.meters import FeederMeters
from lowmere.core.live.record import ConstraintState, DrawRecord, Handover, LoopState
from lowmere.core.live.regulator import Regulator
from lowmere.core.live.status import LiveStatus
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.records import Entry, Head, Opened, Record
from lowmere.store import layout
from lowmere.store.feeder_log import stored_bytes
from tests.upgrade.test_stored_data import OldData

KEYS = layout.FeederKeys("feeder")


def test_a_rounds_log_and_outcome_keep_their_formats_so_that_any_replica_can_take_the_feeder():
    stored = OldData("0.6.0").store
    entries = [value for key, value in stored.items() if KEYS.entry(0) <= key < KEYS.entry(layout.LAST)]
    assert any(isinstance(decode(value, Entry), Opened) for value in entries)
    assert {value[0] for value in entries} == {Record.FORMAT}  # which an owner writes until all are upgraded
    head = decode(stored[KEYS.head], Head)
    assert stored_bytes(head, is_upgraded=False) == stored[KEYS.head]
    assert stored_bytes(head, is_upgraded=True)[0] == Head.FORMAT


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
