"""What `lowmere replicas confirm` shows an operator after a theft, as lines of text."""

import json
from collections.abc import Iterator
from typing import Any


def review_lines(review: dict[str, Any]) -> Iterator[str]:
    """What `confirm` shows. Every field that the digest covers is printed, or was checked by `confirm`."""
    yield f"settings: {_fields(review['settings'])}"
    for feeder in review["feeders"]:
        roster = dict(feeder["roster"])
        feeder_id, sites = roster.pop("feeder_id"), roster.pop("sites")
        yield f"feeder {_value(feeder_id)}, with {len(sites)} farms: {_fields(roster)}"
        caps = [f"  temporary cap: {_fields(cap)}" for cap in feeder["temporary_caps"]]
        yield from caps or ["  no temporary cap"]
        rest = {name: value for name, value in feeder.items() if name not in ("roster", "temporary_caps")}
        yield from (f"  {name}={_value(value)}" for name, value in rest.items())
        yield from (f"  {_fields(site)}" for site in sites)
    yield from [f"tariff: {_fields(run)}" for run in review["tariff"]] or ["no loaded prices"]
    for tariff_id, terms in review["tariff_terms"].items():
        yield f"terms of tariff {_value(tariff_id)}: {_fields(terms)}"
    yield f"holidays={_value(review.get('holidays', []))}"
    yield f"logins_to_remove={_value(review['logins_to_remove'])}"
    yield f"digest: {review['digest']}"


def _fields(fields: dict[str, Any], prefix: str = "") -> str:
    return "  ".join(
        _fields(value, f"{name}.") if isinstance(value, dict) else f"{prefix}{name}={_value(value)}"
        for name, value in fields.items()
    )


def _value(value: Any) -> str:
    """As JSON, so that a name that a thief stored can't hide lines or move the cursor."""
    return json.dumps(int(value) if isinstance(value, float) and value.is_integer() else value)
