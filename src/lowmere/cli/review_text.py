"""The caps and rosters that `lowmere replicas confirm` shows. Every stored field is printed."""

import json
from collections.abc import Iterator
from typing import Any


def review_text(review: dict[str, Any]) -> str:
    return "\n".join(_lines(review))


def _lines(review: dict[str, Any]) -> Iterator[str]:
    yield f"settings: {_fields(review['settings'])}"
    for feeder in review["feeders"]:
        roster = dict(feeder["roster"])
        feeder_id, sites = roster.pop("feeder_id"), roster.pop("sites")
        yield f"feeder {_value(feeder_id)}, with {len(sites)} farms: {_fields(roster)}"
        caps = [f"  temporary cap: {_fields(cap)}" for cap in feeder["temporary_caps"]]
        yield from caps or ["  no temporary cap"]
        yield from (f"  {_fields(site)}" for site in sites)
    yield f"digest: {review['digest']}"


def _fields(fields: dict[str, Any], prefix: str = "") -> str:
    return "  ".join(
        _fields(value, f"{name}.") if isinstance(value, dict) else f"{prefix}{name}={_value(value)}"
        for name, value in fields.items()
    )


def _value(value: Any) -> str:
    """As JSON, so that a name that a thief stored can't hide lines or move the cursor."""
    return json.dumps(int(value) if isinstance(value, float) and value.is_integer() else value)
