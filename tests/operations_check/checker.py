"""Holds a record to every claim. It sees nothing of the system but the record."""

from typing import Any, NamedTuple

from tests.operations_check import farm_claims, operator_claims
from tests.operations_check.record import Record
from tests.operations_check.values import Values


class Result(NamedTuple):
    name: str
    claim: str
    cases: int
    failures: list[Any]


def check(record: Record) -> list[Result]:
    values, results = Values(record), []
    for claim in (*farm_claims.CLAIMS, *operator_claims.CLAIMS):
        cases = list(claim(record, values))
        failures = [evidence for held, evidence in cases if not held]
        results.append(Result(claim.__name__, claim.__doc__, len(cases), failures))
    return results
