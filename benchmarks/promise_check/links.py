"""What the network does to datagrams, while replicas and farms have faults of their own."""

import asyncio
import contextlib
import random
import socket
import subprocess
from collections.abc import Iterator

from benchmarks.promise_check.coop import Coop
from benchmarks.promise_check.faults import LONG_S, noted

ETH_P_ALL, ETH_P_IP = 0x0003, 0x0800
IP_HEADER, LOST = 20, 0.3
REPLAY_DELAYS_S = 0, 0.3, 3, 12, 35


class LinkFaults:
    def __init__(self, coop: Coop, kinds: list[str] | None) -> None:
        self._coop, self._kinds, self._deck = coop, kinds or list(LINK_FAULTS), []
        self._overheard: list[bytes] = []  # in this fault and all earlier ones
        self._payloads: set[bytes] = set()

    async def strike(self, _: str, rng: random.Random) -> None:
        """At random, but none twice before all have come."""
        self._deck = self._deck or rng.sample(self._kinds, len(self._kinds))
        with noted(self._coop, f"datagrams {(kind := self._deck.pop())}", [], "field"):
            await LINK_FAULTS[kind](self, rng)

    async def _lose(self, rng: random.Random) -> None:
        with _dropping_datagrams(LOST):
            await asyncio.sleep(LONG_S)

    async def _block(self, rng: random.Random) -> None:
        with _dropping_datagrams(1):
            await asyncio.sleep(2 * LONG_S)

    async def _replay(self, rng: random.Random) -> None:
        """Each that is delivered comes twice more, in any order, with an old one. These pass any cut."""
        loop, timers = asyncio.get_running_loop(), []
        with (
            socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)) as tap,
            socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as out,
        ):

            def send(packet: bytes) -> None:
                with contextlib.suppress(OSError):
                    out.sendto(packet, (socket.inet_ntoa(packet[16:IP_HEADER]), 0))

            def overhear() -> None:
                packet, (_, protocol, way, *_) = tap.recvfrom(2048)
                is_forwarded = (protocol, way, packet[9]) == (
                    ETH_P_IP,
                    socket.PACKET_OUTGOING,
                    socket.IPPROTO_UDP,
                )
                if is_forwarded and packet[IP_HEADER + 8 :] not in self._payloads:
                    self._payloads.add(packet[IP_HEADER + 8 :])
                    # A virtual link leaves the checksum unfinished, and 0 stands for none.
                    self._overheard.append(
                        packet := packet[: IP_HEADER + 6] + bytes(2) + packet[IP_HEADER + 8 :]
                    )
                    for copy in packet, packet, rng.choice(self._overheard):
                        timers.append(loop.call_later(rng.choice(REPLAY_DELAYS_S), send, copy))

            loop.add_reader(tap, overhear)
            try:
                await asyncio.sleep(2 * LONG_S)
            finally:
                loop.remove_reader(tap)
                for timer in timers:
                    timer.cancel()
        self._coop.record("replayed", datagrams=len(timers))


@contextlib.contextmanager
def _dropping_datagrams(part: float) -> Iterator[None]:
    rule = f"FORWARD -p udp -m statistic --mode random --probability {part} -j DROP".split()
    subprocess.run(["iptables", "-A", *rule], check=True)
    try:
        yield
    finally:
        subprocess.run(["iptables", "-D", *rule], check=True)


LINK_FAULTS = {"lost": LinkFaults._lose, "blocked": LinkFaults._block, "replayed": LinkFaults._replay}
