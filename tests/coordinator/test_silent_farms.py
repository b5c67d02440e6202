"""A relay pings a quiet farm, and names it silent until it speaks, without looking at it every second."""

from lowmere.client.silence import IDLE_PING_S
from lowmere.replica.relay.silence import PING_AFTER_LOOKS, SILENT_AFTER_LOOKS, SilenceWatch


class Socket:
    def __init__(self, watch: SilenceWatch) -> None:
        self.pings = self.looked_at = 0
        watch.add(1, self)

    def count_silence_by(self, looks) -> None:
        self.looks, self.heard_look = looks, looks()

    def speak(self) -> None:
        self.heard_look = self.looks()

    def write(self, _: bytes) -> None:
        self.pings += 1

    def find(self, _: int) -> "Socket":
        self.looked_at += 1
        return self


def test_a_quiet_farm_is_pinged_once_and_is_silent_until_it_speaks():
    socket = Socket(watch := SilenceWatch())
    assert not any(watch.look(socket.find) for _ in range(5))
    socket.speak()
    for quiet in range(1, SILENT_AFTER_LOOKS + 14):
        assert watch.look(socket.find) == ({1} if quiet > SILENT_AFTER_LOOKS else set())
        assert socket.pings == (quiet >= PING_AFTER_LOOKS)
    socket.speak()
    assert not watch.look(socket.find)


def test_a_farm_that_keeps_its_own_connection_alive_is_never_pinged_and_seldom_looked_at():
    socket = Socket(watch := SilenceWatch())
    for _ in range(10):
        assert not any(watch.look(socket.find) for _ in range(round(IDLE_PING_S) + 1))
        socket.speak()
    assert not socket.pings and socket.looked_at <= 11
