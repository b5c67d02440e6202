"""A fleet folder: feeders, sites, traces, tariff and temporary caps."""

import dataclasses
import hashlib
import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from operator import attrgetter
from pathlib import Path

import numpy as np
from msgspec import Struct, to_builtins
from msgspec.structs import replace
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.billing import DemandCharge, DemandTariff
from lowmere.core.grid.cap_schedule import Direction, Target
from lowmere.core.grid.plausibility import USUAL_PRICE, Doubt, load_doubts
from lowmere.core.grid.site import INTERVALS_PER_HOUR, MAIN_TARIFF, MAX_AMOUNT, UNSTATED_KW, Feeder, Site
from lowmere.core.grid.time import checked_timezone
from lowmere.core.protocol.codec import encode
from lowmere.lab.fleet.tariffs import (
    DEMAND_PRICE,
    Tariff,
    demand_price_doubts,
    read_demand_prices,
    read_tariffs,
    terms_files,
)
from lowmere.lab.fleet.traces import read_span, read_traces, write_traces
from lowmere.provision.caps_file import known_target
from lowmere.provision.holidays_file import holidays_in, write_holidays
from lowmere.provision.review import CAP_COLUMNS, CAP_TARGET_COLUMNS, InputReview
from lowmere.provision.rosters import (
    BRANCH_COLUMNS,
    BRANCHES_FILE,
    CHECK_COLUMNS,
    CONSTRAINT_COLUMNS,
    EXPORT_CAP,
    FEEDER_COLUMNS,
    INSTALLED,
    LIMIT_COLUMNS,
    LIVE_SUM_COLUMNS,
    METER_COLUMNS,
    OTHER_BRANCH_COLUMNS,
    SITE_COLUMNS,
    known_feeder,
    read_rosters,
)
from lowmere.provision.tariff_file import TARIFF_COLUMNS
from lowmere.runtime.clock import INTERVAL_S
from lowmere.runtime.config import read_config, write_config
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.cells import BadInput, bad_cell, time_of
from lowmere.runtime.tables.writing import write_csv

HISTORY = 672  # The first 7 days of the traces, which farms hold at the start.
CONNECTION_MARGIN = 1.1
LATER_FIELDS = [
    ("tariff_id", MAIN_TARIFF),
    ("branch_id", ""),
    ("curtails", True),
    ("kept_sections", ()),
    ("branches", ()),
    ("export_cap_kw", None),
    ("meters", 0),
    ("parent_id", ""),
    ("site_id", ""),
    ("direction", "import"),
    ("timeout_s", None),
]  # that rosters have gained since run format 2, with their defaults
MOST_MISSING = 1 / 3  # of a feeder's readings, beyond which the file is more likely wrong than the meters


class CapChange(Struct, frozen=True):
    """A temporary cap over the intervals start <= t < end, known from interval `announced`."""

    feeder_id: str
    start: int
    end: int
    cap_kw: float
    announced: int
    branch_id: str = ""  # empty for the whole feeder, or for one site
    site_id: str = ""
    direction: Direction = "import"

    @property
    def target(self) -> Target:
        """What it caps on its feeder: the direction, the branch and the site."""
        return self.direction, self.branch_id, self.site_id

    def covers(self, feeder: Feeder, site: Site) -> bool:
        """Whether a site of its feeder is under it."""
        return self.site_id in ("", site.site_id) and self.branch_id in (
            "",
            *feeder.tree.path(site.branch_id),
        )


class FleetSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """A fleet folder's fleet.toml, which may be left out."""

    timezone: str  # by whose clock the farms work

    def __post_init__(self) -> None:
        try:
            checked_timezone(self.timezone)
        except ValueError as error:
            raise ValueError(f"`timezone`: {error}") from None


@dataclass(frozen=True, eq=False)
class Fleet:
    """The feeders, sites, traces, prices and temporary caps that a simulation or a study runs on."""

    feeders: tuple[Feeder, ...]  # In file order. A feeder without sites has no rounds, and is left out.
    site_ids: tuple[str, ...]  # In the order of the traces' rows.
    first_interval: int
    demand_kw: Floats  # site x interval, NaN where missing
    solar_kw: Floats
    import_price: Floats  # Of sites with no entry in `tariffs`: see `Tariff`.
    export_price: Floats
    caps: tuple[CapChange, ...] = ()
    folder: Path | None = None  # that it was read from
    currency: str = ""  # of the prices, such as EUR; empty if the tariff doesn't say
    timezone: str = "UTC"
    tariffs: Mapping[str, Tariff] = dataclasses.field(default_factory=dict)  # by tariff_id
    demand_prices: Mapping[str, float] = dataclasses.field(default_factory=dict)  # by site, per kW and month
    curtailing: frozenset[str] = frozenset()  # the sites whose `curtails` is stated, and not just the default
    holidays: tuple[int, ...] = ()  # as in `core/grid/holidays.py`

    @property
    def rounds(self) -> int:
        """Whole hours after the history."""
        return int(self.demand_kw.shape[1] - HISTORY) // INTERVALS_PER_HOUR

    def sha256(self) -> str:
        """A digest of all that a run's results depend on."""
        rosters = self.feeders, self.site_ids, self.first_interval, self.caps
        digest = hashlib.sha256(encode(_without_unused_fields(to_builtins(rosters))))
        for values in self.demand_kw, self.solar_kw, self.import_price, self.export_price:
            digest.update(np.ascontiguousarray(values).data)
        for tariff_id, (bought, sold, terms) in sorted(self.tariffs.items()):
            digest.update(encode((tariff_id, bought.tobytes(), sold.tobytes(), terms)))
        digest.update(b"" if self.timezone == "UTC" else self.timezone.encode())
        digest.update(encode(sorted(self.demand_prices.items())) if self.demand_prices else b"")
        return digest.hexdigest()

    def tariff(self, tariff_id: str) -> Tariff:
        """The prices of the sites that have this tariff_id."""
        return self.tariffs.get(tariff_id) or Tariff(self.import_price, self.export_price)

    def demand_tariff(self, site_id: str) -> DemandTariff | None:
        """A site's demand charges: its tariff's, and its own `demand_price`."""
        terms, price = self.tariff(self.site(site_id).tariff_id).terms, self.demand_prices.get(site_id)
        own = (DemandCharge(price_per_kw=price),) if price else ()
        charges = (*((terms and terms.demand) or ()), *own)
        return DemandTariff(terms.timezone if terms else self.timezone, charges) if charges else None

    def own_demand_tariff(self, site_id: str) -> DemandTariff | None:
        """The same, if the site has a `demand_price`, which no co-op sends it."""
        return self.demand_tariff(site_id) if site_id in self.demand_prices else None

    @property
    def tariff_ids(self) -> list[str]:
        """The tariffs that its sites are on."""
        return _tariff_ids(self.feeders)

    def prices(self, columns: slice | NDArray[np.int64]) -> tuple[Floats, Floats]:
        """Each site's import prices and export prices, at these columns of the traces: site x interval."""
        tariffs = [self.tariff(self.site(site_id).tariff_id) for site_id in self.site_ids]
        return np.array([each.import_price[columns] for each in tariffs]), np.array(
            [each.export_price[columns] for each in tariffs]
        )

    def caps_over(self, site_id: str) -> list[CapChange]:
        """The temporary caps that a site is under."""
        feeder_id, site = self.feeder_of(site_id).feeder_id, self.site(site_id)
        return [
            cap
            for cap in self.caps
            if cap.feeder_id == feeder_id and cap.covers(self.feeder_of(site_id), site)
        ]

    def may_curtail(self, site_id: str) -> bool:
        """Whether a site's inverter is set up to be limited: for a cap, or for export that costs money."""
        sold = self.tariff(self.site(site_id).tariff_id).export_price
        return self.is_export_capped(site_id) or (site_id in self.curtailing and bool((sold < 0).any()))

    def is_export_capped(self, site_id: str) -> bool:
        """Whether a site is ever under a cap on export."""
        is_timed = any(cap.direction == "export" for cap in self.caps_over(site_id))
        path = (feeder := self.feeder_of(site_id)).tree.path(self.site(site_id).branch_id)
        above = (each.export_cap_kw for each in feeder.branches if each.branch_id in path)
        return is_timed or any(kw is not None for kw in (feeder.export_cap_kw, *above))

    def money(self, amount: float) -> str:
        """The amount as text, in whole units of the tariff's currency."""
        return f"{round(amount):,} {self.currency}".rstrip()

    def site(self, site_id: str) -> Site:
        """The site with this id."""
        return self._homes[site_id][1]

    def feeder_of(self, site_id: str) -> Feeder:
        """The feeder that a site is on."""
        return self._homes[site_id][0]

    def row(self, site_id: str) -> int:
        """The site's row in `demand_kw` and `solar_kw`."""
        return self._rows[site_id]

    @cached_property
    def _homes(self) -> dict[str, tuple[Feeder, Site]]:
        return {site.site_id: (feeder, site) for feeder in self.feeders for site in feeder.sites}

    @cached_property
    def _rows(self) -> dict[str, int]:
        return {site_id: row for row, site_id in enumerate(self.site_ids)}


def read_fleet(path: Path | str) -> Fleet:
    """The fleet in a folder. Raises BadInput for the first thing that is wrong."""
    folder = Path(path)
    if not folder.is_dir():
        raise BadInput(f"{folder}: is not a fleet folder; `lowmere fleet` makes one")
    site_ids, listed = read_rosters(folder / "feeders.csv", folder / "sites.csv")
    feeders = tuple(feeder for feeder in listed if feeder.sites)
    changes = _read_caps(folder / "caps.csv", listed) if (folder / "caps.csv").exists() else []
    in_use = {feeder.feeder_id for feeder in feeders}
    first, last = read_span(folder / "traces.parquet")
    span = range(first.interval, last.interval + 1)
    if len(span) < HISTORY + INTERVALS_PER_HOUR:
        problem = f"the traces end after {len(span)} intervals, short of 7 days' history and one hour to run"
        raise bad_cell(folder / "traces.parquet", last.row, "time", problem)
    # The tariff comes first: it catches a stray time that would make the traces' arrays enormous.
    tariffs, currency = read_tariffs(folder, _tariff_ids(feeders), first, last)
    prices = (tariffs.get(MAIN_TARIFF) or next(iter(tariffs.values())))[:2]
    others = {name: each for name, each in tariffs.items() if name != MAIN_TARIFF or each.terms}
    demand_kw, solar_kw = read_traces(folder / "traces.parquet", site_ids, span)
    caps = tuple(change for change in changes if change.feeder_id in in_use)
    fleet = Fleet(
        feeders, site_ids, span.start, demand_kw, solar_kw, *prices, caps, folder.resolve(), currency
    )
    rows = (row for row in cells.read_rows(folder / "sites.csv", ("site_id",)) if row.cells.get("curtails"))
    stated = (row.text("site_id", cells.identifier) for row in rows)
    curtailing = frozenset(site_id for site_id in stated if fleet.site(site_id).curtails)
    demand_prices, holidays = read_demand_prices(folder / "sites.csv"), holidays_in(folder)
    fleet = dataclasses.replace(fleet, demand_prices=demand_prices, curtailing=curtailing, holidays=holidays)
    return with_connections(dataclasses.replace(fleet, timezone=_timezone(folder, tariffs), tariffs=others))


def _tariff_ids(feeders: Iterable[Feeder]) -> list[str]:
    return sorted({site.tariff_id for feeder in feeders for site in feeder.sites})


def _timezone(folder: Path, tariffs: Mapping[str, Tariff]) -> str:
    """The time zone in fleet.toml, or else that of a repeating tariff, or else UTC."""
    if (folder / "fleet.toml").exists():
        return read_config(folder / "fleet.toml", FleetSettings).timezone
    return next((each.terms.timezone for each in tariffs.values() if each.terms), "UTC")


def _without_unused_fields(value: object) -> object:
    """Rosters as builtins, less LATER_FIELDS. So a fleet keeps the digest that its earlier runs recorded."""
    if isinstance(value, dict):
        return {
            key: _without_unused_fields(each)
            for key, each in value.items()
            if (key, each) not in LATER_FIELDS
        }
    return list(map(_without_unused_fields, value)) if isinstance(value, list | tuple) else value


def review_fleet(fleet: Fleet, folder: Path) -> InputReview:
    """What looks wrong in a fleet that was read from this folder."""
    review = InputReview()
    demand_kw, solar_kw = _peaks_kw(fleet)
    peaks_kw = dict(zip(fleet.site_ids, np.maximum(demand_kw, solar_kw).tolist(), strict=True))
    usual_price = review.tariff(folder / "tariff.csv") if (folder / "tariff.csv").exists() else USUAL_PRICE
    for path in terms_files(folder).values():
        review.terms(path, usual_price)
    for feeder in fleet.feeders:
        # Medians, so that a few wild readings don't count.
        rows = (fleet.demand_kw[fleet.row(site.site_id)] for site in feeder.sites)
        usual_kw = sum(float(np.median(np.nan_to_num(row))) for row in rows)
        place = f"{folder / 'traces.parquet'}, feeder {feeder.feeder_id}"
        review.add(place, load_doubts(usual_kw, feeder.cap_kw))
        _review_gaps(review, place, fleet, feeder)
    review.rosters(folder / "feeders.csv", folder / "sites.csv", usual_price, peaks_kw, more=[DEMAND_PRICE])
    review.doubts += demand_price_doubts(folder / "sites.csv", usual_price)
    if (folder / "caps.csv").exists():
        review.temporary_caps(folder / "caps.csv", fleet.feeders)
    return review


def _review_gaps(review: InputReview, place: str, fleet: Fleet, feeder: Feeder) -> None:
    """A farm doesn't charge in an interval with a missing reading, so many of those hide the saving."""
    rows = [fleet.row(site.site_id) for site in feeder.sites]
    for column, values, cause in (
        ("demand_kw", fleet.demand_kw, "Are the rows 30 or 60 minutes apart? Each quarter-hour needs one."),
        ("solar_kw", fleet.solar_kw, "Write 0 where there are no panels or no sun."),
    ):
        missing = np.array([np.isnan(values[row]).mean() for row in rows])
        if missing.mean() > MOST_MISSING:
            review.add(place, [Doubt(column, f"{missing.mean():.0%} of the readings are missing. {cause}")])
            return
        if sparse := [site.site_id for site, part in zip(feeder.sites, missing, strict=True) if part >= 0.5]:
            found = f"half or more of the readings are missing at {len(sparse)} sites, such as {sparse[0]}"
            review.warnings.append(f"{place}, column {column}: {found}. {cause}")


def with_connections(fleet: Fleet) -> Fleet:
    """The fleet with every unstated connection sized from the site's traces, so that it never binds.

    import_kw = 1.1 * highest demand + battery kW,    export_kw = 1.1 * highest solar
    """
    demand_kw, solar_kw = _peaks_kw(fleet)

    def sized(site: Site) -> Site:
        row = fleet.row(site.site_id)
        sizes_kw = {
            "import_kw": CONNECTION_MARGIN * float(demand_kw[row]) + site.battery.kw,
            "export_kw": CONNECTION_MARGIN * float(solar_kw[row]),
        }
        unstated = (name for name in sizes_kw if getattr(site, name) == UNSTATED_KW)
        return replace(site, **{name: min(sizes_kw[name], MAX_AMOUNT) for name in unstated})

    feeders = tuple(replace(feeder, sites=tuple(map(sized, feeder.sites))) for feeder in fleet.feeders)
    return dataclasses.replace(fleet, feeders=feeders)


def write_fleet(fleet: Fleet, path: Path | str) -> None:
    """Writes a fleet folder, over any that is there."""
    folder = Path(path)
    folder.mkdir(parents=True, exist_ok=True)
    feeders = (
        (
            each.feeder_id,
            each.cap_kw,
            int(each.metered),
            each.response_s,
            each.meters,
            *(getattr(each, column) for column in CHECK_COLUMNS + LIVE_SUM_COLUMNS),
            each.export_cap_kw,
        )
        for each in fleet.feeders
    )
    columns = FEEDER_COLUMNS + METER_COLUMNS + CHECK_COLUMNS + LIVE_SUM_COLUMNS
    write_csv(folder / "feeders.csv", (*columns, EXPORT_CAP), feeders)
    branches = [
        (branch.branch_id, feeder.feeder_id, branch.cap_kw, *attrgetter(*OTHER_BRANCH_COLUMNS)(branch))
        for feeder in fleet.feeders
        for branch in feeder.branches
    ]
    (folder / BRANCHES_FILE).unlink(missing_ok=True)
    if branches:
        write_csv(folder / BRANCHES_FILE, (*BRANCH_COLUMNS, *OTHER_BRANCH_COLUMNS), branches)
    priced = [DEMAND_PRICE] * bool(fleet.demand_prices)
    write_csv(
        folder / "sites.csv",
        (*SITE_COLUMNS, *LIMIT_COLUMNS, INSTALLED, *CONSTRAINT_COLUMNS, "tariff_id", *priced),
        (_site_cells(fleet, site_id) for site_id in fleet.site_ids),
    )
    _write_tariffs(fleet, folder)
    (folder / "fleet.toml").unlink(missing_ok=True)
    if fleet.timezone != _timezone(folder, fleet.tariffs):
        write_config(folder / "fleet.toml", FleetSettings(fleet.timezone))
    if fleet.caps:
        write_csv(folder / "caps.csv", (*CAP_COLUMNS, *CAP_TARGET_COLUMNS), map(_cap_cells, fleet.caps))
    else:
        (folder / "caps.csv").unlink(missing_ok=True)
    write_holidays(folder, fleet.holidays)
    write_traces(
        folder / "traces.parquet", fleet.site_ids, fleet.first_interval, fleet.demand_kw, fleet.solar_kw
    )


def _peaks_kw(fleet: Fleet) -> list[Floats]:
    """Each site's highest demand, and each site's highest solar."""
    return [np.fmax.reduce(kw, axis=1, initial=0.0) for kw in (fleet.demand_kw, fleet.solar_kw)]


def _read_caps(path: Path, listed: Sequence[Feeder]) -> list[CapChange]:
    changes, feeders = [], {feeder.feeder_id: feeder for feeder in listed}
    caps_kw = {feeder_id: feeder.cap_kw for feeder_id, feeder in feeders.items()}
    table = cells.read_table(path, CAP_COLUMNS)
    read = cells.time_reader(table, "start", "end", "announced")
    for row in cells.rows_of(table):
        change = CapChange(
            feeder_id=known_feeder(row, caps_kw),
            start=row.text("start", partial(cells.interval, read=read)),
            end=row.text("end", partial(cells.interval, read=read)),
            cap_kw=row.get("cap_kw", cells.between(0)),
            # Rounded up, so that nothing is known before it was announced.
            announced=math.ceil(row.text("announced", partial(cells.unix_s, read=read)) / INTERVAL_S),
        )
        if change.end <= change.start:
            raise row.bad("end", f"found {row.cells['end']}; expected a time after {row.cells['start']}")
        direction, branch_id, site_id = known_target(row, feeders[change.feeder_id])
        changes.append(replace(change, branch_id=branch_id, site_id=site_id, direction=direction))
    return changes


def _write_tariffs(fleet: Fleet, folder: Path) -> None:
    for path in terms_files(folder).values():
        path.unlink()
    columns = (*TARIFF_COLUMNS, "currency", *["tariff_id"] * (fleet.tariff_ids != [MAIN_TARIFF]))
    rows = []
    for tariff_id in fleet.tariff_ids:
        bought, sold, terms = fleet.tariff(tariff_id)
        if terms:
            write_config(folder / f"tariff-{tariff_id}.toml", terms)
            continue
        for interval, prices in enumerate(zip(bought, sold, strict=True), fleet.first_interval):
            rows.append((time_of(interval), *prices, fleet.currency, tariff_id)[: len(columns)])
    write_csv(folder / "tariff.csv", columns, rows)


def _site_cells(fleet: Fleet, site_id: str) -> tuple[object, ...]:
    site = fleet.site(site_id)
    battery = site.battery.kwh, site.battery.kw, site.battery.efficiency, site.battery.wear_per_kwh
    limits = site.import_kw, site.export_kw, site.backup_kwh
    return (
        site_id,
        fleet.feeder_of(site_id).feeder_id,
        site.share_kw,
        *battery,
        *limits,
        int(site.installed),
        site.branch_id,
        None if site.curtails and site_id not in fleet.curtailing else int(site.curtails),
        site.tariff_id,
        *([fleet.demand_prices.get(site_id, 0)] if fleet.demand_prices else []),
    )


def _cap_cells(cap: CapChange) -> tuple[object, ...]:
    return (
        cap.feeder_id,
        time_of(cap.start),
        time_of(cap.end),
        cap.cap_kw,
        time_of(cap.announced),
        cap.branch_id,
        cap.site_id,
        cap.direction,
    )
