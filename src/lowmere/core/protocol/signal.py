"""The live signal's signature, and a farm's judgement of whether it holds a fresh one (P8).

A farm's wall clock may be two minutes out, and a message may sit in a buffer for longer. So a signal is dated
by its owner's uptime, and the farm maps that onto its own uptime with a ping: the owner read its clock no
earlier than the ping was sent, so the farm can only take a signal for older than it is.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.messages import Pong, Signal
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.replica_list import is_signed

LIFE_S = 25.0  # from being issued; with a farm's 3 s between samples, its battery is on firm within 30 s
COMMAND_LIFE_S = 29.0  # from being issued, of a command that rests on it; a driver may round up by a second
RESYNC_S = 600.0  # after which a farm pings again, since two machines' clocks drift apart
SYNC_LIFE_S = 3 * RESYNC_S
SLOW_S = 5.0  # A signal that seems older than this on arrival may have been dated by a slow ping.
_KNOWN_OWNERS = 32  # whose newest signals are remembered; far more than come and go in LIFE_S
_PURPOSE = b"lowmere signal"


def sign_signal(feeder_id: str, unsigned: Signal, key: Ed25519PrivateKey) -> Signal:
    """The signal with its signature. That covers the feeder's id too, which is not sent."""
    return replace(unsigned, signature=key.sign(_signed_bytes(feeder_id, unsigned)))


def _signed_bytes(feeder_id: str, signal: Signal) -> bytes:
    dated = signal.round, signal.version, signal.fence, signal.issued_s
    return _PURPOSE + encode((feeder_id, *dated, signal.level, signal.firm_only))


class _Sync(NamedTuple):
    fence: int
    pinged_s: float  # the farm's uptime
    offset_s: float  # at most the farm's uptime less the owner's


class SignalReceiver:
    """Keeps a farm's newest valid signal. Times are the farm's uptime, and nothing here survives a boot."""

    def __init__(self, feeder_id: str, keys: Sequence[bytes]) -> None:
        """`keys` are the listed replicas' signing keys."""
        self._feeder_id, self._keys = feeder_id, list(keys)
        self._sync: _Sync | None = None
        self._signal: Signal | None = None
        self._expires_s = -math.inf
        self._undated: tuple[float, Signal] | None = None  # heard at this time, and waiting for a pong
        self._newest: dict[int, tuple[float, int]] = {}  # by fence: the time of issue and round last heard
        self._seems_slow = False

    def heard(self, uptime_s: float, signal: Signal) -> None:
        """Take a signal. Raises Malformed, changing nothing, if it is forged or out of range."""
        data = _signed_bytes(self._feeder_id, signal)
        if not (key := next((each for each in self._keys if is_signed(each, signal.signature, data)), None)):
            raise Malformed("the signal is not signed by this cluster for this feeder")
        self._keys.sort(key=key.__ne__)  # A signal does not name its key, so the last one is tried first.
        self.take(uptime_s, signal)

    def take(self, uptime_s: float, signal: Signal) -> None:
        """As `heard`, for a signal whose signature needs no more checking."""
        if not math.isfinite(signal.issued_s):
            raise Malformed(f"`issued_s` is {signal.issued_s}, but must be finite")
        if signal.level is not None and not -1 <= signal.level <= 1:
            raise Malformed(f"`level` is {signal.level}, but must be between -1 and 1")
        order = signal.issued_s, signal.round
        if order < self._newest.get(signal.fence, order):
            return
        self._newest[signal.fence] = order
        if len(self._newest) > _KNOWN_OWNERS:
            del self._newest[next(iter(self._newest))]
        if (held := self._signal) and held.fence == signal.fence and (held.issued_s, held.round) < order:
            self._expires_s = min(self._expires_s, uptime_s)  # even if the new one can't be dated yet
        self._undated = uptime_s, signal
        self._date()

    def synchronised(self, pong: Pong) -> None:
        """Take the owner's answer to one of this boot's pings."""
        if pong.echo_s is not None and math.isfinite(offset_s := pong.echo_s - pong.uptime_s):
            self._sync = _Sync(pong.fence, pong.echo_s, offset_s)
            self._date()
            self._seems_slow = False

    def needs_sync(self, uptime_s: float) -> bool:
        """Whether signals are coming, and a ping is needed to date them."""
        if self._undated:
            return uptime_s < self._undated[0] + LIFE_S
        if self._seems_slow:
            return True
        return self._sync is not None and self._sync.pinged_s + RESYNC_S < uptime_s < self._expires_s

    def level(self, uptime_s: float, outcome: Outcome | None) -> float | None:
        """The level of a fresh signal that was made for this outcome, or None."""
        signal = self._signal
        if not signal or not outcome or uptime_s >= self._expires_s:
            return None
        return signal.level if (signal.round, signal.version) == (outcome.round, outcome.version) else None

    @property
    def is_firm_only(self) -> bool:
        """Whether the signal that `level` goes by can only withhold."""
        return bool(self._signal and self._signal.firm_only)

    @property
    def commands_end_s(self) -> float:
        """The uptime by which every command that rests on the present signal must have run out."""
        return self._expires_s + COMMAND_LIFE_S - LIFE_S

    def why_no_level(self, uptime_s: float) -> str:
        """Why `level` is None, for the farmer."""
        if self._undated and uptime_s < self._undated[0] + LIFE_S:
            return "the live signal can't be dated until the owner answers a ping"
        if not self._signal:
            return "no live signal has come"
        if self._signal.level is None:
            return "the co-op withdrew the live signal, since it has no meter reading that it can trust"
        if uptime_s >= self._expires_s:
            return f"the last live signal lapsed {uptime_s - self._expires_s:.0f} s ago"
        return f"the live signal is for round {self._signal.round}, whose outcome is not the one in use"

    def _date(self) -> None:
        if not self._undated or not (sync := self._sync):
            return
        heard_s, signal = self._undated
        if signal.fence != sync.fence or heard_s > sync.pinged_s + SYNC_LIFE_S:
            return
        self._undated, held = None, self._signal
        self._seems_slow = heard_s > signal.issued_s + sync.offset_s + SLOW_S
        if (
            not held
            or held.fence != signal.fence
            or (held.issued_s, held.round) < (signal.issued_s, signal.round)
        ):
            self._signal, self._expires_s = signal, min(signal.issued_s + sync.offset_s, heard_s) + LIFE_S
