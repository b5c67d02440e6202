"""A farm's datagrams, as a pure machine: it seals reports, and opens and dates the replies.

A reply opens only for a nonce that this boot has lately sent, and only once. It holds the owner's uptime from
after that moment, so the farm can only take a signal for older than it is, however the reply was delayed.
"""

import hashlib
import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from lowmere.core.control.grant import LIFE_S
from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.datagrams.messages import (
    REPLIES_PER_NONCE,
    REQUEST,
    ROUTE_LIFE_S,
    SIGNALS_PER_NONCE,
    STAMP_BYTES,
    WAIT_STEP_S,
    Kind,
    receipt_of,
)
from lowmere.core.protocol.datagrams.probes import Probes
from lowmere.core.protocol.datagrams.retries import Path, Retries
from lowmere.core.protocol.datagrams.sealing import (
    BOOT_BYTES,
    NONCE_BYTES,
    FarmKey,
    Sealer,
    hint_in,
    hint_of,
    nonce_in,
)
from lowmere.core.protocol.messages import Pong, ToFarm, to_farm
from lowmere.core.protocol.signal_messages import STEPS_PER_S, Signal

KNOWN_REPLIES = REPLIES_PER_NONCE + SIGNALS_PER_NONCE
EARLY_S = 0.9 * PERIOD_S  # Signals come sooner than this while meters read over the cap.
DATING_S = 60.0  # for which the quickest trip dates an owner's signals; clocks drift by milliseconds in that


@dataclass(slots=True)
class _Request:
    nonce: bytes
    sent_s: float
    path: Path
    kind: Kind
    signals: int = 0  # that have answered it
    replies: tuple[bytes, ...] = ()  # the nonces of the last that were taken


class _Report(NamedTuple):
    payload: bytes = b""
    kind: Kind = Kind.PASSED_ON
    made_s: float = math.inf
    first_nonce: bytes = b""


class Reply(NamedTuple):
    """An opened reply. A signal comes after the `Pong` that dates it."""

    path: Path
    messages: tuple[ToFarm, ...]


class FarmDatagrams:
    """One run of a farm's program. Times are its uptime. After any call, send what `outbox` returns."""

    def __init__(self, boot: bytes) -> None:
        """`boot` is BOOT_BYTES of randomness, since the keys outlast it."""
        self.boot, self._counter = boot, 0
        self.retries, self.probes = Retries(), Probes()
        self._sealers: dict[str, Sealer] = {}  # by address
        self._requests: dict[bytes, _Request] = {}  # that may still be answered, by hint, oldest first
        self._report = _Report()  # the last
        self._is_report_heard = False
        self._answer = b""  # the last, as a keeper
        self._signal: Signal | None = None  # the newest
        self._signalled_s = -math.inf
        self._pong = Pong()
        self.list_numbers: dict[str, int] = {}  # by address: the answers to `ask_for_lists`
        self._outbox: list[tuple[Path, bytes]] = []

    def outbox(self) -> list[tuple[Path, bytes]]:
        """The datagrams to send since the last call."""
        outbox, self._outbox = self._outbox, []
        return outbox

    def use_keys(self, keys: Mapping[str, FarmKey]) -> None:
        """Talk to these replicas, by address, and take nothing more from any other."""
        if self._sealers.keys() - keys.keys():  # Nothing that a revoked replica has said may outlast it.
            self._signal, self._pong = None, Pong()
        self._sealers = {address: Sealer(key) for address, key in keys.items()}
        self.retries.use(sorted(keys, key=lambda each: hashlib.sha256(self.boot + each.encode()).digest()))

    def connected(self, now_s: float, address: str) -> None:
        """Note the address of a new TLS connection; or with an empty one, that there is none."""
        self._repeat(now_s, self.retries.connected(now_s, address))

    def report(self, now_s: float, payload: bytes, *, is_kept: bool) -> None:
        """Send this tick's report, or with no payload a knock. Relays keep the last that `is_kept`."""
        kind = Kind.KEPT if is_kept else Kind.PASSED_ON
        self._report, self._is_report_heard = _Report(payload, kind, now_s, self._nonce()), False
        self._repeat(now_s, self.retries.report(now_s))

    def retry(self, now_s: float) -> None:
        """Repeat the report, if that is due. Its bytes are the same, and only the nonces are new."""
        if now_s >= self.retries.due_s:
            self._repeat(now_s, self.retries.retry(now_s))

    def answer(self, now_s: float, path: Path, payload: bytes) -> None:
        """Send a keeper's answer, by the path of the question. The owner asks again if it is lost."""
        self.retries.keeps(now_s)
        for each in self.retries.for_an_answer(path, is_repeat=payload == self._answer):
            self._send(now_s, each, _Report(payload))
        self._answer = payload

    def ask(self, now_s: float, payload: bytes) -> None:
        """Send the owner a question, by the best path that has lately answered, and over any connection."""
        for path in self.retries.for_a_question(now_s):
            self._send(now_s, path, _Report(payload))

    def ask_for_lists(self, now_s: float) -> None:
        """Ask every replica for the number of its replica list."""
        self.list_numbers = {}
        self.probes.asked(now_s)
        for address in self._sealers:
            self.ask_for_list(now_s, address)

    def ask_for_list(self, now_s: float, address: str) -> None:
        """Ask one replica. It is in `list_numbers` again once it has answered."""
        self.list_numbers.pop(address, None)
        self._send(now_s, Path(address), _Report(kind=Kind.ASKS_FOR_LIST))

    def received(self, now_s: float, data: bytes) -> Reply | None:
        """What a datagram holds; None unless it is an owner's answer to one of ours."""
        request = self._requests.get(hint_in(data))
        if not request or now_s > request.sent_s + ROUTE_LIFE_S:
            return None
        sealer = self._sealers.get(request.path.address)
        if not (contents := sealer and sealer.open_reply(request.nonce, data)):
            return None
        if (nonce := nonce_in(data)) in request.replies:  # A timing dates the next tick from its arrival.
            return None
        request.replies = *request.replies[1 - KNOWN_REPLIES :], nonce
        stamp = int.from_bytes(contents[:STAMP_BYTES])
        if request.kind == Kind.ASKS_FOR_LIST:
            self.list_numbers[request.path.address] = stamp
            self.probes.answered(now_s, request.path.address)
            return None
        try:
            message = to_farm(contents[STAMP_BYTES:]) if contents[STAMP_BYTES:] else None
        except Malformed:
            return None
        if isinstance(message, Signal) and self._is_from_a_replaced_owner(now_s, message):
            return None
        self.retries.heard(now_s, request.path)
        self._is_report_heard |= request.nonce >= self._report.first_nonce
        if isinstance(message, Signal):
            return Reply(request.path, self._take_signal(now_s, request, stamp / STEPS_PER_S, message))
        if not message:
            self.retries.answered(now_s, request.path, is_signal=False, is_current=self._is_report_heard)
        return Reply(request.path, (message,) if message else ())

    def _is_from_a_replaced_owner(self, now_s: float, signal: Signal) -> bool:
        """A restore can lower the fence, so a lower one counts again once the grant has lapsed."""
        return bool(self._signal and signal.fence < self._signal.fence and now_s < self._signalled_s + LIFE_S)

    def _take_signal(
        self, now_s: float, request: _Request, owners_s: float, signal: Signal
    ) -> tuple[ToFarm, ...]:
        best, last = self._pong, self._signal
        is_usable = best.fence == signal.fence and best.echo_s is not None and now_s < best.echo_s + DATING_S
        if not is_usable or request.sent_s - owners_s > (best.echo_s or 0.0) - best.uptime_s:
            self._pong = Pong(request.sent_s, signal.fence, owners_s)
        if last and last.fence == signal.fence and signal.issued <= last.issued:
            return self._pong, signal  # It answers nothing, and the farm's receiver knows it for a repeat.
        self._signal, self._signalled_s = signal, now_s
        self.retries.answered(now_s, request.path, is_signal=True, is_current=self._is_report_heard)
        request.signals += 1
        is_early = last and (signal.issued - last.issued) / STEPS_PER_S < EARLY_S
        if request.signals >= SIGNALS_PER_NONCE - bool(is_early):  # The next would find no nonce.
            self._repeat(now_s, [request.path])
        return self._pong, signal

    def _nonce(self) -> bytes:
        return self.boot + self._counter.to_bytes(NONCE_BYTES - BOOT_BYTES)

    def _repeat(self, now_s: float, paths: list[Path]) -> None:
        for path in paths:
            self._send(now_s, path, self._report)

    def _send(self, now_s: float, path: Path, report: _Report) -> None:
        if not (sealer := self._sealers.get(path.address)):
            return
        while (
            self._requests and now_s > (oldest := next(iter(self._requests.values()))).sent_s + ROUTE_LIFE_S
        ):
            del self._requests[hint_of(oldest.nonce)]
        nonce, self._counter = self._nonce(), self._counter + 1
        self._requests[hint_of(nonce)] = _Request(nonce, now_s, path, report.kind)
        receipt = receipt_of(self._signal) if self._signal else 0
        waited = min(round(max(now_s - report.made_s, 0) / WAIT_STEP_S), 255)
        contents = REQUEST.pack(receipt, report.kind, waited) + report.payload
        self._outbox.append((path, sealer.seal_request(nonce, contents)))
