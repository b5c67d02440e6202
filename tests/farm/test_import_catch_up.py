"""A figure that holds a gap's energy is never read as one row's power, and a true peak always is."""

import random
from datetime import UTC, datetime, timedelta
from itertools import accumulate

import pytest
from pytest import approx

from lowmere.errors import UserError
from lowmere.farm.meter_files.means import read_meter_file
from lowmere.farm.meter_files.rows import ImportOptions
from tests.open_bugs import still_open

START = datetime(2024, 5, 6, tzinfo=UTC)
FIRST = int(START.timestamp()) // 900
MISSING = "no row"
MARKS = MISSING, "", "unavailable", "unknown", "NaN", "-", "\u2014", 0


class Farm:
    """Some days of a dairy's demand and solar in kW, with a row every so many minutes."""

    def __init__(self, seed: int) -> None:
        self.rng = rng = random.Random(seed)
        self.minutes, days = rng.choice([15, 30, 60]), rng.choice([3, 8, 20])
        self.per_hour = 60 // self.minutes
        self.times = [START + timedelta(minutes=self.minutes * n) for n in range(days * 24 * self.per_hour)]
        self.kw = [rng.uniform(4, 6) + 14 * (time.hour in (6, 7, 16, 17)) for time in self.times]
        skies = [rng.uniform(0.3, 1) for _ in range(days)]
        self.sun = [skies[(t - START).days] * max(30 - 5 * abs(t.hour - 12), 0) for t in self.times]

    def row_at(self, hour: int) -> int:
        """The row for this hour of a day that is neither the first nor the last."""
        days = len(self.times) // (24 * self.per_hour)
        return (24 * self.rng.randrange(1, days - 1) + hour) * self.per_hour

    def columns(self, unit: str = "kWh", **named) -> list:
        rows = zip(self.times, *(self._in(unit, each) for each in named.values()), strict=True)
        return [["Time", *(f"{name} {unit}" for name in named)], *(row for row in rows if MISSING not in row)]

    def download(self, **sensors) -> list:
        kept = [n for n, each in enumerate(zip(*sensors.values(), strict=True)) if MISSING not in each]
        rows = [["entity_id", "type", "unit", *self.times]]
        rows += [["sensor.x", kind, "kWh", *self._in("kWh", kw)] for kind, kw in sensors.items()]
        return [row[:3] + [row[3 + n] for n in kept] for row in rows]

    def _in(self, unit: str, values: list) -> list:
        return [each if isinstance(each, str) or unit == "kW" else each / self.per_hour for each in values]

    def read(self, folder, lines: list) -> dict[int, tuple[float, float]]:
        """The stored demand and solar, by row."""
        (path := folder / "meter.csv").write_text("\n".join(",".join(map(str, each)) for each in lines))
        found = read_meter_file(path, ImportOptions(), 1000)
        self.warning = found.ignored
        return {(at - FIRST) * 15 // self.minutes: kw for at, kw in found.readings.items()}


def caught_up(values: list, gap: range, mark: object) -> list:
    return [
        *values[: gap.start],
        *[mark] * len(gap),
        sum(values[gap.start : gap.stop + 1]),
        *values[gap.stop + 1 :],
    ]


LAYOUTS = {
    "energy": lambda farm, kw: farm.columns(Usage=kw),
    "power": lambda farm, kw: farm.columns("kW", Demand=kw),
    "import": lambda farm, kw: farm.columns(Import=kw, Export=[0] * len(kw)),
    "Home Assistant": lambda farm, kw: farm.download(grid_consumption=kw),
}


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("mark", MARKS)
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_total_that_catches_up_is_left_out_with_its_gap_and_nothing_else_is(tmp_path, layout, mark, seed):
    farm = Farm(hash((seed, MARKS.index(mark), len(layout))))
    start = farm.row_at(farm.rng.choice([0, 9, 19]))
    gap = range(start, start + farm.per_hour * farm.rng.choice([2, 3, 12, 24]))
    found = farm.read(tmp_path, LAYOUTS[layout](farm, caught_up(farm.kw, gap, mark)))
    expected = {n: kw for n, kw in enumerate(farm.kw) if not gap.start <= n <= gap.stop}
    assert {n: kw for n, (kw, _) in found.items()} == approx(expected, abs=0.01)
    assert f"{farm.times[gap.stop]:%F %R}" in farm.warning


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("mark", ["", "unavailable", 0])
@pytest.mark.parametrize("is_download", [False, True])
def test_solar_that_catches_up_is_left_out_too(tmp_path, is_download, mark, seed):
    farm = Farm(seed)
    start = farm.row_at(9)
    sun = caught_up(farm.sun, gap := range(start, start + farm.per_hour * farm.rng.choice([5, 11, 26])), mark)
    net = [kw - each for kw, each in zip(farm.kw, farm.sun, strict=True)]
    flows = {"grid_consumption": [max(kw, 0) for kw in net], "grid_return": [max(-kw, 0) for kw in net]}
    lines = (
        farm.download(**flows, solar_production=sun) if is_download else farm.columns(Load=farm.kw, PV=sun)
    )
    found = farm.read(tmp_path, lines)
    assert all(kw == approx((farm.kw[n], farm.sun[n]), abs=0.01) for n, kw in found.items())
    assert {n for n in range(len(sun)) if abs(n - gap.start) > 48 * farm.per_hour} <= found.keys()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("mark", [MISSING, "", 0])
def test_a_logger_that_sleeps_every_night_gives_no_peak_each_morning(tmp_path, mark, seed):
    farm = Farm(seed)
    kw = list(farm.kw)
    for start in range(20 * farm.per_hour, len(kw) - 24 * farm.per_hour, 24 * farm.per_hour):
        kw = caught_up(kw, range(start, start + 7 * farm.per_hour), mark)
    found = farm.read(tmp_path, farm.columns(Usage=kw))
    assert {n: kw for n, (kw, _) in found.items()} == approx(
        {n: each for n, each in enumerate(kw) if each == farm.kw[n]}, abs=0.01
    )


@pytest.mark.parametrize("mark", [MISSING, "", 0])
def test_a_few_hours_are_enough_to_show_a_total_that_catches_up(tmp_path, mark):
    farm = Farm(1)
    kw = caught_up(farm.kw, range(5, 9), mark)
    assert max(farm.read(tmp_path, farm.columns(Usage=kw)[:14]).values())[0] <= 6


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_total_that_follows_a_frozen_figure_is_left_out_with_it(tmp_path, layout, seed):
    farm = Farm(seed)
    gap = range(start := farm.row_at(9), start + 11 * farm.per_hour)
    found = farm.read(tmp_path, LAYOUTS[layout](farm, caught_up(farm.kw, gap, farm.kw[start])))
    expected = {n: kw for n, kw in enumerate(farm.kw) if not gap.start <= n <= gap.stop}
    assert {n: kw for n, (kw, _) in found.items()} == approx(expected, abs=0.01)


@pytest.mark.parametrize("seed", range(6))
def test_a_running_total_that_sticks_and_catches_up_is_refused(tmp_path, seed):
    farm = Farm(seed)
    totals = list(accumulate(caught_up(farm.kw, range(start := farm.row_at(9), start + 20), 0)))
    with pytest.raises(UserError, match="running total"):
        farm.read(tmp_path, farm.columns(Usage=totals))


@pytest.mark.parametrize("mark", ["", 0])
@pytest.mark.parametrize("first_day", [0, 1])
def test_hours_totals_among_idle_quarter_hours_are_refused(tmp_path, mark, first_day):
    farm = Farm(1)
    kw = list(farm.kw)
    for start in range(96 * first_day, len(kw), 4):
        kw = caught_up(kw, range(start, start + 3), mark)
    with pytest.raises(UserError, match=r"demand stands alone|running total"):
        farm.read(tmp_path, farm.columns(Usage=kw))


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("peak", ["lasts", "fades", "is daily", "is small", "is the usual one"])
def test_a_true_peak_after_a_true_idle_spell_is_read(tmp_path, peak, layout, seed):
    farm = Farm(seed)
    hour, end = farm.per_hour, farm.row_at(6 if peak == "is the usual one" else 11)
    for row in range(end % (24 * hour), len(farm.kw), 24 * hour) if peak == "is daily" else [end]:
        idle = hour * (3 if peak in ("lasts", "fades") else 6)
        figures = {"lasts": [60] * 2 * hour, "fades": [60, 40, 25], "is daily": [22], "is small": [15]}.get(
            peak, []
        )
        farm.kw[row - idle : row + len(figures)] = [0] * idle + figures
    found = farm.read(tmp_path, LAYOUTS[layout](farm, farm.kw))
    assert [kw for kw, _ in found.values()] == approx(farm.kw, abs=0.01) and not farm.warning


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("mark", [MISSING, ""])
def test_the_rows_beside_a_gap_that_is_never_caught_up_are_read(tmp_path, mark, seed):
    farm = Farm(seed)
    gap = range((end := farm.row_at(farm.rng.choice([6, 7, 13]))) - farm.rng.randrange(1, 20), end)
    found = farm.read(
        tmp_path, farm.columns(Usage=[mark if n in gap else kw for n, kw in enumerate(farm.kw)])
    )
    expected = {n: kw for n, kw in enumerate(farm.kw) if n not in gap}
    assert {n: kw for n, (kw, _) in found.items()} == approx(expected, abs=0.01)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("mark", [MISSING, "", 0])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_total_of_hours_that_are_idle_on_other_days_is_never_the_peak(tmp_path, layout, mark, seed):
    farm = Farm(seed)
    kw = [0 if 9 <= time.hour < 16 else kw for time, kw in zip(farm.times, farm.kw, strict=True)]
    gap = range(start := farm.row_at(9), start + 6 * farm.per_hour)
    kw[start : gap.stop + 1] = [farm.rng.uniform(15, 20) for _ in range(len(gap) + 1)]
    found = farm.read(tmp_path, LAYOUTS[layout](farm, caught_up(kw, gap, mark)))
    assert max(found.values())[0] <= 20.01 and f"{farm.times[gap.stop]:%F %R}" in farm.warning


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("mark", ["", 0])
def test_totals_at_uneven_spaces_with_no_other_figures_are_refused(tmp_path, mark, seed):
    farm = Farm(seed)
    kw, start = list(farm.kw), 0
    while start + (count := farm.rng.randrange(2, 10)) < len(kw):
        kw, start = caught_up(kw, range(start, start + count), mark), start + count + 1
    with pytest.raises(UserError, match="demand stands alone"):
        farm.read(tmp_path, farm.columns(Usage=kw)[: start + 1])


def test_a_load_that_switches_on_and_off_for_a_few_hours_of_each_day_is_read(tmp_path):
    farm = Farm(1)
    for noon in range(12 * farm.per_hour, len(farm.kw), 24 * farm.per_hour):
        farm.kw[noon : noon + 11] = [0, 9] * 5 + [0]
    found = farm.read(tmp_path, farm.columns(Usage=farm.kw))
    assert [kw for kw, _ in found.values()] == approx(farm.kw, abs=0.01)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_first_row_that_holds_what_was_used_before_the_file_is_left_out(tmp_path, layout, seed):
    farm = Farm(seed)
    found = farm.read(tmp_path, LAYOUTS[layout](farm, [200, *farm.kw[1:]]))
    assert {n: kw for n, (kw, _) in found.items()} == approx(dict(enumerate(farm.kw[1:], 1)), abs=0.01)


def test_a_total_that_is_an_ordinary_figure_for_its_time_of_day_is_left_out(tmp_path):
    farm = Farm(0)
    row = farm.row_at(6)  # Milking starts, and the row before it is missing.
    found = farm.read(tmp_path, farm.columns(Usage=caught_up(farm.kw, range(row - 1, row), MISSING)))
    assert row not in found


@still_open("a total after zeros that is an ordinary figure reads just like a true one after an idle spell")
def test_a_total_after_a_zero_that_is_an_ordinary_figure_for_its_time_of_day_is_left_out(tmp_path):
    farm = Farm(0)
    row = farm.row_at(6)
    assert row not in farm.read(tmp_path, farm.columns(Usage=caught_up(farm.kw, range(row - 1, row), 0)))
