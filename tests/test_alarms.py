"""Every kind of alarm and notice is raised somewhere, and has an entry in the runbook."""

import re
from pathlib import Path

import msgspec

from lowmere.alarms import Alarm, AlarmKind

ROOT = Path(__file__).parents[1]
_, _RETIRED = (ROOT / "src/lowmere/alarms.py").read_text().split("# Only in rounds of earlier releases\n")
RETIRED = set(re.findall(r"(\w+) =", _RETIRED.split("\n\n")[0]))
CURRENT = [kind for kind in AlarmKind if kind.name not in RETIRED]


def runbook_entries() -> list[list[str]]:
    """The rows of the runbook's table: kind, alarm or notice, what it means, and what to do."""
    advice = (ROOT / "src/lowmere/replica/page/alarms.md").read_text()
    section = advice.split("## Every alarm and notice")[1].split("\n## ")[0]
    rows = [line for line in section.splitlines() if line.startswith("| `")]
    return [[cell.strip(" `") for cell in row.strip("|").split("|")] for row in rows]


def test_the_runbook_has_one_entry_for_each_kind_and_no_other():
    expected = [[kind.value, "alarm" if kind.pages else "notice"] for kind in CURRENT]
    assert sorted(entry[:2] for entry in runbook_entries()) == sorted(expected)


def test_each_entry_says_what_it_means_and_what_to_do():
    for entry in runbook_entries():
        assert len(entry) == 4 and all(entry), entry


def test_each_kind_is_raised_somewhere():
    code = "".join(path.read_text() for path in (ROOT / "src").rglob("*.py"))
    compared = r"(?:\bis|\bis not|==|!=) AlarmKind\.\w+"
    raised = set(re.findall(r"AlarmKind\.([A-Z_]+)\b", re.sub(compared, "", code)))
    assert raised == {kind.name for kind in CURRENT} - {"UNKNOWN"}


def test_kinds_that_only_old_rounds_hold_keep_their_names_and_their_urgency():
    for name, pages in ("load_jumped", False), ("sum_above_meter", True), ("unexplained_load", True):
        assert (AlarmKind(name).value, AlarmKind(name).pages) == (name, pages)


def test_a_kind_from_a_later_version_is_read_as_an_alarm():
    found = msgspec.json.decode(b'{"kind": "later", "text": "words"}', type=Alarm)
    assert found == Alarm(AlarmKind.UNKNOWN, "words") and found.kind.pages


def test_the_notice_about_a_lone_meter_that_an_earlier_version_stored_pages_nobody():
    found = msgspec.json.decode(b'{"kind": "one_meter_trusted", "text": "words"}', type=Alarm)
    assert found.text == "words" and not found.kind.pages
