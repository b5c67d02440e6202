"""A pytest plugin that starts the longest tests first, and marks the long ones `slow`.

Both go by durations.csv. `make durations` records it again; a test that it lacks is taken to be short.
"""

import csv
import re
from collections import Counter, defaultdict
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.csv")
SLOW_S = 0.5  # for all of a test's variants together. Shorter tests are not recorded.
NEW_S = 30.0  # is assumed of a test that is marked as long, and has not been recorded

_measured_s: Counter[str] = Counter()  # by node id


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help=f"updates tests/{DURATIONS.name}")


@pytest.hookimpl(tryfirst=True)  # before `-m` selects, and before xdist reads the groups
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    recorded, units = _read(), defaultdict(list)
    marked_long = {item for item in items if any(map(item.get_closest_marker, ("slow", "cluster")))}
    for item in items:
        if _shares_a_fixture(item):  # One worker then sets it up, and runs its tests in their file's order.
            item.add_marker(pytest.mark.xdist_group(unit := item.nodeid.partition("::")[0]))
        else:
            unit = item.nodeid
        units[unit].append(item)
    for together in units.values():  # A shared fixture's time is recorded only for the first to use it.
        if any(_function_of(item.nodeid) in recorded for item in together):
            for item in together:
                item.add_marker("slow")

    def expected_s(item: pytest.Item) -> float:
        return recorded.get(_function_of(item.nodeid), NEW_S if item in marked_long else 0.0)

    if hasattr(config, "workerinput"):
        longest_first = sorted(units.values(), key=lambda unit: -sum(map(expected_s, unit)))
        items[:] = [item for unit in longest_first for item in unit]


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    _measured_s[report.nodeid] += report.duration


def pytest_sessionfinish(session: pytest.Session) -> None:
    if not session.config.option.record_durations or hasattr(session.config, "workerinput"):
        return
    recorded, variants_s = _read(), defaultdict(list)
    for node_id, seconds in _measured_s.items():
        variants_s[_function_of(node_id)].append(seconds)
    for function, seconds in variants_s.items():
        recorded.pop(function, None)
        if sum(seconds) >= SLOW_S:
            recorded[function] = round(max(seconds), 1)
    with DURATIONS.open("w") as file:
        csv.writer(file, lineterminator="\n").writerows([("test", "longest_s"), *sorted(recorded.items())])


def _read() -> dict[str, float]:
    with DURATIONS.open() as file:
        return {row["test"]: float(row["longest_s"]) for row in csv.DictReader(file)}


def _function_of(node_id: str) -> str:
    return re.split(r"[\[@]", node_id)[0]


def _shares_a_fixture(item: pytest.Item) -> bool:
    return any(each[-1].scope == "module" for each in item._fixtureinfo.name2fixturedefs.values())
