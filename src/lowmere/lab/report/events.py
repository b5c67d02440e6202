"""What befell a run: the faults that were injected, and the changes that an operator made."""

from typing import Any, NamedTuple

from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.fleet.faults import MeterErrors
from lowmere.lab.report.run import Run

_REPLICA_FAULTS = {
    "kill": "killed",
    "pause": "paused",
    "isolate": "cut off",
    "wipe": "restarted with an empty disk",
    "rollback": "restarted with an old disk",
    "mute": "could not send",
    "deafen": "could not receive",
    "kill_worker": "lost a worker",
    "kill_store": "lost its store",
}
_FARM_FAULTS = {
    "cut_off": "cut off",
    "lie": "sent false updates",
    "crash": "crashed",
    "greedy": "trained on their rewards alone",
    "spoil": "spoiled the secure sums",
}


class RunEvent(NamedTuple):
    """One fault or operator's change, and the rounds that it lasted."""

    round: int
    rounds: int
    what: str
    into_s: float = 0.0  # from the start of its round, where that is known


def faults_of(run: Run) -> list[RunEvent]:
    """The faults of replicas, farms and meters, in order. Earlier releases recorded only some of them."""
    manifest, faults = run.manifest, run.manifest.get("faults", {})
    is_earlier_study = "model" in manifest and "skipped_faults" not in manifest
    events = [
        RunEvent(each["round"], each["rounds"], _of_replicas(each), each.get("at_s") or 0.0)
        for each in manifest.get("strikes", ())
    ]
    for each in faults.get("site_events", manifest.get("hostile", ())):
        if not each["sites"] and each["do"] != "lose_keepers":  # Keepers are chosen in the round.
            continue
        farms = f"{len(each['sites']):,} farms" if len(each["sites"]) != 1 else f"Farm {each['sites'][0]}"
        what = f"{farms} {_FARM_FAULTS.get(each['do'], each['do'])}"
        what = "A group of keepers failed" if each["do"] == "lose_keepers" else what
        if is_earlier_study and each["do"] in ("crash", "lose_keepers"):
            continue  # It recorded them, but applied neither.
        events.append(RunEvent(each["round"], each["rounds"], what))
    has_meters = any(each.metered or any(own.meters for own in each.branches) for each in run.fleet.feeders)
    for each in faults.get("meter_events", ()) if has_meters else ():
        what = (
            f"{'Every' if each['all'] else 'The first'} feeder meter failed ({each['how'].replace('_', ' ')})"
        )
        events.append(RunEvent(each["round"], each["rounds"], what))
    within = (each._replace(rounds=min(each.rounds, run.hours + 1 - each.round)) for each in events)
    return sorted(each for each in within if each.round <= run.hours)


def changes_of(run: Run) -> list[RunEvent]:
    """The operator's changes, in order."""
    return [RunEvent(each.round, 1, f"The operator {each.change.what}") for each in run.operations]


def chances_of(run: Run) -> str:
    """The farms' random faults in words, such as "4% late, 1% stale base". Empty if there were none."""
    faults = run.manifest.get("faults", {})
    chances = faults.get("chances", {}) | {"deaf to the live signal": faults.get("meter", {}).get("deaf")}
    named = (f"{100 * chance:g}% {name.replace('_', ' ')}" for name, chance in chances.items() if chance)
    return ", ".join(named)


def meter_errors_of(run: Run) -> list[str]:
    """A sentence on the meters' errors and the signal's delay, unless they were the usual ones."""
    given, usual = run.manifest.get("faults", {}).get("meter", {}), MeterErrors()
    names = given.keys() - {"deaf"}
    changed = [f"{name} {given[name]:g}" for name in names if given[name] != getattr(usual, name, None)]
    return [f"Readings had {', '.join(sorted(changed))}."] * bool(changed)


def effect_of(run: Run, event: RunEvent) -> str:
    """What happened to rounds and farms from the event's round until the one after its last."""
    first, last = event.round, min(event.round + event.rounds, run.hours)
    rows = [row for row in run.rounds if first <= row["round"] <= last]
    missed = max(last - first + 1, 0) * len(run.fleet.feeders) - len(rows)
    refused = sum(row["outcome"] == "refused" for row in rows)
    fallback = run.fallback_share[(first - 1) * INTERVALS_PER_HOUR : last * INTERVALS_PER_HOUR].max(initial=0)
    effects = [f"{count:,} {word}" for count, word in ((missed, "missed"), (refused, "refused")) if count]
    text = f"Rounds: {' and '.join(effects)}" if effects else "Every round was published"
    part = f"{fallback:.0%}" if 0.01 <= fallback <= 0.99 else f"{100 * fallback:.4g}%"
    return f"{text}; up to {part} of farms in fallback" if fallback else text


def _of_replicas(strike: dict[str, Any]) -> str:
    replicas = f"Replica{'s' * (len(strike['replicas']) > 1)} {', '.join(map(str, strike['replicas']))}"
    return f"{replicas} {_REPLICA_FAULTS.get(strike['do'], strike['do'])}"
