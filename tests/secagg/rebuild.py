"""Attacks on what `eavesdrop` kept. Each gives clues to one farm's readings: rows of a value per interval."""

import numpy as np

from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import DAY
from lowmere.core.limits.bids import STEPS
from lowmere.core.limits.scales import BID_SPAN, DAY_PARTS
from lowmere.core.limits.summed import BLOCK
from lowmere.core.secagg.noise import NOISE_MEAN
from lowmere.lab.fleet.folder import HISTORY, Fleet
from tests.secagg.eavesdrop import Seen

# Where things lie in a draw or a sum.
LOAD, DAYS = slice(DAY), slice(DAY, DAY + WEEK_DAYS * DAY // BLOCK)
BIDS = slice(DAYS.stop, DAYS.stop + STEPS * BID_SPAN)
PLANNED = slice(BIDS.stop, BIDS.stop + DAY)
SCORES = slice(6, 10)
PEAKS = slice(-DAY_PARTS, None)
# The attacker's guess of how far a farm strays from the feeder's shape, as fractions of its peak.
ROUTINE_SPREAD, DAILY_SPREAD = 0.15, 0.1


class Attacker:
    def __init__(self, fleet: Fleet, seen: Seen) -> None:
        self._seen, self._days = seen, fleet.rounds // 24
        self._rounds, self._sets, self._sums_kw = map(np.array, (seen.rounds, seen.sets, seen.sums_kw))
        self._demand_kw = np.nan_to_num(fleet.demand_kw)
        self._net_kw = np.nan_to_num(fleet.demand_kw - fleet.solar_kw)[:, HISTORY:]
        self._hourly_price = fleet.import_price[HISTORY::4][: fleet.rounds]
        self._metered = np.isfinite(fleet.demand_kw[:, HISTORY:])
        feeder = [np.nansum(kw[:, HISTORY:], 0) for kw in (fleet.demand_kw, fleet.solar_kw)]
        self._public = np.array([np.ones_like(feeder[0]), *feeder, *map(self._routine, feeder)])
        self._size_kw = np.nanmean(seen.updates[:, :, PEAKS].max(2), 1)
        self._regressed = self._regress(self._sums_kw[:, LOAD])

    def recovered(self, farm: int, clues: list[np.ndarray], day_to_day: bool = False) -> float:
        """Of the variance that public facts leave, the part that the clues explain.

        Both fits see the true readings, so they know the farm's size and how far to trust each clue.
        No real attacker does. With `day_to_day`, the farm's mean day counts as public too.
        """
        true_kw, metered = self._net_kw[farm], self._metered[farm]
        known = [*self._public, *([self._routine(true_kw)] if day_to_day else [])]

        def left(rows: list[np.ndarray]) -> float:
            columns = np.nan_to_num(rows).T[metered]
            columns /= np.maximum(np.abs(columns).max(0), 1e-12)
            return np.var(true_kw[metered] - columns @ np.linalg.lstsq(columns, true_kw[metered])[0])

        return float(1 - left(known + clues) / left(known))

    def from_draws(self, farm: int) -> list[np.ndarray]:
        """Read a target's own messages as if they had no masks."""
        none = np.full(self._sums_kw.shape[1], np.nan)
        draws_kw = np.array([self._seen.draws_kw.get((farm, r), none) for r in range(24 * self._days)])
        hours = np.arange(len(draws_kw))
        means_kw = draws_kw[:, LOAD].reshape(len(hours), 24, 4)
        before_kw, after_kw = means_kw[hours, hours % 24], np.roll(means_kw, -1, 0)[hours, hours % 24]
        routine_kw = np.tile(np.nanmedian(draws_kw[:, LOAD], 0), self._days)
        return [routine_kw, (after_kw - before_kw).ravel()]

    def from_sums(self, farm: int) -> list[np.ndarray]:
        return [each[farm] for each in self._regressed]

    def from_retries(self, farm: int) -> list[np.ndarray]:
        """Subtract sums of one round that differ by this farm alone."""
        if not len(pairs := self._pairs(farm)):
            return []
        mean_kw = (self._sums_kw[pairs] - self._sums_kw[pairs + 1]).mean(0)
        peaks_kw = mean_kw[DAYS].reshape(WEEK_DAYS, -1).mean(0).repeat(BLOCK)
        return [np.tile(row, self._days) for row in (mean_kw[LOAD], peaks_kw)]

    def from_days(self, farm: int) -> list[np.ndarray]:
        """A block's peak is in every sum of the next seven days. Take those that hold this farm from those
        that don't; and where a retry differs by it alone, from that."""
        days_kw, has, pairs = self._sums_kw[:, DAYS], self._sets[:, farm], self._pairs(farm)
        # Each row of a week begins at the round's time of day, so the block that holds that time is mixed.
        starts = 4 * self._rounds[:, None, None]
        into_day = (BLOCK * np.arange(DAY // BLOCK) - starts) % DAY
        first = starts + into_day + DAY * np.arange(-WEEK_DAYS, 0)[:, None]
        blocks = (HISTORY + first.reshape(len(days_kw), -1)) // BLOCK

        def by_interval(rows: np.ndarray, kw: np.ndarray) -> np.ndarray:
            totals, counts = (
                np.bincount(blocks[rows].ravel(), each.ravel(), (HISTORY + self._days * DAY) // BLOCK)
                for each in (kw, np.ones_like(kw))
            )
            return np.where(counts > 0, totals / counts.clip(1), np.nan).repeat(BLOCK)[HISTORY:]

        with_it_kw = by_interval(has, days_kw[has])
        retried_kw = by_interval(pairs, days_kw[pairs] - days_kw[pairs + 1])
        return [with_it_kw - by_interval(~has, days_kw[~has]), retried_kw, with_it_kw]

    def from_bids(self, farm: int) -> list[np.ndarray]:
        """A bid shows how empty a battery is. And bids that are alike are more looks at the same load."""
        bids_kw, clues = self._sums_kw[:, BIDS].reshape(len(self._sums_kw), STEPS, BID_SPAN), []
        pairs = self._pairs(farm)
        wanted_kw = (bids_kw[:, 1 : STEPS // 2] - bids_kw[:, STEPS // 2 + 1 :]).mean(1)
        for kw in bids_kw.min(1), bids_kw.mean(1), wanted_kw:
            own_kw = np.zeros((24 * self._days, 4))
            own_kw[self._rounds[pairs]] = (kw[pairs] - kw[pairs + 1])[:, :4]
            routine_kw = self._routine(own_kw.ravel())
            clues += [routine_kw, *(np.roll(own_kw.ravel(), -4 * hours) for hours in (0, 1, 2, 24))]
        return clues

    def from_plans(self, farm: int) -> list[np.ndarray]:
        """Planned charging shows the surplus that a farm expects, and the energy that it has just used."""
        pairs, own_kw = self._pairs(farm), np.zeros((24 * self._days, DAY))
        own_kw[self._rounds[pairs]] = (self._sums_kw[pairs] - self._sums_kw[pairs + 1])[:, PLANNED]
        hours = np.arange(len(own_kw))
        first_hour_kw, day_kw = own_kw.reshape(-1, 24, 4)[hours, hours % 24], own_kw.mean(1).repeat(4)
        return [np.tile(own_kw.mean(0), self._days), first_hour_kw.ravel(), day_kw, np.roll(day_kw, -4)]

    def _pairs(self, farm: int) -> np.ndarray:
        """The sums whose retries differ from them by this farm alone."""
        differ = self._sets[:-1] ^ self._sets[1:]
        return np.flatnonzero((np.diff(self._rounds) == 0) & differ[:, farm] & (differ.sum(1) == 1))

    def from_scalars(self, farm: int) -> list[np.ndarray]:
        """Steps, rewards and violations cover the last day, so an hour shows as it enters and leaves."""
        updates = self._seen.updates[farm]
        rows = [np.abs(updates[:, 0]), *updates[:, SCORES].T]
        changes = [np.roll(row, -lag - 1) - np.roll(row, -lag) for row in rows for lag in (0, 24)]
        return [np.repeat(row * band, 4) for row in changes for band in self._price_bands()]

    def hours_from_scalars(self, farm: int) -> float:
        """Of an hour's draw less yesterday's, the most variance that scalars explain in any band of prices.

        A reward's change is that draw times the hour's price less the next best, so each band has its slope.
        A change of limits moves it too, so the fit is also tried without the largest tenth of its changes.
        """
        updates = self._seen.updates[farm]
        moves = np.diff([np.abs(updates[:, 0]), *updates[:, SCORES].T], append=np.nan).T
        hourly_kw = np.where(self._metered[farm], self._net_kw[farm], np.nan).reshape(-1, 4).mean(1)
        true_kw = np.append(np.full(24, np.nan), hourly_kw[24:] - hourly_kw[:-24])[: len(moves)]
        known, explained = np.isfinite(true_kw) & np.isfinite(moves).all(1), [0.0]
        bands, size = [known & band for band in self._price_bands()], np.abs(moves[:, 1])
        for hours in bands + [band & (size <= np.quantile(size[band], 0.9)) for band in bands]:
            columns = np.column_stack([moves[hours], np.ones(hours.sum())])
            left_kw = true_kw[hours] - columns @ np.linalg.lstsq(columns, true_kw[hours])[0]
            explained.append(1 - left_kw.var(ddof=columns.shape[1]) / true_kw[hours].var(ddof=1))
        return float(max(explained))

    def _price_bands(self) -> list[np.ndarray]:
        """The hours at each price, or in each fifth of them if there are more."""
        edges = np.unique(self._hourly_price)
        edges = edges if len(edges) <= 5 else np.quantile(self._hourly_price, np.arange(5) / 5)
        bands = np.searchsorted(edges, self._hourly_price, "right")
        return [bands == each for each in np.unique(bands)]

    def from_peaks(self, farm: int) -> list[np.ndarray]:
        """A peak moves at midnight, by a seventh of one of that day's readings less a week before."""
        peaks_kw, moved_kw = self._peak_moves_kw(farm)
        return [row.repeat(DAY // DAY_PARTS) for row in (peaks_kw, moved_kw)]

    def exact_leaks(self, farm: int) -> int:
        """How often a peak's move is, to 5 W, a reading less the one a week before, and over 0.1 kW."""
        _, moved_kw = self._peak_moves_kw(farm)
        true_kw = self._demand_kw[farm, HISTORY:] - self._demand_kw[farm, :-HISTORY]
        true_kw = true_kw.reshape(len(moved_kw), -1)
        is_exact = np.abs(true_kw - WEEK_DAYS * moved_kw[:, None]) < 0.005
        return int((is_exact & (np.abs(true_kw) > 0.1)).sum())

    def _peak_moves_kw(self, farm: int) -> tuple[np.ndarray, np.ndarray]:
        """By part of each day: the peak that was declared, and its change on the next day."""
        peaks_kw = self._seen.updates[farm, ::24, PEAKS]
        return peaks_kw.ravel(), np.diff(peaks_kw, axis=0, append=peaks_kw[-1:]).ravel()

    def _regress(self, sums_kw: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Every farm's routine and its day-to-day changes, by Gaussian-process regression on who was in
        each sum. A slot's mean over a week holds for 24 rounds, until a new reading displaces one."""
        routine_kw, daily_kw = np.zeros((2, len(self._size_kw), self._days, DAY))
        for hour in range(24):
            slots = slice(4 * hour, 4 * hour + 4)
            newest, sets, mean_kw, noise_kw = self._pooled((self._rounds - 1 - hour) // 24, sums_kw[:, slots])
            sizes_kw = sets * self._size_kw
            total_kw, shared = sizes_kw.sum(1), sizes_kw @ sizes_kw.T
            age = newest[:, None] - np.arange(-WEEK_DAYS, self._days)
            in_week = ((age >= 0) & (age < WEEK_DAYS)) / WEEK_DAYS
            covariance = shared * (ROUTINE_SPREAD**2 + DAILY_SPREAD**2 * in_week @ in_week.T)
            covariance += (newest[:, None] == newest) * np.outer(total_kw, total_kw)  # the feeder's shape
            covariance += np.diag(noise_kw**2 + 0.01)
            weights = np.linalg.solve(covariance, mean_kw - NOISE_MEAN * self._seen.noise_kw)
            routine_kw[:, :, slots] = (sizes_kw.T @ weights)[:, None]
            by_day = in_week[:, WEEK_DAYS:, None] * weights[:, None]
            daily_kw[:, :, slots] = np.tensordot(sizes_kw, by_day, (0, 0))
        return routine_kw.reshape(len(routine_kw), -1), daily_kw.reshape(len(daily_kw), -1)

    def _pooled(self, newest: np.ndarray, sums_kw: np.ndarray) -> tuple[np.ndarray, ...]:
        """The mean of k sums of the same farms and readings has a kth of the noise's variance."""
        alike: dict[tuple[int, bytes], list[int]] = {}
        for index, (day, present) in enumerate(zip(newest, self._sets, strict=True)):
            alike.setdefault((day, present.tobytes()), []).append(index)
        first, counts = np.array([(group[0], len(group)) for group in alike.values()]).T
        mean_kw = np.array([sums_kw[group].mean(0) for group in alike.values()])
        return newest[first], self._sets[first], mean_kw, self._seen.noise_kw / np.sqrt(counts)

    def _routine(self, values: np.ndarray) -> np.ndarray:
        return np.tile(values.reshape(-1, DAY).mean(0), self._days)
