"""What the operator sets for a whole cluster, and the prices and caps that make a round's outlook."""

from collections.abc import Iterable
from typing import Annotated, ClassVar

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY, MAIN_TARIFF
from lowmere.core.grid.tariff import (
    HORIZON,
    PRICE_HISTORY,
    RoundInputs,
    TariffPrices,
)
from lowmere.core.grid.time import Timetable
from lowmere.core.protocol.caps import TemporaryCap, with_import_caps

MAX_CURRENCY = 20  # characters
Seconds = Annotated[float, Meta(gt=0)]
Currency = Annotated[str, Meta(max_length=MAX_CURRENCY)]


class Timings(Struct, frozen=True):
    """How long each wait lasts, in real seconds. They decide how soon things happen, never what is safe."""

    upload_window_s: Seconds = 60.0
    check_window_s: Seconds = 120.0  # the longest wait for farms' masked values, even while they keep coming
    grace_s: Seconds = 10.0  # how long a farm that is expected may keep the others waiting
    patience_s: Seconds = 5.0  # how long a farm waits for a message that is due
    beat_s: Seconds = 0.5  # the time between a worker's heartbeats

    def __post_init__(self) -> None:
        if self.check_window_s < self.grace_s:
            raise ValueError(
                f"check_window_s must be at least grace_s ({self.grace_s:g}), not {self.check_window_s:g}"
            )

    @classmethod
    def for_round(cls, round_s: float) -> "Timings":
        """The defaults, cut down as far as it takes for a round to end in time."""
        usual = cls()
        return cls(
            upload_window_s=min(usual.upload_window_s, round_s / 4),
            check_window_s=min(usual.check_window_s, round_s / 2),
            grace_s=min(usual.grace_s, round_s / 4),
            patience_s=min(usual.patience_s, round_s / 2),
        )


class Settings(Struct, frozen=True):
    """The whole cluster's settings."""

    FORMAT: ClassVar[int] = 2

    epoch_s: float  # when round 1 starts, on the feeder's clock
    round_s: Seconds = 3600.0
    rule: str = "default"
    timings: Timings = Timings()
    log_rounds: Annotated[int, Meta(ge=2)] = 12  # unused; it is still in stored settings
    evidence_rounds: Annotated[int, Meta(ge=2)] = 720  # how long a round's evidence is kept
    timezone: str = "UTC"  # the co-op's, by its IANA name
    currency: Currency = ""  # of prices and battery wear; empty if the operator has not said

    @property
    def timetable(self) -> Timetable:
        """When its rounds start."""
        return Timetable(self.epoch_s, self.round_s)

    def round_at(self, unix_s: float) -> int:
        """The round that is in progress at this time."""
        return self.timetable.round_at(unix_s)

    def start_of(self, round: int) -> float:
        """When this round starts, in Unix seconds."""
        return self.timetable.start_of(round)


class Prices(Struct, frozen=True):
    """Consecutive intervals' prices per kWh, as float32. Nobody acts on them before `announced`."""

    FORMAT: ClassVar[int] = 2

    first: int
    import_price: bytes
    export_price: bytes
    announced: int
    tariff_id: str = MAIN_TARIFF  # or the name of a market: see `DayAhead.market`

    @property
    def rows(self) -> Floats:
        """The import prices and the export prices. NaN is no price."""
        return np.array([unpack(self.import_price), unpack(self.export_price)])

    def over(self, *others: "Prices") -> "Prices":
        """The whole UTC day's prices: these, and where these have none, the others' for that day."""
        rows = np.full((2, DAY), np.nan)
        for block in *others, self:
            span = rows[:, block.first % DAY :][:, : block.rows.shape[1]]
            span[:] = np.where(np.isnan(block.rows), span, block.rows)
        midnight = self.first - self.first % DAY
        return replace(self, first=midnight, import_price=pack(rows[0]), export_price=pack(rows[1]))


def known_prices(blocks: Iterable[Prices], first: int, count: int, known_at: int) -> Floats:
    """Import and export prices, in two rows; NaN where none is announced. Later blocks override earlier."""
    rows = np.full((2, count), np.nan)
    for block in blocks:
        start, length = block.first - first, len(block.import_price) // 4
        if block.announced <= known_at and -length < start < count:
            columns, values = start + np.arange(length), block.rows
            wanted = (columns >= 0) & (columns < count) & np.isfinite(values[0])
            rows[:, columns[wanted]] = values[:, wanted]
    return rows


def round_prices(blocks: Iterable[Prices], now: int, known_at: int) -> TariffPrices:
    """Those of a tariff's prices that go into the outlook from interval `now`."""
    bought, sold = known_prices(blocks, now - PRICE_HISTORY, PRICE_HISTORY + 2 * HORIZON, known_at)
    known = int(np.flatnonzero(np.isfinite(bought)).max(initial=-1)) + 1
    return TariffPrices(pack(bought[:known]), pack(sold[:known]))


def outlook_at(
    now: int, cap_kw: float, tariff: Iterable[Prices], caps: Iterable[TemporaryCap], known_at: int = 0
) -> RoundInputs:
    """The outlook from interval `now`, as publicly known at its start, or at `known_at` if that is later."""
    first, known_at = now - PRICE_HISTORY, max(now, known_at)
    prices = round_prices(tariff, now, known_at)
    outlook = RoundInputs(now, first, prices.import_price, prices.export_price, cap_kw, b"")
    return with_import_caps(outlook, caps, known_at)
