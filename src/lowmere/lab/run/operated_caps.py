"""The caps that an operator set during a run, read from its audit log.

Only an entry's words hold a cap's start and end, and every release has written them alike.
"""

import dataclasses
import re
from datetime import UTC, datetime

from msgspec.structs import replace

from lowmere.core.grid.time import INTERVAL_S
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import CapChange, Fleet
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.run.store_records import Layout, OperatorActionLog
from lowmere.store.audit import AuditEntry
from lowmere.store.audit_kind import AuditKind

_SPAN = re.compile(
    r" kW(?P<export> of export)?(?: on (?P<kind>branch|site) .+)?"
    r" from (?P<start>[-\d :]+) UTC until (?:(?P<end>[-\d :]+) UTC|further notice)$"
)
CAP_CHANGES = AuditKind.CAP, AuditKind.CAP_CANCELLED, AuditKind.NOMINAL_CAP


def with_operated_caps(fleet: Fleet, operations: OperatorActionLog) -> Fleet:
    """The fleet with the operator's caps among its temporary ones.

    A cancellation or a new nominal cap is dated only by its round, so that hour has the higher cap.
    """
    last = first_interval_of(fleet, fleet.rounds + 1)
    caps, nominal = list(fleet.caps), dict[str, CapChange]()
    listed_kw = {feeder.feeder_id: feeder.cap_kw for feeder in fleet.feeders}
    for action in operations:
        change, now = action.change, first_interval_of(fleet, action.round)
        if change.kind not in CAP_CHANGES or change.value is None:
            continue
        if not (feeder_id := next((each for each in listed_kw if is_about(change, each)), None)):
            continue  # It was added during the run, and has no farm of the fleet's.
        if change.kind is AuditKind.CAP:
            cap = _described(change, feeder_id, last)
            caps.append(replace(cap, announced=max(cap.start, now)))
        elif change.kind is AuditKind.CAP_CANCELLED:
            named = _described(change, feeder_id, last)
            same = [c for c in caps if replace(c, end=named.end, announced=0) == named and c.end > now]
            if found := next((c for c in same if c.end == named.end), same[0] if same else None):
                caps[caps.index(found)] = replace(found, end=now)
        elif change.kind is AuditKind.NOMINAL_CAP:
            before = nominal.get(change.target)
            if change.value < (before.cap_kw if before else listed_kw[change.target]):
                now = first_interval_of(fleet, action.round + 1)
            caps += [replace(before, end=now)] if before else []
            nominal[change.target] = CapChange(change.target, now, last, change.value, announced=now)
    return dataclasses.replace(fleet, caps=(*caps, *nominal.values()))


def is_about(change: AuditEntry, feeder_id: str) -> bool:
    """Whether a change's target is this feeder, or the change is a cap on one of its branches or sites."""
    part = change.target.removeprefix(f"{feeder_id}/")
    places = (f" on {kind} {part} from " for kind in ("branch", "site"))
    return change.target == feeder_id or any(place in change.what for place in places)


def layouts_of(fleet: Fleet, operations: OperatorActionLog) -> list[dict[int, Layout]]:
    """By feeder, each layout by the round in which it was set. The fleet folder's is that of round 0."""
    layouts = {feeder.feeder_id: {0: Layout.of(feeder)} for feeder in fleet.feeders}
    for action in operations:
        for feeder_id, layout in action.layouts.items():
            layouts[feeder_id][action.round] = layout
    return list(layouts.values())


def _described(change: AuditEntry, feeder_id: str, last: int) -> CapChange:
    """The one cap that a change set or cancelled."""
    if not (found := _SPAN.search(change.what)) or "by a schedule" in change.what:
        raise UserError(f"the run's record of changes gives no times for a cap: {change.what!r}")
    part, end = change.target[len(feeder_id) + 1 :], _interval(found["end"]) if found["end"] else last
    branch_id, site_id = ("", part) if found["kind"] == "site" else (part, "")
    cap = CapChange(feeder_id, _interval(found["start"]), end, change.value or 0.0, 0, branch_id, site_id)
    return replace(cap, direction="export") if found["export"] else cap


def _interval(text: str) -> int:
    return int(datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp()) // INTERVAL_S
