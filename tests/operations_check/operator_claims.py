"""Promises that can be judged by what operators and installers were told.

A claim is a function that judges one invariant. It yields, for each case, whether it held and the evidence.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from datetime import datetime
from typing import Any

from lowmere.lab.checker.invariants import Invariant
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store.audit_kind import AuditKind
from tests.operations_check.record import Event, Record, is_in_doubt
from tests.operations_check.values import LATE_S, Values, latest_effect, may_have_worked

Cases = Iterator[tuple[bool, Any]]
ROUNDING_KW = 0.01
BY_THE_SYSTEM = (AuditKind.SHARE_FREED, AuditKind.RESTORE_BEGUN)
CLAIMS: dict[Invariant, Callable[[Record, Values], Cases]] = {}


def judges(invariant: Invariant) -> Callable:
    """A decorator that makes a function the claim for this invariant."""
    return lambda claim: CLAIMS.setdefault(invariant, claim)


def _seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def _prices(record: Record, read: Event) -> set[float]:
    marked_s = record.setup.marked * INTERVAL_S
    times = {marked_s, marked_s + 7 * INTERVAL_S, marked_s + 86400}
    return {round(each["import_price"], 5) for each in read.answer if _seconds(each["time"]) in times}


def _seen(record: Record, values: Values, read: Event) -> dict[str, Any]:
    if read.op == "tariff":
        return {"price": min(_prices(record, read), default=None)}
    kind, name, value = {
        "farms": ("share/", "site_id", "share_kw"),
        "operators": ("login/", "name", "role"),
        "caps": ("temporary/", "cap_kw", ""),
    }[read.op]
    return dict.fromkeys(values.named(kind)) | {
        f"{kind}{each[name]}": each.get(value, True) for each in read.answer
    }


def _reads(record: Record, values: Values, restored: bool) -> Cases:
    for read in record.confirmed("farms", "operators", "caps", "tariff"):
        if hasattr(read, "restored") == restored:
            seen = _seen(record, values, read).items()
            wrong = {key: value for key, value in seen if value not in values.during(key, read.start, read.t)}
            yield not wrong, (read.op, read.start, wrong)


@judges(Invariant.CURRENT_READS)
def reads_are_current(record: Record, values: Values) -> Cases:
    """P6: a read of farms, logins, caps or prices shows every confirmed change, and no refused one"""
    return _reads(record, values, restored=False)


@judges(Invariant.BACKUP_RETURNS)
def the_backup_comes_back(record: Record, values: Values) -> Cases:
    """After all disks are lost, farms, logins, caps and prices are as when the backup was taken"""
    return _reads(record, values, restored=True)


@judges(Invariant.WHOLE_TARIFF)
def tariffs_are_whole(record: Record, values: Values) -> Cases:
    """A tariff is loaded whole or not at all"""
    for read in record.confirmed("tariff"):
        yield len(prices := _prices(record, read)) == 1, (read.start, prices)


@judges(Invariant.LISTED_SHARES)
def listed_shares_fit(record: Record, values: Values) -> Cases:
    """The listed shares, with those still held, are never over the cap"""
    for read in record.confirmed("farms"):
        taken_kw = sum(max(farm["share_kw"], farm["held_kw"]) for farm in read.answer)
        yield taken_kw <= max(values.during("cap", read.start, read.t)) + ROUNDING_KW, (read.start, taken_kw)


def _tells_of(change: dict[str, str], call: Event) -> bool:
    is_same = [change["kind"], change["target"], change["value"]][: len(call.audit)] == call.audit
    return is_same and call.start <= _seconds(change["time"]) <= latest_effect(call)


def _changes_by_who(read: Event) -> dict[str, list[dict[str, str]]]:
    changes = defaultdict(list)
    for change in reversed(read.answer):
        changes[change["who"]].append(change)
    return changes


def _kept_until(record: Record, read: Event, call: Event) -> tuple[float, float]:
    """What was confirmed before the first time is in this read, and nothing sent after the second."""
    return (
        tuple(record["loss"][call.recovery_epoch].taken)
        if call.recovery_epoch < read.recovery_epoch
        else (read.start, read.t)
    )


@judges(Invariant.AUDIT_COMPLETE)
def changes_are_recorded(record: Record, values: Values) -> Cases:
    """Every confirmed change is in the record of changes, with who made it, from then on"""
    calls = [call for call in record["call"] if call.status == 200 and hasattr(call, "audit")]
    reads = record.confirmed("changes")
    for read in [*reads[::10], *(each for each in reads if each.who == "engineer")]:
        changes = _changes_by_who(read)
        for call in calls:
            if call.t < _kept_until(record, read, call)[0]:
                yield any(_tells_of(change, call) for change in changes[call.who]), (read.start, call)


@judges(Invariant.AUDIT_TRUE)
def records_are_true(record: Record, values: Values) -> Cases:
    """Each recorded change is that of one call which was not refused: none is made twice"""
    for read in (read for read in record.confirmed("changes") if hasattr(read, "last")):
        calls = defaultdict(list)
        for call in sorted(record["call"], key=latest_effect):
            if hasattr(call, "audit") and may_have_worked(call):
                calls[call.who].append(call)
        for who, changes in _changes_by_who(read).items():
            for change in changes:
                if not who.startswith("replica ") and change["kind"] not in BY_THE_SYSTEM:
                    call = next((call for call in calls[who] if _tells_of(change, call)), None)
                    calls[who] = [other for other in calls[who] if other is not call]
                    yield call is not None, change


@judges(Invariant.LOGINS)
def logins_hold(record: Record, values: Values) -> Cases:
    """A token works from when it is made until it is removed, and a viewer's changes nothing"""
    roles = {401: None, 403: "viewer", 404: "operator"}
    for probe in record.calls("probe"):
        if 200 <= probe.status < 500:
            yield (
                roles.get(probe.status, "?") in values.during(f"login/{probe.who}", probe.start, probe.t),
                probe,
            )


@judges(Invariant.TOKEN_ONCE)
def tokens_work_once(record: Record, values: Values) -> Cases:
    """Of the farms that race to join with one token, exactly one gets in"""
    races = defaultdict(list)
    for join in record.calls("join"):
        if not join.dead:
            races[join.token].append(join)
    for race in (race for race in races.values() if len(race) > 1):
        winners = sum(join.status == 200 for join in race)
        yield winners == 1 or (not winners and any(map(is_in_doubt, race))), race


@judges(Invariant.DEAD_TOKEN)
def dead_tokens_fail(record: Record, values: Values) -> Cases:
    """A token that was replaced, or whose farm was revoked, lets nobody in"""
    return ((join.status != 200, join) for join in record.calls("join") if join.dead)


@judges(Invariant.ONE_FEEDER)
def a_farm_has_one_feeder(record: Record, values: Values) -> Cases:
    """A farm that is added to two feeders at once is added to one"""
    adds = defaultdict(list)
    for call in record.calls("add-farm"):
        adds[call.site].append(call.status)
    return ((statuses.count(200) <= 1, site) for site, statuses in adds.items())


@judges(Invariant.LIVE_RESTORE)
def live_restores_are_partial(record: Record, values: Values) -> Cases:
    """A restore into a running cluster is accepted, and finds that the store has lost nothing"""
    for call in record.calls("restore"):
        if 200 <= call.status < 500:
            yield call.status == 200 and not call.answer["whole"], call


@judges(Invariant.REPLICAS_HEAL)
def replicas_heal(record: Record, values: Values) -> Cases:
    """P6: after each fault, replacement or addition, every replica votes and works again"""
    return ((call.status == 200, call) for call in record.calls("settle"))


@judges(Invariant.ANSWERED)
def calls_are_answered(record: Record, values: Values) -> Cases:
    """No call is answered with an internal error, and with no fault about none is left in doubt"""
    for call in record["call"]:
        is_excused = any(each.start < call.t and call.start < each.t + LATE_S / 5 for each in record["fault"])
        if hasattr(call, "via") and call.start > record.setup.t:
            yield call.status != 500 and (is_excused or 200 <= call.status < 500), call
