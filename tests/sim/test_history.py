"""The recorder's packed control steps and live signals."""

import zlib
from types import SimpleNamespace

import numpy as np

from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.run.history import History, HistoryRecorder, SignalSeen, Stepped, read_events
from lowmere.protocol.farm.machine import Dispatch, SiteReading
from lowmere.protocol.messages import Pong, Signal


def recorder_of(history, folder, site_id):
    config = SimpleNamespace(
        site=SimpleNamespace(site_id=site_id), data_dir=folder / site_id, replica_list=""
    )
    return HistoryRecorder(history, config, SimulatedClock(0.0))


def test_steps_are_packed_in_the_farms_own_order_and_a_signal_is_stored_once(tmp_path):
    history, signal = History(str(tmp_path), 0), Signal(1, 1, 7, 0.0, 0.5)
    for site_id in "a", "b":
        recorder = recorder_of(history, tmp_path, site_id)
        recorder.stepped(0.0, 10.0, 1.0)
        recorder._heard(signal)
        recorder.stepped(5.0, 10.1, 2.0)
        recorder._heard(Pong(5.0, 7, 5.0))
        recorder.stepped(10.0, 10.2, 3.0)
        recorder.dispatched(0, SiteReading(1.0, 0.0, 10.0), Dispatch(2.0, 1, False))

    events = list(read_events(tmp_path / "host-0"))
    assert [each.signal for each in events if isinstance(each, SignalSeen)] == [signal]
    of_b = [each for each in events if each.site_id == "b"]
    kinds = [type(each).__name__ for each in of_b]
    assert kinds == ["Booted", "Stepped", "Synchronised", "Stepped", "Dispatched"]
    assert [
        (
            each.first_s,
            each.stored_kwh,
            np.frombuffer(zlib.decompress(each.battery_kw), "f4").tolist(),
            np.frombuffer(zlib.decompress(each.signals), "u4").tolist(),
        )
        for each in of_b
        if isinstance(each, Stepped)
    ] == [(0.0, 10.0, [1.0, 2.0], [1, 0]), (10.0, 10.2, [3.0], [])]
