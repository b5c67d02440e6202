"""Whatever is guessed from a meter file's English headings can also be stated, and a refusal says how."""

import re
from datetime import timedelta

import pytest

from lowmere.errors import UserError
from tests.farm.test_import import START, load, quarters  # noqa: F401

QUARTER = timedelta(minutes=15)
KW = [5 + n * 7 % 11 for n in range(96)]
ZONE = "--timezone", "UTC"


def lines(form, count=90):
    """Rows in a form that has the start as {0}, the end as {1} and the kW as {2}."""
    return [form.format(START + n * QUARTER, START + (n + 1) * QUARTER, KW[n]) for n in range(count)]


def given(option, *names):
    return [word for name in names for word in (option, name)]


def is_right(load, count=90):  # noqa: F811
    return quarters(load) == [(kw, 0) for kw in KW[:count]]


@pytest.mark.parametrize(
    "names", [("Datum", "Zeit von"), ("Zeit von", "Datum"), ("Datum", "Zeit bis"), ("1", "2")]
)
def test_a_date_and_a_time_of_day_can_be_named(load, names):  # noqa: F811
    text, header = "\n".join(lines("{0:%d.%m.%Y;%T};{1:%T};{2}", 96)), "Datum;Zeit von;Zeit bis;Last [kW]"
    options = *ZONE, "--demand-column", "Last [kW]"
    for name in names:
        with pytest.raises(UserError, match="--time-column, or give that twice"):
            load(text, *options, "--time-column", name, header=header)
    load(text, *options, *given("--time-column", *names), header=header)
    assert is_right(load, 96)


def test_one_of_two_columns_with_the_same_name_is_given_by_its_number(load):  # noqa: F811
    text, header = "\n".join(lines("{0:%F %R};{2};;")), "kW;;kW;\nAB;WERT;AB;WERT"
    with pytest.raises(UserError, match="the columns 1, 3 are all called `AB`; give the option one's number"):
        load(text, *ZONE, "--unit", "kW", "--time-column", "AB", "--demand-column", "WERT", header=header)
    options = "--time-column", "1", "--demand-column", "2", "--header-row", "2"
    load(text, *ZONE, "--unit", "kW", *options, header=header)
    assert is_right(load)


def test_import_export_and_several_arrays_can_be_named(load):  # noqa: F811
    header = "time;Bezug kW;Einspeisung kW;Dach kW;Stall kW"
    options = [*given("--import-column", "Bezug kW"), *given("--export-column", "Einspeisung kW")]
    load("\n".join(lines("{0};{2};1;2;3")), *options, *given("--solar-column", "4", "5"), header=header)
    assert quarters(load) == [(kw + 4, 5) for kw in KW[:90]]


@pytest.mark.parametrize(
    "name",
    [
        "Ende Ablesezeitraum",
        "Datum bis",
        "Bis (MEZ)",
        "Intervallende",
        "Date de fin",
        "Eindtijd",
        "Sluttid",
        "To",
        *("IntervalEnd", "ValidTo", "Period to", "Til dato", "Bis-Datum", "Zeit bis UTC", "Hora final"),
        *("Data do", "Data końca", "Endedatum", "Periode t/m"),
    ],
)
def test_a_column_that_says_end_in_another_language_dates_rows_by_their_end(load, name):  # noqa: F811
    load("\n".join(lines("{1};{2}")), "--time-column", name, header=f"{name};demand_kw")
    assert is_right(load)


@pytest.mark.parametrize("name", ["Beginn", "Data do consumo", "Kalenderdatum", "Time converted to local"])
def test_any_other_dates_them_by_their_start(load, name):  # noqa: F811
    load("\n".join(lines("{0};{2}", 96)), "--time-column", name, header=f"{name};demand_kw")
    assert is_right(load, 96)


@pytest.mark.parametrize("name", ["Datum von bis", "Date (final)", "Datum (alle)", "Time set to CET"])
def test_a_word_for_end_that_means_something_else_leaves_rows_dated_by_their_start(load, name):  # noqa: F811
    load("\n".join(lines("{0};{2}", 96)), "--time-column", name, header=f"{name};demand_kw")
    assert is_right(load, 96)


@pytest.mark.parametrize("name", ["Deireadh", "Λήξη", "Interval close time", "Time (finish)"])
@pytest.mark.parametrize("first", [0, 5])
def test_an_unknown_word_that_may_mean_end_is_refused_until_the_stamp_is_given(load, name, first):  # noqa: F811
    text, header = "\n".join(lines("{1};{2}")[first:]), f"{name};demand_kw"
    with pytest.raises(UserError, match=f"the name {re.escape(name)} .* give --stamp end"):
        load(text, "--time-column", name, header=header)
    load(text, "--time-column", name, "--stamp", "end", header=header)
    assert load.demand_kw() == dict(list(enumerate(KW))[first:90]) and not load.warnings


def test_whole_days_from_midnight_are_dated_by_their_start_under_any_name(load):  # noqa: F811
    load("\n".join(lines("{0};{2}", 96)), "--time-column", "Tráth", header="Tráth;demand_kw")
    assert is_right(load, 96) and not load.warnings


@pytest.mark.parametrize("name", ["time", "Date/Time (UTC+00:00)", "Timestamp (dd/mm/yyyy hh:mm)", "Beginn"])
def test_a_name_whose_words_are_all_known_gives_no_warning(load, name):  # noqa: F811
    load("\n".join(lines("{0};{2}")), "--time-column", name, header=f"{name};demand_kw")
    assert is_right(load) and not load.warnings


@pytest.mark.parametrize("label", ["Gesamtsumme", "Σύνολο", ""])
def test_a_last_row_that_adds_up_the_others_is_passed_over_in_any_language(load, label):  # noqa: F811
    rows = lines("{0};{2}")
    load("\n".join([*rows, f"{label};{sum(KW[: len(rows)])}"]), header="time;demand_kw")
    assert is_right(load)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("name", ["Tosach", "Deireadh"])
def test_a_start_and_an_end_are_told_apart_by_their_times_in_any_language(load, name, order):  # noqa: F811
    text = "\n".join(lines("{0:%d.%m.%Y %R};{1:%d.%m.%Y %R};{2}")[::order])
    load(text, *ZONE, "--time-column", name, header="Tosach;Deireadh;demand_kw")
    assert is_right(load)


@pytest.mark.parametrize("order", [1, -1])
def test_whole_days_that_end_at_midnight_are_asked_about(load, order):  # noqa: F811
    text = "\n".join(lines("{1},{2}", 96)[::order])
    with pytest.raises(UserError, match="give --stamp end, or --stamp start"):
        load(text)
    load(text, "--stamp", "end")
    assert is_right(load, 96)


@pytest.mark.parametrize("is_apart", [False, True])
def test_a_spreadsheets_counts_of_days_are_times(load, is_apart):  # noqa: F811
    stamps = (f"45444;{n / 96:.6g}" if is_apart else f"{45444 + n / 96:.11g}" for n in range(90))
    text = "\n".join(f"{stamp};{kw}" for stamp, kw in zip(stamps, KW, strict=False)).replace(".", ",")
    load(text, *ZONE, header="Date;" * is_apart + "Time;demand_kw")
    assert is_right(load)
