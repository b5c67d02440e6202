"""A feeder of 200 farms on a cheap night, through the whole loop: rounds, live sum, signal and batteries.

Columns of the traces count quarter-hours from a midnight. The last round begins at NOW, 02:00 on the eighth
day. Power is dear until an hour before that, and then so cheap that every battery wants all that it can get.
So whatever comes at NOW comes to a feeder that is already full.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.history import MeterHistory
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.lab.fleet.faults import Faults, Spoil
from lowmere.lab.fleet.folder import HISTORY, CapChange, Fleet, with_connections
from lowmere.lab.study.farms import StudyFarm
from lowmere.lab.study.study import Study, StudyOptions
from tests.seeding import drawn

FARMS, START = 200, 20_000 * DAY
CAP_KW, NOW = 50.0 * FARMS, 7 * DAY + 8
COLUMNS, HOUR = np.arange(9 * DAY), slice(NOW, NOW + 4)
HAS_BATTERY = np.arange(FARMS) % 5 > 0
WITH_BATTERY, WITHOUT_BATTERY = np.flatnonzero(HAS_BATTERY), np.flatnonzero(~HAS_BATTERY)
FIRST_FARM = np.arange(FARMS) == 0  # It has no battery.
AT_NIGHT = (COLUMNS % DAY >= 8) & (COLUMNS % DAY < 20)
WEEKLY = np.outer(~HAS_BATTERY, AT_NIGHT & (COLUMNS // DAY % 7 == 0))  # tonight, and a week ago
CONNECTION_KW = 900.0

Rows = Collection[int]


def since(intervals_ago):
    return np.greater_equal(COLUMNS, NOW - intervals_ago)


DESIGN_RISE = np.where(since(0), 1.28, 1)


def usual_kw(kw=14.0, spread=0.05, farms=FARMS):
    return kw * np.random.default_rng(0).lognormal(-(spread**2) / 2, spread, (farms, len(COLUMNS)))


class _ByRound(Faults, frozen=True):
    """The default faults of signals and meters, and for some farms in some rounds, others."""

    changes: dict[str, dict[str, object]] = {}  # noqa: RUF012 (msgspec copies it)

    def for_site(self, site_id, round):
        return replace(super().for_site(site_id, round), **self.changes.get(f"{site_id} {round}", {}))


@dataclass
class Night:
    """The loads and faults of one night. It is run when a result is first asked for."""

    demand_kw: np.ndarray  # farm x column
    solar_kw: np.ndarray | float = 0.0
    battery_kw: np.ndarray | float = field(default_factory=lambda: 65.0 * HAS_BATTERY)
    import_kw: np.ndarray | float = CONNECTION_KW
    export_kw: float = CONNECTION_KW
    rounds: int = 4
    now: int = NOW  # the column at which the last of them begins
    absent: Rows = ()  # cut off from the second round
    away: Sequence[Rows] = ()  # cut off, in each round from the first
    lost: Rows = ()  # They lose their readings before the second round.
    late: Rows = ()  # Their updates miss the second round's deadline.
    deaf: Rows = ()  # They hear no signal in the last round.
    spoil: tuple[int, Spoil, Rows] = (0, "lowest", ())  # a farm, how it spoils its sums, and in which rounds
    seed: int = 0  # of the sums' noise
    uninstalled: Rows = ()
    last_cap: float = 1.0  # of the usual cap; a cut that is announced as the last round begins
    stated: dict[str, object] = field(default_factory=dict)  # columns of feeders.csv
    tamper: Callable[[int, Sequence[StudyFarm]], None] = lambda round, farms: None  # before each round

    @property
    def cap_kw(self):
        return 50.0 * (len(self.demand_kw) - len(self.uninstalled))

    @cached_property
    def load_kw(self):
        """The feeder's, in each interval that is run. A missing reading hides the load beside it."""
        farms_kw = (self.demand_kw - self.solar_kw)[:, : self.now + 4]
        for row in farms_kw:
            seen = np.flatnonzero(np.isfinite(row))
            row[:] = np.interp(np.arange(len(row)), seen, row[seen])
        return farms_kw.sum(0)[self._first :]

    @cached_property
    def charging_kw(self):
        """All batteries' power, in each interval that is run."""
        with TemporaryDirectory() as out:
            study = Study(
                self._fleet(),
                Path(out),
                StudyOptions(self.rounds, processes=1, seed=drawn(self.seed)),
                self._faults(),
            )
            study.run(lambda done: self._before(done + 1, list(study.farms.values())))
            self.outcomes = study.folder.rounds()["outcome"].to_pylist()
            return study.folder.battery_kw.sum(0)

    @property
    def last_hour(self):
        """The feeder's draw in the last round's four intervals, as parts of the usual cap."""
        return (self.load_kw + self.charging_kw)[-4:] / self.cap_kw

    def excess_kw(self, unmetered_kw=0.0):
        """The most by which batteries took an interval over the cap, with this load that no meter shows."""
        caps_kw, load_kw = np.full(4 * self.rounds, self.cap_kw), self.load_kw + unmetered_kw
        caps_kw[-4:] *= self.last_cap
        return (load_kw + self.charging_kw - np.maximum(caps_kw, load_kw)).max()

    def assert_safe(self):
        assert self.excess_kw() <= 0, self.last_hour

    def assert_safe_and_charging(self):
        self.assert_safe()
        assert self.charging_kw[-4:].min() > 0.05 * self.cap_kw, self.charging_kw[-4:]

    @property
    def _first(self):
        return self.now - 4 * (self.rounds - 1)

    def _fleet(self):
        sizes = np.broadcast(self.battery_kw, self.import_kw, np.arange(len(self.demand_kw)))
        sites = tuple(
            Site(
                f"{row:03}",
                0.0 if row in self.uninstalled else 50.0,
                Battery(3 * float(kw), float(kw), 0.95, 0),
                float(import_kw),
                self.export_kw,
                installed=row not in self.uninstalled,
            )
            for kw, import_kw, row in sizes
        )
        feeder = Feeder("f", self.cap_kw, sites, losses=0.0, **self.stated)
        columns = np.arange(self._first - HISTORY, self.now + 4)  # Those before column 0 have no reading.
        demand_kw, solar_kw = (
            np.where(columns >= 0, (kw + 0 * self.demand_kw)[:, columns], np.nan)
            for kw in (self.demand_kw, self.solar_kw)
        )
        priced = np.arange(columns[0], self.now + 2 * DAY)
        price = np.where((priced >= self.now - 4) & (priced < self.now + 4), -0.3, 0.3)
        now = START + self.now
        cut = CapChange("f", now, now + DAY, self.last_cap * self.cap_kw, announced=now)
        site_ids, caps = tuple(site.site_id for site in sites), (cut,) * (self.last_cap < 1)
        traces = START + int(columns[0]), demand_kw, solar_kw, price, np.minimum(price, 0.0)
        return with_connections(Fleet((feeder,), site_ids, *traces, caps))

    def _faults(self):
        changes = defaultdict(dict)
        for round, fault, rows in (
            (2, {"late": True}, self.late),
            (self.rounds, {"deaf": True}, self.deaf),
            *((round, {"cut_off": True}, self.absent) for round in range(2, self.rounds + 1)),
            *((round, {"cut_off": True}, rows) for round, rows in enumerate(self.away, 1)),
            *((round, {"spoil": self.spoil[1]}, self.spoil[:1]) for round in self.spoil[2]),
        ):
            for row in rows:
                changes[f"{row:03} {round}"] |= fault
        return _ByRound(changes=dict(changes))

    def _before(self, round, farms):
        for row in self.lost if round == 2 else ():
            farms[row].machine.battery.history = MeterHistory.of(farms[row].machine.site)
        self.tamper(round, farms)
