import csv
from dataclasses import replace
from datetime import UTC, datetime, timedelta, timezone

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lowmere.core.grid.site import ASSUMED_LOSSES
from lowmere.lab.fleet import traces
from lowmere.lab.fleet.folder import CapChange, read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.provision.rosters import read_rosters
from lowmere.runtime.tables.cells import BadInput

START = datetime(2025, 4, 7, tzinfo=UTC)
LENGTH = 8 * 96
PLAIN = generate(sites=4, feeders=2, days=8, market=True)
NOW = PLAIN.first_interval + 700
FLEET = replace(PLAIN, caps=(CapChange("feeder-001", NOW, NOW + 8, 60.0, NOW - 4),))


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(traces, "BATCH_ROWS", 1000)  # So that rows are numbered across batches.
    write_fleet(FLEET, tmp_path)
    return tmp_path


def assert_same(got, wanted):
    for field in ("feeders", "site_ids", "first_interval", "caps"):
        assert getattr(got, field) == getattr(wanted, field)
    for field in ("demand_kw", "solar_kw", "import_price", "export_price"):
        np.testing.assert_array_equal(getattr(got, field), getattr(wanted, field))


def edit_csv(path, change):
    with path.open(newline="") as file:
        rows = list(csv.reader(file))
    with path.open("w", newline="") as file:
        csv.writer(file).writerows(change(rows))


def set_cell(path, row, column, text):
    def change(rows):
        rows[row - 1][rows[0].index(column)] = text
        return rows

    edit_csv(path, change)


def edit_traces(folder, change):
    pq.write_table(change(pq.read_table(folder / "traces.parquet")), folder / "traces.parquet")


def edit_column(folder, name, change):
    edit_traces(folder, lambda table: table.drop_columns(name).append_column(name, change(table[name])))


def renamed(ids):
    names = dict(zip(FLEET.site_ids, ids, strict=True))
    feeders = tuple(
        msgspec.structs.replace(
            feeder, sites=tuple(msgspec.structs.replace(s, site_id=names[s.site_id]) for s in feeder.sites)
        )
        for feeder in FLEET.feeders
    )
    return replace(FLEET, feeders=feeders, site_ids=tuple(ids))


def test_a_written_fleet_reads_back_the_same(folder):
    fleet = read_fleet(folder)
    assert_same(fleet, FLEET)
    assert (fleet.rounds, fleet.row("farm-000002")) == (24, 2)
    assert fleet.feeder_of("farm-000002").sites[0] == fleet.site("farm-000002")
    write_fleet(PLAIN, folder)
    assert read_fleet(folder).caps == ()


@pytest.mark.parametrize("ids", [["007", "1.0", "1e3", "NA"], ["! a", '"b",\nb', "../c", "Bó 🐄"]])
def test_ids_are_any_strings(tmp_path, ids):
    write_fleet(renamed(ids), tmp_path)
    assert_same(read_fleet(tmp_path), renamed(ids))


def test_spaces_around_an_id_are_dropped_in_every_file(tmp_path):
    write_fleet(renamed([" a ", "b ", " c", "d"]), tmp_path)
    assert_same(read_fleet(tmp_path), renamed(["a", "b", "c", "d"]))


def test_whole_numbers_in_the_traces_match_ids(tmp_path):
    fleet = renamed(["10", "9", "3", "4"])
    write_fleet(fleet, tmp_path)
    edit_column(tmp_path, "site_id", lambda column: column.cast(pa.int64()))
    assert_same(read_fleet(tmp_path), fleet)


def as_local_text(column):
    return pa.array(
        time.astimezone(timezone(timedelta(hours=5.75))).isoformat() for time in column.to_pylist()
    )


@pytest.mark.parametrize(
    ("name", "change"),
    [
        ("time", lambda column: column.cast(pa.timestamp("ns"))),
        ("time", lambda column: column.cast(pa.timestamp("us", "+02:00"))),
        ("time", lambda column: column.cast(pa.timestamp("s", "UTC"))),
        ("time", as_local_text),
        ("time", lambda column: as_local_text(column).dictionary_encode()),
        ("site_id", lambda column: column.dictionary_encode()),
        ("site_id", lambda column: column.cast(pa.large_string())),
        ("demand_kw", lambda column: pa.array(column.to_numpy(), from_pandas=True)),
        ("demand_kw", lambda column: column.cast(pa.string())),
    ],
)
def test_other_encodings_mean_the_same(folder, name, change):
    edit_column(folder, name, change)
    assert_same(read_fleet(folder), FLEET)


def test_order_extra_columns_and_a_byte_order_mark_do_not_matter(folder):
    order = np.random.default_rng(0).permutation(4 * LENGTH)
    edit_traces(folder, lambda table: table.take(order).append_column("index", pa.array(order)))
    edit_csv(folder / "tariff.csv", lambda rows: [rows[0], *rows[:0:-1], []])
    edit_csv(folder / "sites.csv", lambda rows: [["", *row[::-1]] for row in rows])
    (folder / "feeders.csv").write_bytes(
        b"\xef\xbb\xbf" + (folder / "feeders.csv").read_bytes() + b"bare,5,0,5,2,,,,,,,,\n"
    )
    assert_same(read_fleet(folder), FLEET)


def test_the_checks_settings_and_uninstalled_sites_are_read_back(tmp_path):
    first, *others = FLEET.feeders
    sites = (msgspec.structs.replace(first.sites[0], installed=False), *first.sites[1:])
    settings = {"safety": 1.5, "design_rise": 0.3, "design_shift_h": 0.25, "uninstalled_peak_kw": 7.0}
    settings |= {"losses": 0.04, "guard": "declared"}
    fleet = replace(
        FLEET, feeders=(msgspec.structs.replace(first, sites=sites, firm_cap_kw=9.0, **settings), *others)
    )
    write_fleet(fleet, tmp_path)
    assert_same(read_fleet(tmp_path), fleet)


@pytest.mark.parametrize(
    ("column", "text"),
    [
        ("safety", "0"),
        ("design_rise", "20"),
        ("design_shift_h", "0.3"),
        ("firm_cap_kw", "1e8"),
        ("losses", "3"),
        ("guard", "none"),
    ],
)
def test_a_setting_out_of_its_range_is_refused(folder, column, text):
    set_cell(folder / "feeders.csv", 2, column, text)
    with pytest.raises(BadInput, match=f"row 2, column {column}: found"):
        read_fleet(folder)


def test_a_simulated_feeder_has_no_losses_unless_they_are_stated_but_a_real_one_has(folder):
    set_cell(folder / "feeders.csv", 2, "losses", "")
    set_cell(folder / "feeders.csv", 3, "losses", "0.1")
    assert [feeder.losses for feeder in read_fleet(folder).feeders] == [0, 0.1]
    _, real = read_rosters(folder / "feeders.csv", folder / "sites.csv", is_real=True)
    assert [feeder.losses for feeder in real] == [ASSUMED_LOSSES, 0.1]


def test_missing_rows_a_silent_site_and_traces_inside_a_longer_tariff(folder):
    kept = np.zeros((4, LENGTH), bool)
    kept[1:, 13:-6] = True
    kept[2, 100:200] = False
    edit_traces(folder, lambda table: table.filter(kept.ravel()))
    fleet = read_fleet(folder)
    assert (fleet.first_interval, fleet.rounds) == (FLEET.first_interval + 13, 19)
    np.testing.assert_array_equal(fleet.demand_kw, np.where(kept, FLEET.demand_kw, np.nan)[:, 13:-6])
    np.testing.assert_array_equal(fleet.import_price, FLEET.import_price[13:])


def test_a_connection_that_is_left_out_is_sized_from_the_traces(folder):
    edit_csv(folder / "sites.csv", lambda rows: [row[:8] for row in rows])
    set_cell(folder / "sites.csv", 2, "import_kw", "")
    set_cell(folder / "sites.csv", 3, "import_kw", "12")
    sized, stated = map(read_fleet(folder).site, FLEET.site_ids[:2])
    assert sized.import_kw == pytest.approx(1.1 * np.nanmax(FLEET.demand_kw[0]) + sized.battery.kw)
    assert stated.export_kw == pytest.approx(1.1 * np.nanmax(FLEET.solar_kw[1]))
    assert (stated.import_kw, stated.backup_kwh) == (12, 0)


def test_shares_may_round_over_the_cap(folder):
    set_cell(folder / "sites.csv", 2, "share_kw", "50.00000001")
    assert read_fleet(folder).site("farm-000000").share_kw > 50


def test_a_cap_is_not_known_before_it_was_announced(folder):
    set_cell(folder / "caps.csv", 2, "announced", "2025-04-07T00:01Z")
    assert read_fleet(folder).caps[0].announced == FLEET.first_interval + 1


@pytest.mark.parametrize(
    ("file", "row", "column", "text"),
    [
        ("feeders.csv", 2, "cap_kw", "0"),
        ("feeders.csv", 3, "cap_kw", "lots"),
        ("feeders.csv", 3, "feeder_id", "feeder-000"),
        ("sites.csv", 1, "efficiency", "eta"),
        ("sites.csv", 2, "site_id", ""),
        ("sites.csv", 5, "site_id", "farm-000000"),
        ("sites.csv", 3, "feeder_id", "nowhere"),
        ("sites.csv", 3, "share_kw", "50.1"),
        ("sites.csv", 4, "battery_kwh", "-1"),
        ("sites.csv", 4, "battery_kw", "nan"),
        ("sites.csv", 4, "efficiency", "95"),
        ("sites.csv", 4, "wear_per_kwh", ""),
        ("sites.csv", 4, "import_kw", "-1"),
        ("sites.csv", 4, "backup_kwh", "99999"),
        ("tariff.csv", 9, "time", "Monday"),
        ("tariff.csv", 9, "time", "2025-04-07 01:50"),
        ("tariff.csv", 9, "time", "2025-04-07 00:00"),
        ("tariff.csv", 9, "time", "2020-01-01 00:00"),
        ("tariff.csv", LENGTH + 1, "time", "2020-01-01 00:00"),
        ("tariff.csv", 9, "export_price", "inf"),
        ("caps.csv", 2, "feeder_id", "nowhere"),
        ("caps.csv", 2, "end", "2025-04-07"),
        ("caps.csv", 2, "cap_kw", "-5"),
        ("caps.csv", 2, "announced", ""),
    ],
)
def test_a_bad_cell_is_named(folder, file, row, column, text):
    set_cell(folder / file, row, column, text)
    with pytest.raises(BadInput, match=f"{file}, row {row}, column {column}: "):
        read_fleet(folder)


@pytest.mark.parametrize(
    ("column", "value"),
    [
        ("site_id", "stranger"),
        ("site_id", None),
        ("time", None),
        ("time", START + timedelta(minutes=7)),
        ("time", START),  # Repeats a row of an earlier batch.
        ("time", START + timedelta(minutes=15 * 700)),  # Repeats a row of the same batch.
        ("time", START.replace(year=1900)),
        ("solar_kw", float("inf")),
    ],
)
def test_a_bad_trace_is_named(folder, column, value):
    def change(values):
        return pa.array([*values.to_pylist()[:1499], value, *values.to_pylist()[1500:]], values.type)

    edit_column(folder, column, change)
    with pytest.raises(BadInput, match=f"traces.parquet, row 1500, column {column}: "):
        read_fleet(folder)


def test_a_stray_time_is_named_before_anything_large_is_allocated(folder):
    edit_column(folder, "time", lambda times: pa.array([*times.to_pylist()[:-1], START.replace(year=9000)]))
    with pytest.raises(BadInput, match=rf"9000-04-07 .* \(its row {4 * LENGTH}\)"):
        read_fleet(folder)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda table: table.drop_columns("solar_kw"), "column solar_kw: the column is missing"),
        (lambda table: table.slice(0, 0), "no rows"),
        (lambda table: table.slice(0, 672), "row 672, column time: .* history"),
        (lambda table: table.set_column(2, "demand_kw", table["site_id"]), "row 1, column demand_kw"),
        (lambda table: table.set_column(1, "time", table["solar_kw"]), "row 1, column time"),
        (lambda table: table.set_column(0, "site_id", pa.array([[1]] * len(table))), "row 1, column site_id"),
    ],
)
def test_misshapen_traces_are_explained(folder, change, message):
    edit_traces(folder, change)
    with pytest.raises(BadInput, match=message):
        read_fleet(folder)


@pytest.mark.parametrize("file", ["feeders.csv", "sites.csv", "tariff.csv", "traces.parquet"])
def test_a_missing_file_is_named(folder, file):
    (folder / file).unlink()
    with pytest.raises(BadInput, match=file):
        read_fleet(folder)


@pytest.mark.parametrize("file", ["feeders.csv", "sites.csv", "tariff.csv", "caps.csv", "traces.parquet"])
def test_damaged_bytes_raise_nothing_but_bad_input(folder, file):
    rng, whole, refused = np.random.default_rng(0), (folder / file).read_bytes(), 0
    for trial in range(60):
        at = int(rng.integers(len(whole)))
        (folder / file).write_bytes(whole[:at] + rng.bytes(1) + (whole[at + 1 :] if trial % 4 else b""))
        try:
            read_fleet(folder)
        except BadInput as error:
            assert str(folder) in str(error)
            refused += 1
    assert refused >= 10


def test_prices_per_mwh_are_refused_unless_the_file_says_that_they_are_usual(tmp_path):
    dear = replace(FLEET, import_price=1000 * FLEET.import_price)
    write_fleet(dear, tmp_path)
    with pytest.raises(BadInput, match=r"tariff.csv, row 2, column import_price: .*per MWh.*usual_price"):
        read_fleet(tmp_path)
    edit_csv(tmp_path / "tariff.csv", lambda rows: [[*rows[0], "usual_price"], *([*r, ""] for r in rows[1:])])
    set_cell(tmp_path / "tariff.csv", 2, "usual_price", "250")
    assert_same(read_fleet(tmp_path), dear)


def test_a_tariff_may_name_one_currency(tmp_path):
    write_fleet(replace(FLEET, currency=""), tmp_path)
    assert read_fleet(tmp_path).money(1234.4) == "1,234"
    set_cell(tmp_path / "tariff.csv", 2, "currency", "NZD")
    assert read_fleet(tmp_path).money(1234.4) == "1,234 NZD"
    set_cell(tmp_path / "tariff.csv", 5, "currency", "EUR")
    with pytest.raises(BadInput, match="row 5, column currency: 'EUR' differs from the 'NZD'"):
        read_fleet(tmp_path)
