"""Which relay holds each farm's share in one attempt, and what the relays have made of them."""

from collections.abc import Iterable, Mapping

import numpy as np

from lowmere.core.protocol.messages import Check
from lowmere.core.protocol.relay.machine import Relays
from lowmere.core.protocol.relay.messages import AddShares, PartialSum
from lowmere.core.secagg.field import WORD, Words
from lowmere.core.secagg.proof import OWN_WORDS


class PartialSums:
    """Asks one relay about each share, so that none counts twice."""

    def __init__(self, check: Check, sections: Mapping[str, int], relays: Relays) -> None:
        self._check, self._sections, self._relays = check, sections, relays
        self.holders: dict[str, str] = {}  # by farm
        self._challenged: dict[str, list[str]] = {}  # by relay, the farms that it is to sketch
        self._asked: dict[str, list[str]] = {}  # and those that it is to add up
        self._sketches: dict[str, bytes] = {}
        self._totals: dict[tuple[str, int], bytes] = {}  # by relay, and the number of farms

    def ask(self, site_ids: Iterable[str], challenge: int | None = None) -> None:
        """Ask for the sum of these farms: first all, with the challenge, and then those that have passed."""
        before, self._asked = self._asked, {}
        for site_id in site_ids:
            self._asked.setdefault(self.holders[site_id], []).append(site_id)
        self._challenged = self._challenged or self._asked
        for relay, farms in self._asked.items():
            if farms != before.get(relay):
                sections, check = bytes(self._sections[each] for each in farms), self._check
                self._relays.send(
                    relay, AddShares(check.round, check.attempt, tuple(farms), sections, challenge)
                )

    def add(self, relay: str, answer: PartialSum) -> None:
        """Take a relay's answer."""
        self._totals.setdefault((relay, answer.farms), answer.total)
        if answer.sketches:
            self._sketches.setdefault(relay, answer.sketches)

    def awaited(self) -> list[str]:
        """The relays that have yet to answer the last question."""
        return [relay for relay, farms in self._asked.items() if (relay, len(farms)) not in self._totals]

    def sketches(self) -> Words:
        """Farm x OWN_WORDS, in the order of the farms' names."""
        data = b"".join(self._sketches[relay] for relay in self._challenged)
        site_ids = [site_id for farms in self._challenged.values() for site_id in farms]
        return np.frombuffer(data, WORD).reshape(-1, OWN_WORDS)[
            sorted(range(len(site_ids)), key=site_ids.__getitem__)
        ]

    def totals(self) -> list[bytes]:
        """Each relay's partial sum of the farms that were last asked for."""
        return [self._totals[relay, len(farms)] for relay, farms in self._asked.items()]
