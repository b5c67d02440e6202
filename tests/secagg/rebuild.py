"""Attacks on what `eavesdrop` kept. Each gives clues to one farm's readings: rows of a value per interval."""

import numpy as np

from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import DAY
from lowmere.core.limits.bids import STEPS
from lowmere.core.limits.scales import BID_SPAN, DAY_PARTS
from lowmere.core.limits.worst_case import HALF_HOURS
from lowmere.lab.fleet.folder import HISTORY, Fleet
from tests.secagg.eavesdrop import Seen

# Where things lie in a draw or a sum, under the default rule.
OPEN_ROWS, CLOSED_ROW, EVENT_ROWS = slice(0, 3 * DAY), slice(3 * DAY, 4 * DAY), slice(4 * DAY, 7 * DAY)
EACH_DAY = slice(7 * DAY, 7 * DAY + 3 * (WEEK_DAYS + 1) * BID_SPAN)
LATER, SHIFTS = 8, 9  # intervals and shifts, with the default design event
LATER_DAYS = slice(EACH_DAY.stop, EACH_DAY.stop + WEEK_DAYS * LATER)
SHIFTED = slice(LATER_DAYS.stop, LATER_DAYS.stop + 2 * SHIFTS * (WEEK_DAYS + 1) * BID_SPAN)
HIGHEST, SWING, VARIANCE, DEMAND = (
    slice(SHIFTED.stop + row * HALF_HOURS, SHIFTED.stop + (row + 1) * HALF_HOURS) for row in range(4)
)
RECENT, RECENT_DRAW = DEMAND.stop, DEMAND.stop + 1
BIDS = slice(DEMAND.stop + 2, DEMAND.stop + 2 + STEPS * BID_SPAN)  # only with a meter
BID_DAYS = slice(BIDS.stop, -4)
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
        halves_kw = np.repeat(self._sums_kw[:, DEMAND], 2, axis=1)
        self._regressed = [*self._regress(self._sums_kw[:, CLOSED_ROW]), *self._regress(halves_kw)]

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
        means_kw = draws_kw[:, CLOSED_ROW].reshape(len(hours), 24, 4)
        before_kw, after_kw = means_kw[hours, hours % 24], np.roll(means_kw, -1, 0)[hours, hours % 24]
        routine_kw = np.tile(np.nanmedian(draws_kw[:, CLOSED_ROW], 0), self._days)
        recent_kw = np.repeat(np.roll(draws_kw[:, RECENT], -1), 4)
        return [routine_kw, (after_kw - before_kw).ravel(), recent_kw]

    def from_sums(self, farm: int) -> list[np.ndarray]:
        return [each[farm] for each in self._regressed]

    def from_retries(self, farm: int) -> list[np.ndarray]:
        """Subtract sums of one round that differ by this farm alone. Here the open rows compare too."""
        pairs = self._pairs(farm)
        if not len(pairs):
            return []
        own_kw = self._sums_kw[pairs] - self._sums_kw[pairs + 1]
        mean_kw = own_kw.mean(0)
        by_slot = [mean_kw[rows].reshape(-1, DAY).mean(0) for rows in (OPEN_ROWS, CLOSED_ROW, EVENT_ROWS)]
        by_slot += [np.repeat(mean_kw[part], 2) for part in (HIGHEST, SWING, VARIANCE, DEMAND)]
        hours = np.zeros((2, 24 * self._days))  # each value less its mean at that time of day, where known
        ended = self._rounds[pairs] - 1
        usual_kw = mean_kw[DEMAND].reshape(24, 2).mean(1), by_slot[0].reshape(24, 4).mean(1)
        for hours_ago in (0, 1):
            hours[0, ended - hours_ago] = (
                own_kw[:, RECENT] - (usual_kw[0][ended % 24] + usual_kw[0][(ended - 1) % 24]) / 2
            )
        hours[1, ended] = own_kw[:, RECENT_DRAW] - usual_kw[1][ended % 24]
        return [*(np.tile(row, self._days) for row in by_slot), *np.repeat(hours, 4, axis=1)]

    def from_days(self, farm: int) -> list[np.ndarray]:
        """A reading is in the sums of that hour on each of the next seven days, less their means. Take those
        that hold this farm from those that don't; and where a retry differs by it alone, from that."""
        days_kw = self._sums_kw[:, EACH_DAY].reshape(len(self._rounds), 3, WEEK_DAYS + 1, BID_SPAN)[:, :, :-1]
        later_kw = self._sums_kw[:, LATER_DAYS].reshape(len(self._rounds), 1, WEEK_DAYS, LATER)
        return self._from_single_days(farm, days_kw) + self._from_single_days(farm, later_kw, BID_SPAN)

    def from_events(self, farm: int) -> list[np.ndarray]:
        """The design event's days hold a reading once for each interval that it can be moved to."""
        days_kw = self._sums_kw[:, SHIFTED].reshape(len(self._rounds), 2, SHIFTS, WEEK_DAYS + 1, BID_SPAN)
        looks_kw = np.full((*days_kw.shape[:3], WEEK_DAYS, BID_SPAN + SHIFTS - 1), np.nan)
        for row in range(SHIFTS):
            looks_kw[:, :, row, :, row : row + BID_SPAN] = days_kw[:, :, row, :-1]
        looks_kw = looks_kw.reshape(len(looks_kw), -1, *looks_kw.shape[3:])[..., SHIFTS // 2 :]
        return self._from_single_days(farm, looks_kw) + self._from_single_days(farm, looks_kw[:, SHIFTS:])

    def _from_single_days(self, farm: int, days_kw: np.ndarray, first: int = 0) -> list[np.ndarray]:
        """`days_kw` is sum x look x day x interval, from the `first` after each round's start."""
        days_kw = days_kw - days_kw.mean(2, keepdims=True)
        ages = DAY * np.arange(-WEEK_DAYS, 0)[:, None] + first + np.arange(days_kw.shape[3])
        intervals = HISTORY + 4 * self._rounds[:, None, None] + ages

        def by_interval(rows: np.ndarray, kw: np.ndarray) -> np.ndarray:
            totals, counts = (
                np.bincount(intervals[rows].ravel(), each.ravel(), HISTORY + self._days * DAY)
                for each in (kw, np.ones_like(kw))
            )
            return np.where(counts > 0, totals / counts.clip(1), np.nan)[HISTORY : HISTORY + self._days * DAY]

        has, pairs, clues = self._sets[:, farm], self._pairs(farm), []
        for kw in np.nanmean(days_kw, 1), np.nanmin(days_kw, 1):
            with_it_kw = by_interval(has, kw[has])
            clues += [with_it_kw - by_interval(~has, kw[~has]), by_interval(pairs, kw[pairs] - kw[pairs + 1])]
        return [*clues, with_it_kw]

    def from_bids(self, farm: int) -> list[np.ndarray]:
        """A bid shows how empty a battery is. And bids that are alike are more looks at the same load."""
        bids_kw = self._sums_kw[:, BIDS].reshape(len(self._sums_kw), -1, BID_SPAN)
        if not bids_kw.size:
            return []
        least_kw, closed_kw = bids_kw.min(1), self._sums_kw[:, CLOSED_ROW].copy()
        coming = np.arange(len(least_kw))[:, None], (4 * self._rounds[:, None] + np.arange(BID_SPAN)) % DAY
        closed_kw[coming] = np.minimum(closed_kw[coming], least_kw)
        clues = [each[farm] for each in self._regress(closed_kw)]
        days_kw = self._sums_kw[:, BID_DAYS].reshape(len(self._rounds), -1, WEEK_DAYS + 1, BID_SPAN)
        clues += self._from_single_days(farm, days_kw[:, :, :-1])
        if not len(pairs := self._pairs(farm)):
            return clues
        wanted_kw = (bids_kw[:, 1 : STEPS // 2] - bids_kw[:, STEPS // 2 + 1 :]).mean(1)
        for kw in least_kw, bids_kw.mean(1), wanted_kw:
            own_kw = np.zeros((24 * self._days, 4))
            own_kw[self._rounds[pairs]] = (kw[pairs] - kw[pairs + 1])[:, :4]
            routine_kw = self._routine(own_kw.ravel())
            clues += [routine_kw, *(np.roll(own_kw.ravel(), -4 * hours) for hours in (0, 1, 2, 24))]
        return clues

    def _pairs(self, farm: int) -> np.ndarray:
        """The sums whose retries differ from them by this farm alone."""
        differ = self._sets[:-1] ^ self._sets[1:]
        return np.flatnonzero((np.diff(self._rounds) == 0) & differ[:, farm] & (differ.sum(1) == 1))

    def from_scalars(self, farm: int) -> list[np.ndarray]:
        """Steps, rewards and violations cover the last day, so an hour shows as it enters and leaves."""
        updates = self._seen.updates[farm]
        rows = [np.abs(updates[:, 0]), updates[:, 6], updates[:, 7]]
        changes = [np.roll(row, -lag - 1) - np.roll(row, -lag) for row in rows for lag in (0, 24)]
        return [np.repeat(row * band, 4) for row in changes for band in self._price_bands()]

    def hours_from_scalars(self, farm: int) -> float:
        """Of an hour's draw less yesterday's, the most variance that scalars explain in any band of prices.

        A reward's change is that draw times the hour's price less the next best, so each band has its slope.
        A change of limits moves it too, so the fit is also tried without the largest tenth of its changes.
        """
        updates = self._seen.updates[farm]
        moves = np.diff([np.abs(updates[:, 0]), updates[:, 6], updates[:, 7]], append=np.nan).T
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
        """A peak moves just after the hour that it lies in, which gives that hour away."""
        peak_kw, moved_kw = self._peak_moves_kw(farm)
        habit_kw = peak_kw * self._routine(np.repeat(np.abs(moved_kw) > 0, 4))[::4]
        return [np.repeat(row, 4) for row in (peak_kw, moved_kw, habit_kw)]

    def exact_leaks(self, farm: int) -> int:
        """How often a peak's move is, to 5 W, a reading less the one a week before, and over 0.1 kW."""
        _, moved_kw = self._peak_moves_kw(farm)
        true_kw = (self._demand_kw[farm, HISTORY:] - self._demand_kw[farm, :-HISTORY]).reshape(-1, 4)
        return int(
            ((np.abs(true_kw - WEEK_DAYS * moved_kw[:, None]) < 0.005) & (np.abs(true_kw) > 0.1)).sum()
        )

    def _peak_moves_kw(self, farm: int) -> tuple[np.ndarray, np.ndarray]:
        peaks_kw = self._seen.updates[farm, :, PEAKS]
        hours = np.arange(len(peaks_kw))
        parts = hours % 24 * DAY_PARTS // 24
        return peaks_kw[hours, parts], np.roll(peaks_kw, -1, 0)[hours, parts] - peaks_kw[hours, parts]

    def _regress(self, sums_kw: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Every farm's routine and its day-to-day changes, by Gaussian-process regression on who was in
        each sum. A slot's mean over a week holds for 24 rounds, until a new reading displaces one."""
        routine_kw, daily_kw = np.zeros((2, len(self._size_kw), self._days, DAY))
        for hour in range(24):
            slots = slice(4 * hour, 4 * hour + 4)
            newest, sets, least_kw, noise_kw = self._least((self._rounds - 1 - hour) // 24, sums_kw[:, slots])
            sizes_kw = sets * self._size_kw
            total_kw, shared = sizes_kw.sum(1), sizes_kw @ sizes_kw.T
            age = newest[:, None] - np.arange(-WEEK_DAYS, self._days)
            in_week = ((age >= 0) & (age < WEEK_DAYS)) / WEEK_DAYS
            covariance = shared * (ROUTINE_SPREAD**2 + DAILY_SPREAD**2 * in_week @ in_week.T)
            covariance += (newest[:, None] == newest) * np.outer(total_kw, total_kw)  # the feeder's shape
            covariance += np.diag(noise_kw**2 + 0.01)
            weights = np.linalg.solve(covariance, least_kw - noise_kw[:, None])
            routine_kw[:, :, slots] = (sizes_kw.T @ weights)[:, None]
            by_day = in_week[:, WEEK_DAYS:, None] * weights[:, None]
            daily_kw[:, :, slots] = np.tensordot(sizes_kw, by_day, (0, 0))
        return routine_kw.reshape(len(routine_kw), -1), daily_kw.reshape(len(daily_kw), -1)

    def _least(self, newest: np.ndarray, sums_kw: np.ndarray) -> tuple[np.ndarray, ...]:
        """The least of k sums of the same farms and readings has a kth of the noise."""
        alike: dict[tuple[int, bytes], list[int]] = {}
        for index, (day, present) in enumerate(zip(newest, self._sets, strict=True)):
            alike.setdefault((day, present.tobytes()), []).append(index)
        first, counts = np.array([(group[0], len(group)) for group in alike.values()]).T
        least_kw = np.array([sums_kw[group].min(0) for group in alike.values()])
        return newest[first], self._sets[first], least_kw, self._seen.noise_kw / counts

    def _routine(self, values: np.ndarray) -> np.ndarray:
        return np.tile(values.reshape(-1, DAY).mean(0), self._days)
