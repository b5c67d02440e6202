"""What operators read, and what the record keeps of each answer.

`shows` has the parts of the stored state that an answer claims to show whole, each as keys and values.
"""

import hashlib
import json
import time
from collections.abc import Callable
from datetime import datetime
from functools import partial
from typing import Any

import numpy as np

Kept = dict[str, Any]


def _logins(logins: list[Kept]) -> Kept:
    return {"shows": {"logins": {each["name"]: each["role"] for each in logins}}}


def _caps(feeder: str, caps: list[Kept]) -> Kept:
    shows = {f"caps {feeder}": {}, f"limits {feeder}": {}}
    for each in (each for each in caps if not each["event_id"]):
        shows[f"{'caps' if is_on_all_import(each) else 'limits'} {feeder}"][f"{each['cap_kw']:g}"] = True
    return {"shows": shows, "events": [each["event_id"] for each in caps]}


def is_on_all_import(cap: Kept) -> bool:
    """Whether a listed cap is on its whole feeder's import."""
    return not (cap["branch_id"] or cap.get("site_id") or cap.get("direction") == "export")


def _farms(feeder: str, farms: list[Kept]) -> Kept:
    shows = {f"shares {feeder}": {each["site_id"]: each["share_kw"] for each in farms}}
    if feeder == "south":
        shows["revoked"] = {each["site_id"]: True for each in farms if each["standing"] == "revoked"}
    return {"shows": shows, "taken_kw": sum(max(each["share_kw"], each["held_kw"]) for each in farms)}


def _figure(part: str, key: str, field: str, answer: Kept) -> Kept:
    return {"shows": {part: {} if answer[field] is None else {key: answer[field]}}}


def _tariff(prices: list[Kept]) -> Kept:
    since_s = time.time() - 3600
    coming = (each for each in prices if datetime.fromisoformat(each["time"]).timestamp() > since_s)
    editions = sorted({round(1e5 * each["export_price"]) for each in coming})
    return {"shows": {"tariff": {"editions": editions} if editions else {}}}


def _meters(feeders: list[Kept]) -> Kept:
    return {"shows": {"meters": {each["meter_id"]: each["standing"] for each in feeders[0]["meters"]}}}


def _status(status: Kept) -> Kept:
    kept = {"running": status["running"], "alarms": [each["kind"] for each in status["alarms"]]}
    if not status["feeders"]:
        return kept
    north, south = sorted(status["feeders"], key=lambda each: each["feeder_id"])
    orders = {order: True for order in ("paused", "to_share") if north["orders"][order]}
    return kept | {
        "shows": {"orders": orders, "nominal": {"kw": south["nominal_cap_kw"]}},
        "owner": (north["owner"] or "").partition("/")[0],
        "version": north["version"],
        "newest": north["last"]["round"] if north["last"] else 0,
        "live": _live((north["live"] or {}).get("now") or {}),
    }


def _live(now: Kept) -> Kept:
    kept = {name: value for name, value in now.items() if not isinstance(value, list)}
    return kept | {each["name"]: each["kw"] for each in now.get("reserves", ())}


def _feeder(detail: Kept) -> Kept:
    return {"silent": detail["silent"], "farm_faults": detail["faults"]}


def _rounds(rounds: list[Kept]) -> Kept:
    changing = "alarms", "notices", "measured_kw"
    kept = [{name: value for name, value in each.items() if name not in changing} for each in rounds]
    ended = [each for each in kept if each["outcome"] != "waiting"]
    waiting = [each["round"] for each in kept if each["outcome"] == "waiting"]
    return {"rounds": ended, "newest": max((each["round"] for each in ended), default=0), "waiting": waiting}


def _changes(entries: list[Kept]) -> Kept:
    return {"entries": entries[::-1]}


def _field_count(value: Any) -> int:
    if isinstance(value, dict):
        return len(value) + sum(map(_field_count, value.values()))
    return sum(map(_field_count, value)) if isinstance(value, list) else 0


def of_why(why: Kept) -> Kept:
    check = why["firm"]
    terms_kw = np.sum([each["kw"] for each in check["terms"] if each["part"] != "margin"], axis=0)
    total_kw = np.array(check["total_kw"])
    errors_kw = terms_kw + check["margin_kw"] - total_kw, total_kw + check["spare_kw"] - why["caps_kw"]
    open_kw = (
        spare_kw
        for each in filter(None, (check, why["bold"]))
        for allowance, spare_kw in zip(each["allowance"], each["spare_kw"], strict=True)
        if allowance
    )
    return (
        {name: why[name] for name in ("round", "outcome", "version", "policy_sha256", "safety")}
        | {
            "error_kw": float(np.abs(errors_kw).max()),
            "spare_kw": min(check["spare_kw"]),
            "spare_when_charging_kw": min(open_kw, default=0.0),
            "fields": _field_count(why),  # A later release has more.
            "sha": hashlib.sha256(json.dumps(why).encode()).hexdigest()[:16],
        }
    )


READS: dict[str, tuple[str, Callable[[Any], Kept]]] = {
    "logins": ("GET operators", _logins),
    **{f"caps {at}": (f"GET feeders/{at}/caps", partial(_caps, at)) for at in ("north", "south")},
    **{f"farms {at}": (f"GET farms?feeder_id={at}", partial(_farms, at)) for at in ("north", "south")},
    "nominal": ("GET feeders/south/invitation-terms", partial(_figure, "nominal", "kw", "cap_kw")),
    "export": ("GET feeders/south/constraints", partial(_figure, "export", "kw", "export_cap_kw")),
    "safety": ("GET feeders/north/check-settings", partial(_figure, "safety", "factor", "safety")),
    "tariff": ("GET tariff?days=2", _tariff),
    "meters": ("GET meters?feeder_id=south", _meters),
    "status": ("GET status", _status),
    "feeder": ("GET feeders/north", _feeder),
    "rounds": ("GET feeders/north/rounds?limit=3&waiting=true", _rounds),
    "changes": ("GET changes?limit=6", _changes),
    "all rounds": ("GET feeders/north/rounds?limit=720&waiting=true", _rounds),
    "all changes": ("GET changes?limit=100000", _changes),
}
SHORT_READS = [name for name in READS if not name.startswith("all")]
