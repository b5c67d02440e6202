"""A finished run as pandas tables, for `lowmere.research`."""

from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pandas as pd
from msgspec.structs import astuple

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.time import INTERVAL_S
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.report.run import read_run
from lowmere.lab.report.score import score
from lowmere.lab.run.folder import is_older, stored_evidence
from lowmere.lab.run.scenario import first_interval_of
from lowmere.learning.update import FORECASTER_WEIGHTS, PARAMETERS


class Totals(NamedTuple):
    """A run's score, as `lowmere report` works it out."""

    of_optimum: float | None  # the saving, as a part of the best possible; None if there was nothing to save
    saving: float  # over the whole run, against idle batteries
    peak_over_cap: float
    breaches: int
    farms_worse_off: int
    rounds_refused: int


class Result:
    """A run's score and tables. It holds all that it needs, so the run folder may then be deleted."""

    def __init__(self, folder: Path, fleet: Fleet | None) -> None:
        self._run = run = read_run(folder, fleet)
        self.fleet = run.fleet
        self._accounts = run.accounts()
        self._names = run.manifest.get("parameter_names", PARAMETERS)
        self._parameters, self._shared, self._weights = [], [], {}
        for each in () if is_older(run.manifest) else stored_evidence(folder):
            weights = self._weights[each.feeder_id, each.round] = np.full(len(run.fleet.site_ids), np.nan)
            weights[[run.fleet.row(site_id) for site_id in each.counted]] = unpack(each.weights)
            if each.policy:
                version = each.feeder_id, each.round
                self._parameters.append((*version, *each.policy.model_parameters(len(self._names))))
                if shared := each.policy.extension.weights:
                    self._shared.append((*version, *unpack(shared)))

    @cached_property
    def score(self) -> Totals:
        """The run in a few figures. The optimum is solved for when this is first read."""
        got = score(self._accounts, self._run.powers)
        saving, refused = float(got.saving_by_farm.sum()), len(self._run.refusals)
        return Totals(got.of_optimum, saving, got.peak_over_cap, got.breaches, got.farms_worse_off, refused)

    @cached_property
    def farms(self) -> pd.DataFrame:
        """A row for each farm: site_id, feeder_id, share_kw, battery_kwh, battery_kw and saving."""
        rows = [
            (
                site.site_id,
                self.fleet.feeder_of(site.site_id).feeder_id,
                site.share_kw,
                *astuple(site.battery)[:2],
            )
            for site in map(self.fleet.site, self.fleet.site_ids)
        ]
        table = pd.DataFrame(rows, columns=["site_id", "feeder_id", "share_kw", "battery_kwh", "battery_kw"])
        return table.assign(saving=self._accounts.savings(self._run.powers).sum(1))

    @cached_property
    def feeders(self) -> pd.DataFrame:
        """A row for each feeder and interval: feeder_id, time, cap_kw, load_kw, draw_kw and measured_kw."""
        grids = {
            "cap_kw": self._accounts.cap_kw,
            "load_kw": self._accounts.idle_kw,
            "draw_kw": self._accounts.draw_kw(self._run.powers.added_kw),
            "measured_kw": self._run.measured.draw_kw,
        }
        feeder_ids = [feeder.feeder_id for feeder in self.fleet.feeders]
        index = pd.MultiIndex.from_product([feeder_ids, self._times()], names=["feeder_id", "time"])
        return pd.DataFrame({name: grid.ravel() for name, grid in grids.items()}, index).reset_index()

    @cached_property
    def battery_kw(self) -> pd.DataFrame:
        """Each battery's mean power, charging positive: a row for each interval, a column for each farm."""
        return pd.DataFrame(self._run.battery_kw.T, self._times(), list(self.fleet.site_ids), copy=True)

    @cached_property
    def rounds(self) -> pd.DataFrame:
        """A row for each decided round, with the columns of rounds.parquet."""
        return pd.DataFrame(self._run.rounds)

    @cached_property
    def parameters(self) -> pd.DataFrame:
        """A row for each published version: feeder_id, round, and each learned parameter."""
        return pd.DataFrame(self._parameters, columns=["feeder_id", "round", *self._names])

    @cached_property
    def forecaster(self) -> pd.DataFrame:
        """A row for each version that has a shared forecaster: feeder_id, round, and each of its weights."""
        return pd.DataFrame(self._shared, columns=["feeder_id", "round", *FORECASTER_WEIGHTS])

    @cached_property
    def weights(self) -> pd.DataFrame:
        """Each update's weight: a row for each feeder and round, and a column for each farm. NaN if none."""
        index = pd.MultiIndex.from_tuples(list(self._weights), names=["feeder_id", "round"])
        return pd.DataFrame(list(self._weights.values()), index, list(self.fleet.site_ids))

    def _times(self) -> pd.DatetimeIndex:
        intervals = first_interval_of(self.fleet, 1) + np.arange(self._accounts.intervals)
        return pd.to_datetime(intervals * INTERVAL_S, unit="s", utc=True).rename("time")
