"""Rules for operators' changes and reads, which must be strictly serializable.

The last `lowmere changes` claims an order. That order must agree with real time, and every read must show the
state after a prefix of it: one that has all that was confirmed, or read by anyone, before the read began.
"""

import math
import re
from collections.abc import Iterator
from datetime import datetime
from functools import lru_cache
from typing import Any

from tests.operations_check.record import Event
from tests.operations_check.values import may_have_worked
from tests.promise_check.plant import CAP_KW_A_FARM, WRONG_CLOCK_S
from tests.promise_check.timeline import PROMPT_S, Cases, HighWater, Timeline, grouped, rule

# Kinds of entry that only the recorded changes make. Others also come of enrolment and faults.
TRACKED = re.compile("login|cap|nominal_cap|tariff|farm_|pause|to_share|resume|go_back|restore")


def _words(entry: dict[str, Any]) -> str:
    value = "" if entry["value"] is None else f" {entry['value']:g}"
    return f"{entry['kind']} {entry['target']}{value} {entry['what']}"


@lru_cache(maxsize=1)
class Order:
    """The changes in their stored order. `states[n]` is the state after the first n entries."""

    def __init__(self, run: Timeline) -> None:
        logs = [call for call in run.having("entries") if call.op == "all changes"]
        self.entries, self.read_s = (logs[-1].entries, logs[-1].start) if logs else ([], -math.inf)
        self.unlogged = grouped(filter(may_have_worked, run.having("audit")), "who")
        self.calls = [self._claim(entry, run.setup.t) for entry in self.entries]
        self.states = [run.setup.first]
        for call in self.calls:
            state = dict(self.states[-1])
            for part, values in getattr(call, "sets", {}).items():
                merged = state.get(part, {}) | values
                state[part] = {key: value for key, value in merged.items() if value is not None}
            self.states.append(state)
        self.placed = [(place, call) for place, call in enumerate(self.calls, 1) if call]
        self.confirmed = HighWater((call.t, place) for place, call in self.placed if call.status == 200)

    def _claim(self, entry: dict[str, Any], began_s: float) -> Event | None:
        """The call that made an entry: of those like it, the last that was sent before it was stamped."""
        calls, stamped_s = self.unlogged[entry["who"]], datetime.fromisoformat(entry["time"]).timestamp()
        stamped_s -= WRONG_CLOCK_S * round((stamped_s - began_s) / WRONG_CLOCK_S)
        words = _words(entry)
        for index in reversed(range(len(calls))):
            if calls[index].start <= stamped_s and re.match(calls[index].audit, words):
                return calls.pop(index)
        return None

    def last_sent_by(self, time_s: float, first: int = 0) -> int:
        """The longest prefix that has no change from after this time."""
        later = (
            place for place, call in enumerate(self.calls[first:], first) if call and call.start > time_s
        )
        return next(later, len(self.calls))

    def since(self, time_s: float, part: str, key: str) -> list[Any]:
        """Each value that a key may have had at this time, or had later."""
        return [state.get(part, {}).get(key) for state in self.states[self.confirmed.before(time_s) :]]

    def spans(self, part: str) -> Iterator[tuple[dict[str, Any], float, float]]:
        """Each state of a part, from its confirmation until a later change of it was sent."""
        changes = [(place, call) for place, call in self.placed if part in getattr(call, "sets", ())]
        for index, (place, call) in enumerate(changes, 1):
            if call.status == 200:
                ends_s = min((later.start for _, later in changes[index:]), default=self.read_s)
                yield self.states[place][part], call.t, ends_s

    def is_shown_by(self, read: Event, place: int) -> bool:
        if hasattr(read, "entries"):
            due = self.entries[max(place - len(read.entries), 0) : place]
            if not any("id" in each for each in read.entries):  # A replica of 0.7.0 shows none.
                due = [{key: value for key, value in each.items() if key != "id"} for each in due]
            return read.entries == due
        return all(self.states[place].get(part, {}) == shown for part, shown in read.shows.items())


@rule("OPS-1 OPS-4 USR-3")
def confirmed_changes_are_kept(run: Timeline) -> Cases:
    """A confirmed change is in the last record of changes, under its maker's name"""
    order = Order(run)
    yield from ((True, call) for _, call in order.placed if call.status == 200)
    for calls in order.unlogged.values():
        yield from ((False, call) for call in calls if call.status == 200 and call.t < order.read_s)


@rule("OPS-2 OPS-3 OPS-4")
def entries_were_asked_for(run: Timeline) -> Cases:
    """Each entry is of its own request, which was not refused"""
    order = Order(run)
    for entry, call in zip(order.entries, order.calls, strict=True):
        if (TRACKED.match(entry["kind"]) and entry["who"] != "OpenADR") or entry["who"].startswith("writer"):
            yield call, entry


@rule("OPS-4 OPS-6")
def the_order_is_that_of_real_time(run: Timeline) -> Cases:
    """A change is stored after all that were confirmed before it was sent, and while its login exists"""
    order = Order(run)
    for place, call in order.placed:
        yield place > order.confirmed.before(call.start) and call.who in order.states[place]["logins"], call


def _reads(run: Timeline) -> Iterator[Event]:
    """`status` is not promised to be of one instant, so each of its parts is a read of its own."""
    for call in run.having("shows") + run.having("entries"):
        if call.op == "status":
            yield from (Event(**vars(call) | {"shows": dict([part])}) for part in call.shows.items())
        else:
            yield call


@rule("OPS-1 OPS-2 OPS-3 OPS-5 USR-1 USR-3")
def reads_are_current(run: Timeline) -> Cases:
    """A read shows the state after a prefix of the changes, with all that were confirmed or read before"""
    order, seen = Order(run), HighWater()
    for read in sorted(_reads(run), key=lambda each: each.t):
        if read.start < order.read_s or hasattr(read, "is_last"):
            least = max(order.confirmed.before(read.start), seen.before(read.start))
            places = range(least, order.last_sent_by(read.t, least) + 1)
            place = next((place for place in places if order.is_shown_by(read, place)), None)
            seen.note(read.t, place or 0)
            yield place is not None, read


@rule("OPS-6 USR-1")
def tokens_work_until_removed(run: Timeline) -> Cases:
    """A token is let in until its removal is sent, and never once that is confirmed"""
    removals = grouped(run.having("audit"), "op")
    logins = {name for call in run.having("sets") for name in call.sets.get("logins", ())}
    for call in run.having("who"):
        if call.who in logins and call.status > 0:
            tries = removals[f"DELETE operators/{call.who}"]
            if any(each.status in (200, 404) and each.t < call.start for each in tries):
                yield call.status != 200, call
            elif all(call.t < each.start for each in tries):
                yield call.status != 401, call


@rule("USR-2")
def lost_disks_give_no_old_answers(run: Timeline) -> Cases:
    """Reads and logins are current at a replica that is back with an old or empty disk"""
    for held, call in *reads_are_current(run), *tokens_work_until_removed(run):
        faults = run.touching(call.start, call.t)
        if any("disk" in each.traits and getattr(call, "via", "") in each.nodes for each in faults):
            yield held, call


@rule("ENR-1")
def shares_fit(run: Timeline) -> Cases:
    """A feeder's shares, with those still held, fit its cap"""
    for read in run.having("taken_kw"):
        caps_kw = Order(run).since(read.start, "nominal", "kw")
        cap_kw = max(caps_kw) if read.op == "farms south" else CAP_KW_A_FARM * len(run.setup.sites)
        yield read.taken_kw <= cap_kw + 1e-6, read


@rule("OPS-7")
def nothing_crashes(run: Timeline) -> Cases:
    """No request gets HTTP 500, and no command hangs, crashes or has an unlisted exit code"""
    yield from ((call.status != 500, call) for call in run.having("via"))
    commands = (call for call in run["call"] if hasattr(call, "code"))  # those of the disaster too
    yield from ((0 <= call.code <= 4 and not call.crashed, call) for call in commands)


@rule("OPS-7 USR-4")
def commands_find_a_replica(run: Timeline) -> Cases:
    """A command succeeds while a majority is well"""
    for call in run.having("code"):
        if call.who.startswith("writer") and run.is_majority_well(call.start - PROMPT_S, call.t):
            yield call.code == 0 or (call.code == 2 and getattr(call, "may_be_refused", False)), call


def answers_when_cut_off(run: Timeline, calls: list[Event]) -> Cases:
    for call in calls:
        cuts = run.throughout("cut", call.start - PROMPT_S, call.t)
        if call.status > 0 and any(getattr(call, "via", "") in each.nodes for each in cuts):
            yield call.status != 200, call


@rule("OPS-7")
def no_quorum_no_answer(run: Timeline) -> Cases:
    """A replica that is cut off takes no change, and shows nothing of the store"""
    return answers_when_cut_off(run, run.having("audit") + run.having("shows") + run.having("entries"))


def _mended(run: Timeline, how: str) -> Cases:
    for each in (each for each in run["mended"] if each.how == how):
        due = dict(each.backed_up if how == "rebuild" else each.latest)
        if how == "restore":
            due |= {part: due[part] | each.backed_up[part] for part in ("tariff", "caps north", "caps south")}
        yield each.backed_up["caps south"] != each.latest["caps south"], "nothing changed after the backup"
        yield from ((each.found.get(part) == due[part], (due[part], each.found.get(part))) for part in due)


@rule("BAK-1")
def a_rebuild_brings_the_backup_back(run: Timeline) -> Cases:
    """After every disk is lost, the state is the backup's"""
    return _mended(run, "rebuild")


@rule("BAK-3")
def a_restore_is_partial(run: Timeline) -> Cases:
    """A restore into a running cluster puts back prices and caps, and keeps the rest"""
    return _mended(run, "restore")


@rule("BAK-5")
def a_recovery_loses_nothing(run: Timeline) -> Cases:
    """`recover` keeps all that the survivors held"""
    return _mended(run, "recover")


@rule("SEC-2")
def backups_hold_no_secret(run: Timeline) -> Cases:
    """No token or private key is in a backup"""
    return ((not each.leaked, each) for each in run["backup"])
