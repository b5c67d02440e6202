"""A stored type changes only with its `FORMAT`, so that no release drops fields that a later one wrote."""

import json
from typing import Literal

import pytest
from msgspec import defstruct

from tests.upgrade.stored_types import RECORD, faults, layout_of, layouts

FIELDS = [("kw", float), ("mode", Literal["live", "shadow"])]


@pytest.mark.slow
def test_every_stored_type_is_as_recorded():
    recorded, now = json.loads(RECORD.read_text()), layouts()
    assert not "\n".join(faults(recorded, now))
    assert now == recorded, "record the new format: .venv/bin/python -m tests.upgrade.stored_types"


def stored(fields=FIELDS, name="Inner", format=1, **options):
    inner = defstruct(name, fields, **{"array_like": True} | options)
    outer = defstruct("Outer", [("by_farm", dict[str, inner | None])], namespace={"FORMAT": format})
    return {"Outer": layout_of(outer)}


@pytest.mark.parametrize(
    "change",
    [
        {"fields": [*FIELDS, ("pause_s", float, 0.0)]},
        {"fields": FIELDS[:1]},
        {"fields": FIELDS[::-1]},
        {"fields": [("kw", int), FIELDS[1]]},
        {"fields": [FIELDS[0], ("mode", Literal["live"])]},
        {"array_like": False},
        {"tag": True},
    ],
)
def test_a_change_deep_inside_a_type_needs_a_higher_format(change):
    assert list(faults(stored(), stored(**change)))
    assert not list(faults(stored(), stored(**change, format=2)))


def test_a_class_may_be_renamed_unless_its_name_is_a_tag():
    assert not list(faults(stored(), stored(name="Renamed")))
    assert list(faults(stored(tag=True), stored(name="Renamed", tag=True)))
