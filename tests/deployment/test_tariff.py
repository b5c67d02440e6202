"""Tariffs with a gap or in a wrong unit are refused, and unusual ones that are real are not."""

import time

import pytest

from lowmere.cli.remote import ApiClient
from lowmere.cli.tariff import load
from lowmere.core.grid.time import time_at
from lowmere.errors import UserError
from lowmere.operator.connection import Connection, ask
from lowmere.runtime.clock import INTERVAL_S

NOW = int(time.time() // 3600) * 3600 // int(INTERVAL_S)
DAY_AHEAD = [
    62,
    55,
    51,
    50,
    58,
    79,
    104,
    131,
    96,
    40,
    1,
    -4,
    -21,
    -9,
    0,
    33,
    88,
    140,
    212,
    170,
    121,
    99,
    84,
    70,
]


def write(folder, prices, hours=None, export_price=0.05):
    hours = range(len(prices)) if hours is None else hours
    rows = (f"{time_at(NOW + 4 * h)},{price},{export_price}" for h, price in zip(hours, prices, strict=True))
    (folder / "tariff.csv").write_text("\n".join(["time,import_price,export_price", *rows]))
    return folder / "tariff.csv"


@pytest.fixture
def sent(monkeypatch):
    bodies = []
    monkeypatch.setattr(Connection, "change", lambda *arguments: bodies.append(arguments[-1]))
    return bodies


@pytest.mark.parametrize(
    ("file", "words"),
    [
        (([0.3, 0.15, 0.3], [8, 23, 32]), "row 3, column time: .*only where the price changes"),
        (([0.3] * 4, [0, 1, 3, 4]), "row 4, column time: there are no prices from"),
        ((DAY_AHEAD,), "row 2, column import_price: 62 at .* Is it per MWh"),
        (([price / 10 for price in DAY_AHEAD],), "row 2, column import_price: 6.2 at .* in cents"),
        (([0.2] * 240 + [18] * 24 + [0.2] * 240,), "row 242, column import_price: 18 at .* in cents"),
        (([0.2] * 24, None, 5), "row 2, column export_price: 5 at .* in cents"),
        (([0.05] * 24, None, 0.3), "row 2, column export_price: found 0.3; expected at most .* swapped"),
        (([0.3] * 2, [-8761, -8760]), "row 3, column time: found .* expected prices for .* old file"),
        (([0.2, -500, 0.2],), "row 3, column import_price: -500 at .* per MWh"),
    ],
)
def test_the_command_names_the_row_and_the_likely_cause(tmp_path, sent, file, words):
    with pytest.raises(UserError, match=f"tariff.csv, {words}"):
        load(ApiClient(), write(tmp_path, *file))
    assert not sent


@pytest.mark.parametrize(
    "prices",
    [
        [price / 1000 for price in DAY_AHEAD],
        [-0.5] * 24,
        [0.87] * 48,
        [0.2] * 10 + [0] * 6 + [0.2] * 8,
    ],
    ids=["a sunny day", "the market's floor", "a crisis", "a free afternoon"],
)
def test_real_prices_load(tmp_path, sent, prices):
    load(ApiClient(), write(tmp_path, prices))
    assert {each["import_price"] for each in sent[0]} == set(prices)


@pytest.mark.parametrize(
    ("prices", "words"),
    [
        (([0.3] * 16 + [17.5] * 5 + [0.3] * 3) * 7, "row 18, column import_price: found 17.5 .* real spike"),
        ([4.0], "row 2, column import_price: found 4 .* real spike"),
        ([0.2] * 12 + [0] * 2, "row 14, column import_price: found 0 for 2 hours .* not out yet"),
        ([0.2] + [0] * 24 + [0.2], "row 3, column import_price: found 0 for 24 hours"),
    ],
)
def test_a_spike_or_a_run_of_zeros_loads_only_if_the_operator_insists(tmp_path, sent, prices, words):
    with pytest.raises(UserError, match=words):
        load(ApiClient(), write(tmp_path, prices))
    load(ApiClient(), write(tmp_path, prices), insist=True)
    assert [{each["import_price"] for each in body} for body in sent] == [set(prices)]


def test_hourly_prices_may_turn_into_quarter_hourly_ones(tmp_path, sent):
    hours = [*range(6), *(6 + quarter / 4 for quarter in range(8))]
    load(ApiClient(), write(tmp_path, prices := [0.1 + row / 100 for row in range(14)], hours))
    assert [each["import_price"] for each in sent[0]] == [
        *(each for each in prices[:6] for _ in "1234"),
        *prices[6:],
    ]


def test_local_times_need_their_zone_and_load_through_a_change_of_the_clocks(tmp_path, sent):
    rows = (f"2100-10-31 {hour:02}:00,0.{row + 1},0.05" for row, hour in enumerate([0, 1, 1, 2]))
    (file := tmp_path / "t.csv").write_text("\n".join(["time,import_price,export_price", *rows]))
    with pytest.raises(UserError, match=r"row 2, column time: .* has no offset, so give --timezone"):
        load(ApiClient(), file)
    load(ApiClient(), file, timezone="Europe/Dublin")
    hourly = [(each["time"].hour, each["import_price"]) for each in sent[0][::4]]
    assert hourly == [(23, 0.1), (0, 0.2), (1, 0.3), (2, 0.4)]


def test_one_members_tariff_does_not_replace_everyones_unasked(tmp_path, sent):
    (file := tmp_path / "t.csv").write_text(
        f"time,import_price,export_price,tariff_id\n{time_at(NOW)},0.3,0,night"
    )
    load(ApiClient(), file)
    assert {price["tariff_id"] for price in sent[0]} == {"night"}


def test_a_feed_in_tariff_and_old_prices_load_if_the_operator_insists(tmp_path, sent):
    load(ApiClient(), write(tmp_path, [0.05] * 2, [-49, -48], 0.3), insist=True)
    assert len(sent) == 1


def test_a_date_that_can_be_read_two_ways_is_named(tmp_path):
    (tmp_path / "t.csv").write_text("time,import_price,export_price\n03/01/2027,0.3,0.05\n")
    with pytest.raises(
        UserError, match="row 2, column time: '03/01/2027' may have the day or the month first"
    ):
        load(ApiClient(), tmp_path / "t.csv")


def test_dates_that_may_have_gaps_are_not_taken_for_consecutive_days(tmp_path, sent):
    rows = (f"{day}/2040 {hour:02}:00Z,0.3,0.05" for day in ("02/05", "02/06") for hour in range(24))
    (tmp_path / "t.csv").write_text("\n".join(["time,import_price,export_price", *rows]))
    with pytest.raises(UserError, match="may have the day or the month first"):
        load(ApiClient(), tmp_path / "t.csv", allow_gaps=True)


def test_a_larger_usual_price_moves_the_limits_and_keeps_them(tmp_path, sent):
    load(ApiClient(), write(tmp_path, [31] * 24), usual_price=30)
    with pytest.raises(UserError, match="per MWh"):
        load(ApiClient(), write(tmp_path, [31_000] * 24), usual_price=30)
    assert len(sent) == 1


@pytest.mark.cluster
def test_the_api_refuses_the_same_and_has_the_same_ways_through(coop):
    def post(quarters, price, query="", sold=0):
        body = [{"time": time_at(NOW + n), "import_price": price, "export_price": sold} for n in quarters]
        return ask(coop.operator, "POST", f"/api/v1/tariff{query}", body, into=dict)["message"]

    for arguments, words in [
        (([0, 1, 40], 0.2), "row 3, `time`: there are no prices .* allow_gaps"),
        ((range(96), 85), "row 1, `import_price`: 85 at .* per MWh"),
        ((range(96), 0.05, "", 0.3), "row 1, `export_price`: .* swapped.* insist=true"),
        ((range(-299, -203), 0.2), "row 96, `time`: .* old file.* insist=true"),
        ((range(96), 85, "?usual_price=nan"), "bad usual_price"),
    ]:
        with pytest.raises(UserError, match=words):
            post(*arguments)
    assert coop.ask("tariff", "show") == []

    post(range(96), 0.2)
    with pytest.raises(UserError, match=r"the stored prices end at .* time zone"):
        post(range(100, 196), 0.2)
    with pytest.raises(UserError, match=r"found 4 per kWh .* insist=true"):
        post([96], 4)
    post([96], 4, "?insist=true")

    file = write(coop.folder, [31, 32, 33], [40, 41, 45])
    for options in ["--allow-gaps"], ["--usual-price=30"]:
        assert coop.run("tariff", "load", file, *options).returncode == 2
    coop.ask("tariff", "load", file, "--allow-gaps", "--usual-price=30")
    assert coop.ask("tariff", "show", "--days=4")[-1]["import_price"] == 33


@pytest.mark.parametrize("when", ["0001-01-01T00:00+01:00", "9999-12-31T23:45-01:00"])
def test_a_time_that_has_no_date_in_utc_is_named(tmp_path, when):
    (tmp_path / "t.csv").write_text(f"time,import_price,export_price\n{when},0.3,0.05\n")
    with pytest.raises(UserError, match=r"row 2, column time: .* is in the year"):
        load(ApiClient(), tmp_path / "t.csv", insist=True)
