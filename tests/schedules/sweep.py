"""Many schedules: which failed, and a tally of what they went through."""

import multiprocessing
from collections import Counter
from collections.abc import Iterable
from functools import partial

from msgspec import Struct

from lowmere.core.protocol.messages import Signal
from lowmere.core.protocol.records import Decided
from lowmere.core.secagg.mask_keys import SignedMaskKey
from tests.schedules.checker import Breach, Checker, check
from tests.schedules.history import Committed, History, OwnerSaid, Sampled, TookOver
from tests.schedules.hostile import HostileSchedule
from tests.schedules.live import LiveSchedule
from tests.schedules.live_checker import LiveChecker
from tests.schedules.schedule import Schedule


def schedule_of(seed: int, live: bool, hostile: bool) -> Schedule:
    return (LiveSchedule if live else HostileSchedule if hostile else Schedule)(seed)


def attempt(seed: int, live: bool = False, hostile: bool = False) -> tuple[str | None, Counter[str]]:
    schedule = schedule_of(seed, live, hostile)
    checker = LiveChecker(schedule.feeder, schedule.hostile) if live else Checker(schedule.hostile)
    history = schedule.run()
    tally = Counter({f"fault: {kind}": count for kind, count in schedule.faults.struck.items()})
    tally += _tally(history)
    try:
        check(history, checker)
    except Breach as breach:
        options = f"--first {seed} --trace" + " --live" * live + " --hostile" * hostile
        return f"{breach}. Seed {seed}: python -m tests.schedules {options}", tally
    return None, tally + Counter({f"judged: {each.name}": n for each, n in checker.report.checked.items()})


def sweep(
    seeds: Iterable[int], jobs: int, live: bool = False, hostile: bool = False
) -> tuple[list[str], Counter[str]]:
    failures, total = [], Counter()
    with multiprocessing.get_context("spawn").Pool(jobs) as pool:
        for failure, tally in pool.imap(partial(attempt, live=live, hostile=hostile), seeds, chunksize=5):
            failures += [failure] if failure else []
            total += tally
    return failures, total


def describe(value: object) -> str:
    """Without bytes, which are long, and among which are masks that no seed decides."""
    if isinstance(value, bytes):
        return "..."
    if isinstance(value, SignedMaskKey):
        return value.site_id
    if isinstance(value, Struct):
        return _fields(value, value.__struct_fields__)
    if hasattr(value, "_fields"):
        return _fields(value, value._fields)
    if isinstance(value, dict | frozenset):
        return str(sorted(value))
    return f"[{', '.join(map(describe, value))}]" if isinstance(value, tuple) else str(value)


def _fields(value: object, names: Iterable[str]) -> str:
    shown = [name for name in names if name not in ("outlook", "candidates", "last_heard", "challenge")]
    fields = {name: getattr(value, name) for name in shown}
    text = ", ".join(f"{name}={describe(each)}" for name, each in fields.items() if type(each) is not bytes)
    return f"{type(value).__name__}({text})"


def _tally(history: History) -> Counter[str]:
    tally, fence, last = Counter(schedules=1), 0, "nothing"
    for _, event in history:
        match event:
            case TookOver():
                tally[f"takeover after {last}"] += bool(fence)
                fence = event.fence
            case OwnerSaid():
                tally["messages from a replaced owner"] += event.fence != fence
                if isinstance(event.message, Signal):
                    tally["cuts sent" if event.message.cut else "increments sent"] += 1
                    tally["signals from a replaced owner"] += event.fence != fence
            case Sampled():
                tally["samples on a signal"] += event.signal is not None
                tally["samples that charged"] += event.battery_kw > 0
            case Committed(_, entry):
                last = type(entry).__name__
                if isinstance(entry, Decided):
                    tally["farms named"] += len(entry.evidence.named)
                    summed = "on its sum" if entry.evidence.checked else "with no sum"
                    tally["rounds published" if entry.evidence.version else f"rounds refused {summed}"] += 1
    return tally
