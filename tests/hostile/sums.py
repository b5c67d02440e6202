"""A feeder in which chosen farms cheat in the secure sum, with their own shares or as keepers."""

from collections.abc import Callable
from unittest import mock

import numpy as np
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.farm.local import check_vector
from lowmere.core.protocol.messages import MaskedShare, MaskTotal, Sketch
from lowmere.core.protocol.records import Evidence
from lowmere.core.secagg import masks
from lowmere.core.secagg.field import WORD, P
from lowmere.core.secagg.keepers import draw_keepers
from lowmere.core.secagg.noise import NOISE_MEAN
from lowmere.core.secagg.proof import SKETCH_WORDS
from tests.protocol.world import SETTINGS, World

Change = Callable[[object], object]  # what becomes of a message; None if it is withheld


class Attacked(World):
    """Each farm has a connection of 100 kW in and 50 out. `sums` holds each round's opened sum, or None."""

    def __init__(self, farms: int = 12) -> None:
        super().__init__(farms, import_kw=100, export_kw=50)
        self.groups = draw_keepers("feeder", int(SETTINGS.epoch_s // 86400), self.sites)
        self.keepers = [keeper for group in self.groups for keeper in group]
        self.others = [site_id for site_id in self.sites if site_id not in self.keepers]
        self.sums: list = []
        self._changes: dict[tuple[str, type], Change] = {}
        self._echoes: dict[tuple[str, type], str] = {}
        decide = self.terms.merge.decide
        self.terms.merge.decide = lambda *given: self.sums.append(given[4]) or decide(*given)
        self.network = self._carry

    def change(self, site_id: str, kind: type, change: Change) -> None:
        self._changes[site_id, kind] = change

    def withhold(self, site_id: str, *kinds: type) -> None:
        for kind in kinds:
            self.change(site_id, kind, lambda message: None)

    def echo(self, keeper: str, kind: type, fellow: str) -> None:
        """The keeper answers as its fellow does. It can, if it knows every seed that the fellow was given."""
        self.withhold(keeper, kind)
        self._echoes[fellow, kind] = keeper

    def claim_levels(self, site_id: str, change: Callable) -> None:
        """The farm proves other levels than its own, as well as it can."""
        self.farms[site_id].round.levels_hook = lambda levels, *_: change(levels)

    def misdeal(self, site_id: str, *keepers: str | int, junk: bool = False) -> None:
        """Each of these keepers or seats gets its own seed, or one that doesn't open. The proof is true."""
        keyring, wrap = self.farms[site_id].trust.keyring, masks._wrap
        honest = keyring.mask

        def mask(levels, connection, groups, *more):
            seated = enumerate(card.site_id for group in groups for card in group)

            def deal(key, seed, context):
                seat, keeper = next(seated)
                if seat not in keepers and keeper not in keepers:
                    return wrap(key, seed, context)
                return bytes(masks.SEED_BYTES) if junk else wrap(key, keeper.encode().ljust(16), context)

            with mock.patch.object(masks, "_wrap", deal):
                return honest(levels, connection, groups, *more)

        keyring.mask = mask

    def lie_about(self, keeper: str, *victims: str, unreadable: bool = False) -> None:
        """The keeper gives false sketches of these farms. Every farm must be in the set, in one part."""
        rows = [list(self.sites).index(victim) for victim in victims]

        def lie(sketch):
            words = np.frombuffer(sketch.words, WORD).reshape(-1, SKETCH_WORDS).copy()
            words[rows] = P if unreadable else (words[rows] + 1) % P
            return replace(sketch, words=words.tobytes())

        self.change(keeper, Sketch, lie)

    def tell(self, site_id: str, message):
        """A farm's controller logs a message that its machine refuses, and sends nothing."""
        try:
            return super().tell(site_id, message)
        except Malformed:
            return None

    def behave(self) -> None:
        """From now on no message is changed."""
        self._changes.clear()

    def has_a_true_sum(self, evidence: Evidence) -> bool:
        """Whether the last sum is that of the checked farms' vectors, to within rounding and noise."""
        check = next(each for each in reversed(self.heard[evidence.checked[0]]) if hasattr(each, "keepers"))
        farms = [self.farms[site_id] for site_id in evidence.checked]
        true_kw = sum(check_vector(f.battery, f.limits.outlook.now, f.round._bids) for f in farms)
        excess_kw = self.sums[-1] - true_kw
        noise_kw = NOISE_MEAN * check.noise_kw
        is_noise = 0.5 * noise_kw < excess_kw.mean() < 1.5 * noise_kw + 0.3 * len(farms)
        return is_noise and -1.3 * len(farms) < excess_kw.min() and excess_kw.max() < 20 * check.noise_kw

    def _carry(self, site_id: str, message: object) -> list:
        changed = self._changes.get((site_id, type(message)), lambda same: same)(message)
        if changed and (keeper := self._echoes.get((site_id, type(message)))):
            self.owner.received(self.now, keeper, changed)
        return [changed] if changed else []


def garbage(message: MaskedShare | Sketch | MaskTotal) -> MaskedShare | Sketch | MaskTotal:
    field = {MaskedShare: "masked", Sketch: "words", MaskTotal: "total"}[type(message)]
    return replace(message, **{field: np.random.default_rng(0).bytes(len(getattr(message, field)))})


def shifted_by(units: int) -> Change:
    def shift(answer):
        total = (np.frombuffer(answer.total, WORD).astype(np.int64) + units) % P
        return replace(answer, total=total.astype(WORD).tobytes())

    return shift


def but(world: World, *site_ids: str) -> tuple[str, ...]:
    return tuple(site_id for site_id in world.sites if site_id not in site_ids)
