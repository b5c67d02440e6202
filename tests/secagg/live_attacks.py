"""What curious replicas can make of weeks of live sums, beside what a feeder meter alone would show them.

Batteries run as a study ran them. Within each quarter-hour, loads switch by 40% about their mean. Links fail
for between 20 s and two hours, and one report in twenty is late. The sums are those of `PlainSum`.
"""

from collections.abc import Sequence

import numpy as np

from lowmere.core.grid.site import DAY
from lowmere.core.limits.reserve import floors_kw
from lowmere.core.protocol.live_sum.deals import RENEW_TICKS
from lowmere.core.secagg.live.shares import EPOCH_TICKS
from lowmere.core.secagg.live.values import CARRY_TICKS, NOT_COUNTED, PlainSum, Ranges
from lowmere.lab.fleet.folder import HISTORY, Fleet
from tests.secagg.eavesdrop import Seen

PER = 90  # ticks in an interval
HOUR = 4 * PER
LATE, OUTAGES_AN_HOUR, SWITCHED = 0.05, 0.08, 0.4


class LiveView:
    """One feeder's every tick: the truth, the meter, and what the live sum gave."""

    def __init__(self, fleet: Fleet, seen: Seen, seed: int = 0, carries: bool = True) -> None:
        """Without `carries`, a late farm is dropped from the sum."""
        rng, (count, intervals) = np.random.default_rng(seed), seen.battery_kw.shape
        demand_kw, solar_kw = (
            np.nan_to_num(kw[:, HISTORY:][:, :intervals]) for kw in (fleet.demand_kw, fleet.solar_kw)
        )
        self.draw_kw, self._days = demand_kw - solar_kw + seen.battery_kw, intervals // DAY
        self._load_kw, self._fleet, self._seen = demand_kw - solar_kw, fleet, seen
        kw, self._switches = np.empty((intervals * PER, count), np.float32), []
        for farm in range(count):
            is_on = (rng.random((intervals, 15)) < 0.25).cumsum(1) + rng.integers(2, size=(intervals, 1)) & 1
            factors = 1 + SWITCHED * (2 * is_on - 1)
            minutes_kw = demand_kw[farm, :, None] * factors / factors.mean(1, keepdims=True)
            shift, rest_kw = rng.integers(6), seen.battery_kw[farm] - solar_kw[farm]
            kw[:, farm] = np.roll(minutes_kw.repeat(6), shift) + rest_kw.repeat(PER)
            self._switches.append(np.diff(np.roll(is_on.repeat(6), shift), prepend=0).astype(np.int8))
        self.meter_kw = kw.sum(1, dtype=float)
        is_lost = rng.random(kw.shape, np.float32) < LATE
        for tick, farm in np.argwhere(rng.random(kw.shape, np.float32) < OUTAGES_AN_HOUR / HOUR):
            is_lost[tick : tick + int(2 * 360 ** rng.random()), farm] = True
        kw[is_lost] = np.nan
        self.sum_kw, self.ages = self._sums(kw, rng, carries)
        self._size_kw = demand_kw.mean(1)
        totals = [demand_kw.sum(0), solar_kw.sum(0), seen.battery_kw.sum(0)]
        self._public = [np.ones(intervals), *totals, *map(self._routine, totals)]

    def _sums(self, kw: np.ndarray, rng: np.random.Generator, carries: bool) -> tuple[np.ndarray, np.ndarray]:
        (feeder,) = self._fleet.feeders
        ranges = Ranges.of_draws(floors_kw(feeder), [site.connection_kw[0] for site in feeder.sites])
        sum_kw, ages = np.zeros(len(kw)), np.zeros(kw.shape, np.uint8)
        summing = following = PlainSum(ranges, self._seen.noise_kw, rng)
        for tick, now_kw in enumerate(kw):
            now_kw, slot = now_kw.astype(float), tick % (EPOCH_TICKS - RENEW_TICKS)
            if slot == 0 or not carries:  # A new epoch takes over once it carries all that the old does.
                following = PlainSum(ranges, self._seen.noise_kw, rng)
            if slot == CARRY_TICKS or not carries:
                summing = following
            if following is not summing:
                following.tick(tick, 0.0, now_kw)
            reading = summing.tick(tick, 0.0, now_kw)
            sum_kw[tick], ages[tick] = (
                (reading.total_kw, reading.age) if reading else (sum_kw[tick - 1], ages[tick - 1])
            )
        return sum_kw, ages

    def compare(self, farms: Sequence[int]) -> np.ndarray:
        """For each farm, what `recovered` finds with the meter and with the live sum: farm x 2 x 2.

        Fitting so many clues explains some variance by luck. So the meter is given as many, which are about
        another farm.
        """
        steps, clues = self._from_steps(self.meter_kw), [self.from_sum(farm) for farm in farms]
        pairs = ((steps + clues[at - 1][len(steps) :], clues[at]) for at in range(len(farms)))
        return np.array(
            [[self.recovered(farm, each) for each in pair] for farm, pair in zip(farms, pairs, strict=True)]
        )

    def from_sum(self, farm: int) -> list[np.ndarray]:
        """The same from the live sum; and the farm's own draw, from the steps where it leaves and returns."""
        ages = self.ages[:, farm].astype(int)
        is_in = ages != NOT_COUNTED
        ticks = 1 + np.flatnonzero(is_in[1:] != is_in[:-1])
        signs = np.where(is_in[ticks], 1, -1)
        at = np.where(is_in[ticks], ticks, ticks - 1 - ages[ticks - 1]).clip(0) // PER
        clues = self._from_steps(self._mended_kw())
        for width in 1, 3:
            own_kw = signs * _steps(self._mended_kw(but=farm), width)[ticks]
            own_kw -= own_kw.mean() if len(own_kw) else 0.0
            for spread in 2, 8:
                usual_kw = _smoothed(at % DAY, own_kw, DAY, spread)
                clues.append(np.tile(usual_kw, self._days))
            clues += [_smoothed(at, own_kw - usual_kw[at % DAY], self._days * DAY, each) for each in (0.5, 3)]
        return clues

    def recovered(self, farm: int, clues: list[np.ndarray]) -> list[float]:
        """Of the variance of the farm's draw that the feeder's totals leave, the part that the clues explain.

        The first figure is of all of it, and the second of what its usual day leaves.
        """
        true_kw = self.draw_kw[farm]
        knowns = self._public, [*self._public, self._routine(true_kw)]
        return [self._explained(true_kw, known, clues) for known in knowns]

    def _explained(self, true_kw: np.ndarray, known: list, clues: list) -> float:
        """The fits see the truth, as no attacker does, but each is scored on the other half of the days."""
        is_odd = np.arange(self._days * DAY) // DAY % 2 == 1

        def left(rows: list[np.ndarray]) -> float:
            columns = np.array(rows, float).T
            columns /= np.abs(columns).max(0).clip(1e-12)
            fits = [
                (np.linalg.lstsq(columns[~days], true_kw[~days], 1e-4)[0], days) for days in (is_odd, ~is_odd)
            ]
            return sum(np.square(true_kw[days] - columns[days] @ fit).sum() for fit, days in fits)

        return float(1 - left(known + clues) / left(known))

    def steps_dated(self, total_kw: np.ndarray, farm: int) -> float:
        """Of as many guesses as the farm's load has steps, the part that are right to a tick."""
        switches, size_kw = self._switches[farm], self._routine(self._load_kw[farm]).clip(1).repeat(PER)
        near, best = np.convolve(switches, np.ones(3), "same"), 0.0
        for width in 1, 2, 3:
            steps_kw = _steps(total_kw, width)
            guesses = np.argsort(-np.abs(steps_kw) / size_kw)[: np.count_nonzero(switches)]
            best = max(best, np.mean(near[guesses] == np.sign(steps_kw[guesses])))
        return float(best)

    def _mended_kw(self, but: int | None = None) -> np.ndarray:
        """The sum, with each farm that is not in it at the feeder's mean draw for its size."""
        size_kw = self._size_kw * (np.arange(len(self._size_kw)) != but)
        missing_kw = np.concatenate(
            [(each == NOT_COUNTED) @ size_kw for each in np.array_split(self.ages, 64)]
        )
        return self.sum_kw + missing_kw * (self.draw_kw.sum(0) / self._size_kw.sum()).repeat(PER)

    def _from_steps(self, total_kw: np.ndarray) -> list[np.ndarray]:
        rows = []
        for width in 1, 3:
            sizes_kw = np.sort(np.abs(_steps(total_kw, width)).reshape(-1, PER))
            rows += [sizes_kw[:, -1], sizes_kw[:, -3 * width :].mean(1), np.sqrt(np.square(sizes_kw).mean(1))]
        return [
            *rows,
            *(np.convolve(row, np.ones(5), "same") for row in rows[1::3]),
            *map(self._routine, rows),
        ]

    def _routine(self, values: np.ndarray) -> np.ndarray:
        return np.tile(values.reshape(-1, DAY).mean(0), self._days)


def _steps(kw: np.ndarray, width: int) -> np.ndarray:
    """At each tick, the mean of the `width` from it, less that of the `width` before."""
    means_kw = np.convolve(np.pad(kw, (width, width - 1), "edge"), np.ones(width) / width, "valid")
    return means_kw[width:] - means_kw[:-width]


def _smoothed(at: np.ndarray, values: np.ndarray, length: int, spread: float) -> np.ndarray:
    """A weighted mean of the values that are near each place on a circle, shrunk to 0 where they are few."""
    distance = np.minimum(np.arange(length), length - np.arange(length))
    kernel = np.fft.rfft(np.exp(-np.square(distance / spread) / 2))
    totals, weights = (
        np.fft.irfft(np.fft.rfft(np.bincount(at, each, length)) * kernel, length)
        for each in (values, np.ones(len(at)))
    )
    return totals / (weights + 1)
