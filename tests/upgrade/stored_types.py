"""The layout of every stored type, and its record in stored_types.json.

    .venv/bin/python -m tests.upgrade.stored_types    # records them, unless one changed with no new FORMAT

A type counts as stored if the source reads it with one of READERS, and it is not a message
that lives only on a connection. Classes' names are pinned only where they are tags in the bytes.
"""

import ast
import json
import sys
import typing
from importlib import import_module
from pathlib import Path

import msgspec.inspect as types
from msgspec import Struct

from lowmere.core.limits.state import CheckState
from lowmere.core.protocol.codec import Message
from lowmere.core.protocol.records import Head

RECORD = Path(__file__).with_suffix(".json")
SOURCE = Path(__file__).parents[2] / "src"
READERS = "decode", "decode_json", "value_of", "by_feeder", "Table.of"
ONLY_ON_A_CONNECTION = "lowmere.replica.link", "lowmere.lab.cluster", "lowmere.farm.status"
PACKED = {Head: {"merge_state": CheckState}}  # fields of bytes that hold another type
SIGNED = "SignedOutcome", "SignedReplicaList"  # messages that are stored too


def layouts():
    """Each stored type's format, its fields, and the values that its enumerations allow."""
    found = {}
    for kind in _read_by_the_source():
        is_message = issubclass(kind, Message) and kind.__name__ not in SIGNED
        if not (is_message or kind.__module__.startswith(ONLY_ON_A_CONNECTION)):
            assert found.setdefault(kind.__name__, layout := layout_of(kind)) == layout, f"two of {kind}"
    return dict(sorted(found.items()))


def layout_of(kind):
    fields, values = {}, {}
    _describe(types.type_info(kind), "", fields, values)
    return {"format": getattr(kind, "FORMAT", 1), "fields": fields, "values": values}


def faults(recorded, now):
    """What would make one release misread another's bytes."""
    for name in sorted(recorded.keys() & now.keys()):
        old, new = recorded[name], now[name]
        if new["format"] > old["format"]:
            continue
        for path in sorted(old["fields"].keys() | new["fields"].keys()):
            if (was := old["fields"].get(path)) != (is_now := new["fields"].get(path)):
                yield f"{name}{path} changed, so raise {name}.FORMAT.\n  was: {was}\n  now: {is_now}"
        for path, values in old["values"].items():  # An earlier release refuses a new value by itself.
            if lost := set(values.split()) - set(new["values"].get(path, "").split()):
                yield f"{name}{path} lost {sorted(lost)}, so raise {name}.FORMAT and convert them."


def _read_by_the_source():
    for path in SOURCE.rglob("*.py"):
        calls = [
            node
            for node in ast.walk(ast.parse(path.read_text()))
            if isinstance(node, ast.Call) and ast.unparse(node.func) in READERS and len(node.args) > 1
        ]
        for call in calls:
            module = import_module(".".join(path.relative_to(SOURCE).with_suffix("").parts))
            for name in (node.id for node in ast.walk(call.args[1]) if isinstance(node, ast.Name)):
                if name == "cls":
                    kinds = [kind for kind in vars(module).values() if _is_defined_in(kind, module)]
                else:
                    kinds = [vars(module).get(name)]
                yield from _structs_among(kinds)


def _is_defined_in(kind, module):
    return getattr(kind, "__module__", "") == module.__name__


def _structs_among(kinds):
    for kind in kinds:
        if isinstance(kind, type) and issubclass(kind, Struct):
            yield kind
        yield from _structs_among(typing.get_args(kind))


def _describe(info, path, fields, values):
    """The type in words. Each struct inside it is added to `fields` by its path."""

    def inner(info, step=""):
        return _describe(info, path + step, fields, values)

    if hasattr(info, "fields"):
        packed = PACKED.get(info.cls, {})
        own = {
            field.encode_name: types.type_info(packed[field.name]) if field.name in packed else field.type
            for field in info.fields
        }
        tag = f"<{info.tag}>" if getattr(info, "tag", None) else ""
        described = [f"{name}: {inner(kind, f'{tag}.{name}')}" for name, kind in own.items()]
        is_array = getattr(info, "array_like", isinstance(info, types.NamedTupleType))
        fields[path + tag] = ("array " if is_array else "map ") + ", ".join(
            described if is_array else sorted(described)
        )
        return "struct"
    match info:
        case types.Metadata():
            return inner(info.type)
        case types.LiteralType() | types.EnumType():
            allowed = info.values if isinstance(info, types.LiteralType) else [e.value for e in info.cls]
            values[path] = " ".join(sorted(map(str, allowed)))
            return "enum"
        case types.UnionType():
            return " | ".join(sorted(map(inner, info.types)))
        case types.TupleType():
            return f"({', '.join(inner(item, f'[{at}]') for at, item in enumerate(info.item_types))})"
        case types.CollectionType():
            return f"[{inner(info.item_type)}]"
        case types.DictType():
            return f"{{{inner(info.key_type, '[key]')}: {inner(info.value_type)}}}"
    return type(info).__name__.removesuffix("Type").lower()


if __name__ == "__main__":
    if found := "\n".join(faults(json.loads(RECORD.read_text()), now := layouts())):
        sys.exit(found)
    RECORD.write_text(json.dumps(now, indent=1) + "\n")
