"""What `lowmere status` says of the room to charge while charging is held after a theft."""

from types import SimpleNamespace

from lowmere.cli.status import _draw_lines


def test_no_room_is_shown_while_charging_is_held():
    figures = {"cap_kw": 600, "level": 1.0, "firm_room_kw": 100, "bold_room_kw": 300, "response_s": 10}
    live = SimpleNamespace(now=SimpleNamespace(draw_kw=None, firm_only=False, meters={}, **figures))
    assert "room to charge: 100 kW firm, 300 kW bold" in _draw_lines(live, False)
    (room,) = (line for line in _draw_lines(live, True) if line.startswith("room to charge"))
    assert "charging is held" in room and "kW" not in room
