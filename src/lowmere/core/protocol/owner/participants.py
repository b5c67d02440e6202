"""Which farms are connected, and which are worth waiting for. Nothing here bears on safety."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Set

from lowmere.core.secagg.mask_keys import SignedMaskKey

EXTENSIONS_PER_FARM = 4  # from one check to the next: enough to join, draw, unmask and upload


class Participants:
    """Tracks a feeder's connected farms, and how long to wait for the others. Times are in seconds."""

    def __init__(self, now: float, grace_s: float, expected: Iterable[str]) -> None:
        self.present: dict[str, SignedMaskKey] = {}
        self.keeper_nonces: dict[str, bytes] = {}  # from each farm's last greeting
        # Connected farms that the round's roster lacks, each with its card, relay and keeper's nonce.
        self.newcomers: dict[str, tuple[SignedMaskKey, str, bytes]] = {}
        self.find_silent: Callable[[], Set[str]] = frozenset  # the farms whose ticks have stopped
        self._grace_s = grace_s
        # Until when each farm is waited for. A new owner expects its predecessor's farms to find it.
        self._awaited = dict.fromkeys(expected, math.inf)
        self._quiet_since_s = now  # when the last farm but one was heard
        self._last_heard = now, ""  # and the last, with its name
        self._extensions: Counter[str] = Counter()

    def connected(self) -> list[str]:
        """Every farm that has a session, whether or not the round has it."""
        return [*self.present, *self.newcomers]

    def joined(self, now: float, card: SignedMaskKey, keeper_nonce: bytes = b"") -> None:
        """Note that a farm has connected."""
        self.present[card.site_id], self.keeper_nonces[card.site_id] = card, keeper_nonce
        self.newcomers.pop(card.site_id, None)
        self.heard(now, card.site_id)

    def heard(self, now: float, site_id: str) -> None:
        """Note a message from a farm, which may prolong the present wait.

        Waiting goes on while farms keep arriving, so that a large feeder needs no longer settings. It takes
        two farms to prolong a wait: it ends a grace period after the last farm but one was heard. So whatever
        one farm sends, it ends no later than if that farm had connected and kept silent.
        """
        self._awaited[site_id] = math.inf
        self._extensions[site_id] += 1
        # Limited, since two farms that never stop sending could otherwise keep everyone waiting.
        if self._extensions[site_id] <= EXTENSIONS_PER_FARM:
            last_s, last_site_id = self._last_heard
            if site_id != last_site_id:
                self._quiet_since_s = last_s
            self._last_heard = now, site_id

    def left(self, now: float, site_id: str) -> None:
        """Note that a farm's connection has ended. It is waited for during one more grace period."""
        self.present.pop(site_id, None)
        self.newcomers.pop(site_id, None)
        if site_id in self._awaited:
            self._awaited[site_id] = now + self._grace_s

    def restart_wait(self, now: float) -> None:
        """Begin a new wait, as each check does."""
        self._quiet_since_s, self._last_heard = now, (now, "")
        self._extensions.clear()

    def awaited(self) -> set[str]:
        """The farms that have not been given up on."""
        return set(self._awaited)

    def gone(self) -> Set[str]:
        """The farms whose ticks have stopped. If half have, the fault is more likely ours, so none is."""
        silent = self.find_silent()
        return silent if 2 * len(silent) < len(self._awaited) else frozenset()

    def in_touch(self, now: float) -> set[str]:
        """The farms that are connected, or have only just left, since most come straight back.

        One that missed a check counts again once it is heard.
        """
        return {site_id for site_id, until_s in self._awaited.items() if until_s > now}

    def wait_until(self, missing: Iterable[str]) -> float:
        """When to stop waiting for these farms, if nothing more is heard."""
        quiet_s, latest_s = self._quiet_since_s + self._grace_s, -math.inf
        for site_id in missing:
            latest_s = max(latest_s, self._awaited.get(site_id, -math.inf))
            if latest_s >= quiet_s:
                return quiet_s
        return latest_s

    def give_up_on(self, missing: Iterable[str]) -> None:
        """Stop waiting for these farms, until they are heard again."""
        for site_id in missing:
            self._awaited.pop(site_id, None)
