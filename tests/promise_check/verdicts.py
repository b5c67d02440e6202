"""Holds a record to every rule, and says of each promise whether it held, broke or was not exercised."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from tests.promise_check import farm_rules, health_rules, limit_rules, loop_rules, round_rules, tariff_rules  # noqa: F401
from tests.promise_check.timeline import RULES, Cases, Timeline, grouped

PROMISES = Path(__file__).parents[2] / "docs/promises.md"
PARTS_OF_P6 = {"USR-1", "USR-2", "USR-3"}


@dataclass
class Verdict:
    cases: int = 0
    idle_rules: list[str] = field(default_factory=list)  # those that had no case
    failures: dict[str, list[Any]] = field(default_factory=lambda: defaultdict(list))  # evidence, by rule


def judge(run: Timeline) -> dict[str, Verdict]:
    """A verdict for each promise in the docs, so a new one shows as not exercised until it has a rule."""
    verdicts = {name: Verdict() for name in re.findall(r"^\| ([A-Z]+-?\d+) ", PROMISES.read_text(), re.M)}

    def count(promises: list[str], words: str, cases: Cases) -> None:
        for held, evidence in cases:
            for promise in promises:
                verdicts[promise].cases += 1
                if not held:
                    verdicts[promise].failures[words].append(evidence)

    for promises, cases in RULES:
        before = verdicts[promises[0]].cases
        count(promises + ["P6"] * bool(PARTS_OF_P6 & set(promises)), cases.__doc__, cases(run))
        for promise in promises if verdicts[promises[0]].cases == before else ():
            verdicts[promise].idle_rules.append(cases.__doc__)
    for promise, calls in grouped(run.having("forbidden"), "forbidden").items():
        answered = ((call.status != 200, call) for call in calls if call.status > 0)
        count([promise], "What this promise forbids is refused", answered)
    return verdicts


def report(run: Timeline, verdicts: dict[str, Verdict]) -> Iterator[str]:
    broken = {}
    for promise, each in verdicts.items():
        broken |= each.failures
        if failures := sum(map(len, each.failures.values())):
            yield f"{promise:8}BROKEN in {failures} of {each.cases} cases"
        elif each.cases and each.idle_rules:
            yield f"{promise:8}held in {each.cases} cases, but not exercised: {'; '.join(each.idle_rules)}"
        else:
            yield f"{promise:8}" + (f"held in {each.cases} cases" if each.cases else "not exercised")
    for words, evidence in broken.items():
        yield f"\nFailed {len(evidence)} times: {words}."
        yield f"  First{_when(run, evidence[0])}: {evidence[0]!s:.900}"
    yield ""
    yield from _totals(run)


def _when(run: Timeline, evidence: Any) -> str:
    if not (at := getattr(evidence, "t", None)):
        return ""
    faults = ", ".join(" ".join([each.what, *each.nodes]) for each in run.touching(at, at))
    return f" at {at - run.setup.t:.1f} s, under {faults or 'no fault'}"


def _totals(run: Timeline) -> Iterator[str]:
    published = sum(each.outcome == "published" for each in run.rounds.values())
    yield f"Rounds  {len(run.rounds)}, of which {published} published, with {len(run.setup.sites)} farms"
    kinds = Counter(each.what for each in run.faults)
    yield f"Faults  {kinds.total()}: " + ", ".join(f"{n} {kind}" for kind, n in sorted(kinds.items()))
    changes = run.having("audit")
    confirmed = sum(call.status == 200 for call in changes)
    yield f"Calls   {len(run['call'])}, with {len(changes)} changes, of which {confirmed} were confirmed"
    ticks, signals = len(grouped(run["EntryAnswer"], "tick")), len(grouped(run["Signal"], "sha"))
    yield f"Loop    {ticks} live sums, {signals} signals"
    replayed = sum(each.datagrams for each in run["replayed"])
    yield f"Limits  {len(run['limit'])} on branches, sites and export; {replayed} datagrams were replayed"
    loadings = loop_rules.loadings(run, loop_rules.true_draws_kw(run))
    peaks = (f"{name} {parts.max(initial=0):.0%}" for name, parts in loadings.items())
    yield f"Peaks   {', '.join(peaks)} of the cap"
