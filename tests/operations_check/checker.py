"""Holds a record of `benchmarks/operations_check` to the invariants. It sees nothing else of the system."""

from lowmere.lab.checker.invariants import CheckReport, Events
from lowmere.lab.checker.rules import Rules
from tests.operations_check.farm_claims import follow_rounds
from tests.operations_check.operator_claims import CLAIMS
from tests.operations_check.record import FEEDER, Record
from tests.operations_check.values import Values

RECORDED = Events.ROUNDS | Events.CALM | Events.CALLS


def check(record: Record) -> CheckReport:
    """How the record fared against each invariant that its events can judge."""
    values, report = Values(record), CheckReport()
    follow_rounds(record, Rules(report, FEEDER))
    for invariant, claim in CLAIMS.items():
        for held, evidence in claim(record, values):
            report.expect(invariant, held, "{!s:.500}", evidence)
    return report
