"""What goes wrong, and when. Each seed switches on its own few kinds, so that no kind hides the others."""

import random
from collections import Counter

# The highest chance of each, per message, transaction or effect.
CHANCES = {
    "message lost": 0.15,
    "message repeated": 0.2,
    "message delayed": 0.2,
    "transaction lost": 0.2,
    "transaction's answer lost": 0.3,
    "transaction arrives late": 0.2,
    "owner crashes": 0.01,
    "owner stalls": 0.15,
    "owner is usurped": 0.1,
    "signer crashes": 0.05,
    "farm crashes": 0.04,
    "farm's save fails": 0.1,
    "farm sends an old message": 0.15,
    "farm retries its updates": 0.8,
    "farm changes its update": 0.15,
}
# These strike at random times instead.
BLOWS = ("owner is cut off", "farm is cut off", "connection breaks", "farm loses power", "roster changes")


class Faults:
    def __init__(
        self,
        rng: random.Random,
        round_s: float,
        blows: tuple[str, ...] = BLOWS,
        chances: dict[str, float] = CHANCES,
    ) -> None:
        self.struck: Counter[str] = Counter()
        self.stopped = False
        self.rng, self._round_s = rng, round_s
        self._chances = {kind: rng.choice((0, 0, most / 5, most)) for kind, most in chances.items()}
        self._blows = [kind for kind in blows if rng.random() < 0.6]

    def strikes(self, kind: str) -> bool:
        if self.stopped or self.rng.random() >= self._chances[kind]:
            return False
        self.struck[kind] += 1
        return True

    def blows(self, until_s: float) -> list[tuple[float, str]]:
        count = self.rng.randint(1, 12) if self._blows else 0
        return sorted((self.rng.uniform(0, until_s), self.rng.choice(self._blows)) for _ in range(count))

    def spell_s(self) -> float:
        """From an instant to a few rounds, with as many spells in each decade."""
        return 4 * self._round_s * 10 ** self.rng.uniform(-3.5, 0)

    def message_delays_s(self) -> list[float]:
        """One for each copy that arrives. Those with no delay arrive in order."""
        if self.strikes("message lost"):
            return []
        first = self.spell_s() if self.strikes("message delayed") else 0.0
        return [first, self.spell_s()] if self.strikes("message repeated") else [first]

    def transaction_delays_s(self) -> tuple[float | None, float | None]:
        """There and back. None is never."""
        there_s, back_s = self.rng.uniform(0.001, 0.03), self.rng.uniform(0.001, 0.03)
        if self.strikes("transaction lost"):
            return None, None
        if self.strikes("transaction arrives late"):
            there_s += self.spell_s()
        return there_s, None if self.strikes("transaction's answer lost") else back_s

    def disk_after_crash(self, saves: int) -> int:
        """Which of its saves the farm comes back with. The first is an empty disk."""
        kind, index = self.rng.choice([("same", saves - 1), ("old", self.rng.randrange(saves)), ("empty", 0)])
        self.struck[f"{kind} disk"] += 1
        return index
