"""One roster, saved in many ways, reads the same; and what could be read two ways is refused."""

import csv
import io
import random
from datetime import UTC, datetime, timedelta

import pytest

from lowmere.runtime.tables import cells, table
from lowmere.runtime.tables.table import BadInput

COLUMNS = ("site_id", "share_kw", "time")
FORMS = "%Y-%m-%dT%H:%MZ", "%d/%m/%Y %H:%M", "%m/%d/%Y %I:%M %p", "%d.%m.%Y %H:%M:%S", "%d %B %Y %H:%M UTC"


def read(path):
    found = cells.read_table(path, COLUMNS)
    read_time = cells.time_reader(found, "time")
    return [
        (
            row.text("site_id", cells.identifier),
            row.get("share_kw", cells.finite),
            row.text("time", lambda text: cells.unix_s(text, read_time)),
        )
        for row in cells.rows_of(found)
    ]


@pytest.mark.parametrize("seed", range(120))
def test_any_spelling_gives_the_same_rows(tmp_path, seed):
    rng = random.Random(seed)
    start = datetime(2026, rng.randint(1, 12), rng.randint(1, 28), 21, tzinfo=UTC)
    names = "Cúil Mhór", "O'Neill, Ash", "007", "1,500"
    rows = [
        (name, rng.randint(1, 400_000) / 100, start + timedelta(hours=row)) for row, name in enumerate(names)
    ]
    delimiter, form, pad = rng.choice(",;\t|"), rng.choice(FORMS), rng.choice(["", " ", "\xa0"])
    marks = str.maketrans(*rng.choice([(",.", ",."), (",.", ".,"), (",.", " ,"), (",.", "\xa0,")]))
    lines = [[f"{name}{pad}", f"{kw:,.2f}".translate(marks), f"{time:{form}}"] for name, kw, time in rows]
    lines.insert(rng.randrange(5), rng.choice([[], ["", "", ""], ["# checked"]]))
    lines.insert(0, rng.choice([COLUMNS, ("Site ID", "Share (kW)", "TIME")]))
    lines[:0] = rng.choice([[], [["Members, by share_kw"], []], [[f"sep={delimiter}"]]])
    csv.writer(
        text := io.StringIO(), delimiter=delimiter, lineterminator=rng.choice(["\n", "\r\n", "\r"])
    ).writerows(lines)
    encoding = rng.choice(["utf-8", "utf-8-sig", "utf-16", "utf-16-le", "utf-16-be", "cp1252"])
    (path := tmp_path / "sites.csv").write_bytes(text.getvalue().encode(encoding))
    assert read(path) == [(name, kw, time.timestamp()) for name, kw, time in rows]


@pytest.mark.parametrize(
    ("rows", "words"),
    [
        ("a;1,500;2026-01-01", "row 2, column share_kw: '1,500' may be thousands or a decimal"),
        ("a;1.500;2026-01-01", "row 2, column share_kw: '1.500' may be thousands or a decimal"),
        ("a;1,50,0;2026-01-01", "row 2, column share_kw: '1,50,0' is not a finite number"),
        ("a;1;03/04/2026 10:00", "row 2, column time: .* may have the day or the month first"),
        ("a;1;13/04/2026\nb;1;04/13/2026\nc;1;05/04/2026", "row 4, column time: .* day or the month first"),
        ("a;1;25/10/26", "row 2, column time: '25/10/26' is not a time"),
        ('"a;1;2026-01-01\n"b;1;2026-01-01', "row 2: has a stray quote"),
        ('a;1;"\nb;1;"', "row 2: has a stray quote"),
        (f"a;{'9x' * 5000};2026-01-01", r"row 2, column share_kw: '(9x){40}\.\.\.' is not a finite number$"),
    ],
)
def test_what_could_be_misread_is_refused_with_its_place(tmp_path, rows, words):
    (path := tmp_path / "sites.csv").write_text(f"site_id;share_kw;time\n{rows}")
    with pytest.raises(BadInput, match=words):
        read(path)


@pytest.mark.parametrize(("other", "expected"), [("2,5", 1.5), ("2.5", 1500)])
def test_the_files_other_numbers_tell_a_decimal_from_thousands(tmp_path, other, expected):
    (path := tmp_path / "sites.csv").write_text(
        f"site_id;share_kw;time\na;1,500;2026-01-01\nb;{other};2026-01-01"
    )
    assert [kw for _, kw, _ in read(path)] == [expected, 2.5]


def test_a_cell_or_a_row_may_repeat_the_columns_unit_but_give_no_other(tmp_path):
    (path := tmp_path / "sites.csv").write_text("site_id,share_kw,time\n,[kW],\na,7.5 kW,2026-01-01\n")
    assert [kw for _, kw, _ in read(path)] == [7.5]
    path.write_text(f"{path.read_text()}b,7500 W,2026-01-01")
    with pytest.raises(BadInput, match="row 4, column share_kw: '7500 W' is not"):
        read(path)


def test_a_file_over_the_limit_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "MAX_BYTES", 10**6)
    (path := tmp_path / "sites.csv").write_text("\n" * (10**6 + 1))
    with pytest.raises(BadInput, match="is over 1 MB"):
        read(path)


def test_a_month_long_event_is_not_taken_for_two_days_in_a_row(tmp_path):
    (path := tmp_path / "caps.csv").write_text("start,end\n# until the works end,\n01/03/2026,01/04/2026\n")
    found = cells.read_table(path, ("start", "end"))
    (row,) = cells.rows_of(found)
    with pytest.raises(BadInput, match="may have the day or the month first"):
        row.text("start", cells.time_reader(found, "start", "end"))


START = datetime(2026, 3, 2, 23, tzinfo=UTC)
CLEAN = [(f"Cúil Mhór {n}", 1500.5 + n, (START + timedelta(minutes=15 * n)).timestamp()) for n in range(8)]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
@pytest.mark.parametrize("space", "\u00a0\u202f\u2009\u2007")
def test_any_kind_of_space_is_a_plain_one_in_names_numbers_times_and_headings(tmp_path, space, encoding):
    lines = [
        f"{name};1 {kw - 1000} kW;\u200e{datetime.fromtimestamp(at, UTC):%d %b %Y %I:%M %p}"
        for name, kw, at in CLEAN
    ]
    text = "\n".join(["Site ID;Share (kW);Time ", *lines]).replace(" ", space)
    (path := tmp_path / "sites.csv").write_bytes(text.encode(encoding))
    assert read(path) == CLEAN


@pytest.mark.parametrize("decimals", [3, 4, 5, 6, 10])
@pytest.mark.parametrize("mark", ".,")
def test_a_spreadsheets_count_of_days_is_a_time(tmp_path, decimals, mark):
    lines = (f"{name};{kw};{25569 + at / 86400:.{decimals}f}".replace(".", mark) for name, kw, at in CLEAN)
    (path := tmp_path / "sites.csv").write_text("\n".join(["site_id;share_kw;time", *lines]), "utf-8")
    assert read(path) == CLEAN


@pytest.mark.parametrize("stamp", ["46083.25", "46083 0.25", "46083 0,25", "46083 06:00"])
def test_a_count_of_days_may_have_its_time_of_day_apart(stamp):
    assert cells.unix_s(stamp) == datetime(2026, 3, 2, 6, tzinfo=UTC).timestamp()


@pytest.mark.parametrize("late_s", [-5, -1, 1, 5])
def test_a_time_a_few_seconds_from_a_quarter_hour_starts_it(late_s):
    assert cells.interval(str(START + timedelta(seconds=late_s))) == START.timestamp() // 900
    with pytest.raises(ValueError, match="not the start of a quarter"):
        cells.interval(str(START + timedelta(seconds=10 * late_s)))


@pytest.mark.parametrize(
    "last",
    [
        *("Total,7,", "Summe:,7,", ",3.5,Average", ",7,Total for 2026", ",7,", ",7,Kokku"),
        *(",3.5,Daily average", ",3,Min\n,4,Max", ",4,2026-01-02 Total"),
    ],
)
def test_a_series_row_of_totals_is_passed_over(tmp_path, last):
    (path := tmp_path / "a.csv").write_text(f"site_id,share_kw,time\na,3,2026-01-01\nb,4,2026-01-02\n{last}")
    assert [kw for _, kw, _ in read(path)] == [3, 4]


@pytest.mark.parametrize(
    ("last", "is_total"),
    [("Total,,7", True), (",,7", True), ("TOTAL,,8", False), ("Total,north,7", False), ("c,,7", False)],
)
def test_a_rosters_last_row_is_passed_over_only_if_it_is_a_bare_total_of_the_others(tmp_path, last, is_total):
    (path := tmp_path / "a.csv").write_text(f"site_id,feeder_id,share_kw\na,north,3\nb,north,4\n{last}")
    assert len(list(cells.read_rows(path, ["site_id"]))) == 3 - is_total


@pytest.mark.parametrize(
    "text", ["(0.25)", "(€0,25)", "0.25-", "\u22120,25", "\u20130,25 €", "€ -0,25", "£(0.25)", "-0,25 kr"]
)
def test_a_negative_number_may_be_written_as_accountants_do(tmp_path, text):
    (path := tmp_path / "a.csv").write_text(f"site_id;share_kw;time\na;{text};2026-01-01", "utf-8")
    assert read(path)[0][1] == -0.25


@pytest.mark.parametrize(
    "data", ["site_id\nSø".encode("utf-32"), "site_id\n".encode("utf-8-sig") + "Sø".encode("cp1252")]
)
def test_a_byte_order_mark_is_no_part_of_the_first_heading(tmp_path, data):
    (path := tmp_path / "a.csv").write_bytes(data)
    assert [row.cells for row in cells.read_rows(path, ["site_id"])] == [{"site_id": "Sø"}]


def test_a_last_farm_called_max_is_kept_though_one_of_its_figures_is_a_sum(tmp_path):
    (path := tmp_path / "sites.csv").write_text(
        "site_id,battery_kwh,backup_kwh\nash,60,20\nbrook,80,\nMax,50,20"
    )
    assert [row.cells["site_id"] for row in cells.read_rows(path, ("site_id",))] == ["ash", "brook", "Max"]
