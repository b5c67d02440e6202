"""A relay pings a quiet farm, and names it silent until it speaks, without looking at it every second."""

import pytest

from lowmere.client.silence import IDLE_PING_S
from lowmere.replica.relay.silence import IDLE_LOOKS, PING_AFTER_LOOKS, SILENT_AFTER_LOOKS, SilenceWatch


class Socket:
    def __init__(self, watch: SilenceWatch, sends_datagrams: bool) -> None:
        self.pings = self.looked_at = 0
        watch.add(1, self, sends_datagrams=sends_datagrams)

    def count_silence_by(self, looks) -> None:
        self.looks, self.heard_look = looks, looks()

    def speak(self) -> None:
        self.heard_look = self.looks()

    def write(self, _: bytes) -> None:
        self.pings += 1

    def find(self, _: int) -> "Socket":
        self.looked_at += 1
        return self


@pytest.mark.parametrize("sends_datagrams", [False, True])
def test_a_quiet_farm_is_pinged_once_and_is_silent_until_it_speaks(sends_datagrams):
    socket, grace = Socket(watch := SilenceWatch(), sends_datagrams), IDLE_LOOKS * sends_datagrams
    assert not any(watch.look(socket.find) for _ in range(5))
    socket.speak()
    for quiet in range(1, grace + 30):
        assert watch.look(socket.find) == ({1} if quiet > grace + SILENT_AFTER_LOOKS else set())
        assert socket.pings == (quiet >= grace + PING_AFTER_LOOKS)
    socket.speak()
    assert not watch.look(socket.find)


def test_a_farm_that_keeps_its_own_connection_alive_is_never_pinged_and_seldom_looked_at():
    socket = Socket(watch := SilenceWatch(), sends_datagrams=True)
    for _ in range(10):
        assert not any(watch.look(socket.find) for _ in range(round(IDLE_PING_S) + 1))
        socket.speak()
    assert not socket.pings and socket.looked_at <= 11
