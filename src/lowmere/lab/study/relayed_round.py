"""A feeder's rounds with no network: the owner's machine, and a relay beside it that answers at once."""

from functools import cached_property

from lowmere.core.protocol.messages import MaskedShare
from lowmere.core.protocol.owner.round import RoundFromFarm, RoundMachine
from lowmere.core.protocol.records import Entry
from lowmere.core.protocol.relay.machine import RelayMachine
from lowmere.core.protocol.relay.messages import ToRelay
from lowmere.core.secagg.mask_keys import SignedMaskKey

RELAY = "beside"


class RelayedRound(RoundMachine):
    """Takes farms' shares whole. Only the messages for other relays are left in `relay_outbox`."""

    @cached_property
    def _relay(self) -> RelayMachine:
        return RelayMachine()

    @cached_property
    def _for_others(self) -> list[tuple[str, ToRelay]]:
        return []

    def joined(self, now: float, card: SignedMaskKey, relay: str = RELAY, keeper_nonce: bytes = b"") -> None:
        """Note that a farm has connected, by default through the relay beside it."""
        super().joined(now, card, relay, keeper_nonce)

    def received(self, now: float, site_id: str, message: RoundFromFarm) -> None:
        """Take a farm's message, or give it to the relay."""
        if isinstance(message, MaskedShare):
            self._exchange(now)
            self._relay.from_farm(site_id, message)
            self._exchange(now)
        else:
            super().received(now, site_id, message)

    def stored(self, now: float, entry: Entry) -> None:
        """Send what depends on the entry, and take the relay's answers."""
        super().stored(now, entry)
        self._exchange(now)

    def relay_outbox(self) -> list[tuple[str, ToRelay]]:
        """Take the messages for other relays."""
        self._ask_relay()
        sends, self._for_others[:] = self._for_others[:], []
        return sends

    def _ask_relay(self) -> None:
        for relay, message in super().relay_outbox():
            if relay == RELAY:
                self._relay.from_owner(message)
            else:
                self._for_others.append((relay, message))

    def _exchange(self, now: float) -> None:
        self._ask_relay()
        for answer in self._relay.outbox():
            self.from_relay(now, RELAY, answer)
