"""The live signal's signature, and a farm's judgement of whether it holds a fresh one (P8).

A farm's wall clock may be two minutes out, and a message may sit in a buffer for longer. So a signal is dated
by its owner's uptime, and the farm maps that onto its own uptime by its datagram: the owner read its clock
no earlier than that was sent, so the farm can only take a signal for older than it is.
"""

import math
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import astuple, replace

from lowmere.core.control.grant import LIFE_S as LIFE_S
from lowmere.core.control.grant import NO_SIGNAL, HeardSignal
from lowmere.core.live.interface import NO_LEASE, Decision
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.messages import Pong
from lowmere.core.protocol.replica_list import is_signed
from lowmere.core.protocol.signal_messages import STEPS_PER_S, WHOLE, Signal

COMMAND_LIFE_S = 29.0  # from being issued, of a command that rests on it; a driver may round up by a second
SYNC_LIFE_S = 1800.0  # for which one `Pong` may date signals, since two machines' clocks drift apart
_KNOWN_OWNERS = 32  # whose newest signals are remembered; far more than come and go in LIFE_S
_COUNTED_SIGNALS = 16  # the most whose increments a grant still counts
_PURPOSE = b"lowmere signal"


def signal_of(decision: Decision, fence: int, uptime_s: float, binding: str | None = None) -> Signal:
    """The unsigned signal for a decision that the owner made at this uptime. Rounding only lowers grants."""
    export = math.ceil(decision.export_cut * WHOLE), math.floor(decision.export_increment * WHOLE)
    shed = math.ceil(decision.export_shed * WHOLE)
    return Signal(
        fence,
        issued=math.floor(uptime_s * STEPS_PER_S),
        cut=math.ceil(decision.cut * WHOLE),
        increment=math.floor(decision.increment * WHOLE),
        discharge=math.ceil(decision.discharge * WHOLE),
        reading_age_s=math.ceil(decision.reading_age_s),
        response_s=math.floor(decision.response_s),
        pause_s=math.ceil(decision.pause_s),
        releases_awards=decision.releases_awards,
        export=None if decision.export_cut == NO_LEASE else (*export, shed),
        binding=binding,
    )


def sign_signal(feeder_id: str, unsigned: Signal, key: Ed25519PrivateKey) -> Signal:
    """The signal with its signature. That covers the feeder's id too, which is not sent."""
    return replace(unsigned, signature=key.sign(_signed_bytes(feeder_id, unsigned)))


def _signed_bytes(feeder_id: str, signal: Signal) -> bytes:
    named = () if signal.binding is None else (signal.binding,)
    return _PURPOSE + encode((feeder_id, *astuple(signal)[:-3], *named))


class _Sync(NamedTuple):
    fence: int
    pinged_s: float  # the farm's uptime
    offset_s: float  # at most the farm's uptime less the owner's


class SignalReceiver:
    """Keeps a farm's newest valid signal. Times are the farm's uptime, and nothing here survives a boot."""

    def __init__(self, feeder_id: str, keys: Sequence[bytes]) -> None:
        """`keys` are the listed replicas' signing keys."""
        self._feeder_id, self._keys = feeder_id, list(keys)
        self.held = NO_SIGNAL  # the newest that could be dated; it may have lapsed
        self.binding: str | None = None  # as in that signal
        self._held_fence = 0
        self._sync: _Sync | None = None
        self._undated: tuple[float, Signal] | None = None  # heard at this time, and waiting for a pong
        self._newest: dict[int, int] = {}  # by fence: when the last one that it heard was issued
        self._offsets_s: deque[float] = deque(maxlen=_COUNTED_SIGNALS)  # that dated this owner's last signals

    def heard(self, uptime_s: float, signal: Signal) -> None:
        """Take a signal. Raises Malformed, changing nothing, if it is forged."""
        data = _signed_bytes(self._feeder_id, signal)
        if not (key := next((each for each in self._keys if is_signed(each, signal.signature, data)), None)):
            raise Malformed("the signal is not signed by this cluster for this feeder")
        self._keys.sort(key=key.__ne__)  # A signal does not name its key, so the last one is tried first.
        self.take(uptime_s, signal)

    def take(self, uptime_s: float, signal: Signal) -> None:
        """As `heard`, for a signal whose signature needs no more checking."""
        if signal.issued <= self._newest.get(signal.fence, -1):
            return
        self._newest[signal.fence] = signal.issued
        if len(self._newest) > _KNOWN_OWNERS:
            del self._newest[next(iter(self._newest))]
        self._undated = uptime_s, signal
        self._date()

    def synchronised(self, pong: Pong) -> None:
        """Take what a reply to one of this boot's datagrams shows of the owner's uptime."""
        if pong.echo_s is not None and math.isfinite(offset_s := pong.echo_s - pong.uptime_s):
            self._sync = _Sync(pong.fence, pong.echo_s, offset_s)
            self._date()

    def why_none(self, uptime_s: float) -> str:
        """Why it holds no fresh signal, for the farmer."""
        if self._undated and uptime_s < self._undated[0] + LIFE_S:
            return "the live signal can't be dated by its owner's clock"
        if self.held == NO_SIGNAL:
            return "no live signal has come"
        return f"the last live signal lapsed {uptime_s - self.held.issued_s - LIFE_S:.0f} s ago"

    def _date(self) -> None:
        if not self._undated or not (sync := self._sync):
            return
        heard_s, signal = self._undated
        if signal.fence != sync.fence or heard_s > sync.pinged_s + SYNC_LIFE_S:
            return
        issued_s = min(signal.issued / STEPS_PER_S + sync.offset_s, heard_s)
        self._undated = None
        if signal.fence < self._held_fence and issued_s + LIFE_S <= heard_s:
            return  # An old owner's lapsed signal must not borrow the date of its successor's.
        if signal.fence != self._held_fence:
            self._offsets_s.clear()
        self._held_fence, self.binding = signal.fence, signal.binding
        self._offsets_s.append(sync.offset_s)
        # After a slower trip, earlier increments seem this much more recent than they are to the owner. The
        # time for which they count is cut to match.
        shift_s = max(self._offsets_s) - sync.offset_s
        # A slower trip can date it before the last one. It must still count as the newer: it may be a cut.
        is_misdated = issued_s <= self.held.issued_s
        self.held = HeardSignal(
            math.nextafter(self.held.issued_s, math.inf) if is_misdated else issued_s,
            signal.cut / WHOLE,
            0.0 if is_misdated else signal.increment / WHOLE,
            signal.discharge / WHOLE,
            float(signal.reading_age_s),
            signal.response_s - shift_s,
            float(signal.pause_s),
            signal.releases_awards,
            signal.export[0] / WHOLE if signal.export else NO_LEASE,
            signal.export[1] / WHOLE if signal.export and not is_misdated else 0.0,
            signal.export[2] / WHOLE if signal.export else 0.0,
        )
