"""The caps that an operator set during a run, read from its audit log.

Only an entry's words hold a cap's start and end, and every release has written them alike.
"""

import dataclasses
import re
from datetime import UTC, datetime

from lowmere.core.grid.time import INTERVAL_S
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import CapChange, Fleet
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.run.store_records import OperatorActionLog
from lowmere.store.audit import AuditEntry, AuditKind

_SPAN = re.compile(r" kW from (?P<start>[-\d :]+) UTC until (?:(?P<end>[-\d :]+) UTC|further notice)$")


def with_operated_caps(fleet: Fleet, operations: OperatorActionLog) -> Fleet:
    """The fleet with the operator's caps among its temporary ones.

    A cancellation or a new nominal cap is dated only by its round, so that hour has the higher cap.
    """
    last = first_interval_of(fleet, fleet.rounds + 1)
    caps, nominal = list(fleet.caps), dict[str, CapChange]()
    listed_kw = {feeder.feeder_id: feeder.cap_kw for feeder in fleet.feeders}
    for action in operations:
        change, now = action.change, first_interval_of(fleet, action.round)
        if change.target not in listed_kw or change.value is None:
            continue
        if change.kind is AuditKind.CAP:
            start, end = _span(change, last)
            caps.append(CapChange(change.target, start, end, change.value, announced=max(start, now)))
        elif change.kind is AuditKind.CAP_CANCELLED:
            named = change.target, _span(change, last)[0], change.value
            same = [cap for cap in caps if (cap.feeder_id, cap.start, cap.cap_kw) == named and cap.end > now]
            if cap := next(
                (cap for cap in same if cap.end == _span(change, last)[1]), same[0] if same else None
            ):
                caps[caps.index(cap)] = _until(cap, now)
        elif change.kind is AuditKind.NOMINAL_CAP:
            before = nominal.get(change.target)
            if change.value < (before.cap_kw if before else listed_kw[change.target]):
                now = first_interval_of(fleet, action.round + 1)
            caps += [_until(before, now)] if before else []
            nominal[change.target] = CapChange(change.target, now, last, change.value, announced=now)
    return dataclasses.replace(fleet, caps=(*caps, *nominal.values()))


def _until(cap: CapChange, end: int) -> CapChange:
    return CapChange(cap.feeder_id, cap.start, end, cap.cap_kw, cap.announced, cap.branch_id)


def _span(change: AuditEntry, last: int) -> tuple[int, int]:
    """The cap's first interval, and the one after its last."""
    if not (found := _SPAN.search(change.what)):
        raise UserError(f"the run's record of changes gives no times for a cap: {change.what!r}")
    return _interval(found["start"]), _interval(found["end"]) if found["end"] else last


def _interval(text: str) -> int:
    return int(datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp()) // INTERVAL_S
