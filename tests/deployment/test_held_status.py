"""What `lowmere status` says while charging is held: after a theft, or by the signal."""

from types import SimpleNamespace

import pytest

from lowmere.cli.status import _draw_lines


def test_no_room_is_shown_while_charging_is_held():
    figures = {"cap_kw": 600, "level": 1.0, "firm_room_kw": 100, "bold_room_kw": 300, "response_s": 10}
    live = SimpleNamespace(now=SimpleNamespace(draw_kw=None, firm_only=False, meters={}, **figures))
    assert "room to charge: 100 kW firm, 300 kW bold" in _draw_lines(live, False)
    (room,) = (line for line in _draw_lines(live, True) if line.startswith("room to charge"))
    assert "charging is held" in room and "kW" not in room


@pytest.mark.parametrize(
    ("level", "shown"), [(1.0, "1.00"), (0.9999, "0.999"), (0.996, "0.996"), (0.5, "0.50")]
)
def test_a_level_that_sets_a_hold_is_not_shown_as_1(level, shown):
    figures = {"cap_kw": 600, "level": level, "bold_room_kw": None, "response_s": 10}
    live = SimpleNamespace(now=SimpleNamespace(draw_kw=None, firm_only=False, meters={}, **figures))
    assert f"signal: level {shown}" in _draw_lines(live, False)
