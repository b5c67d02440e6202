"""The generated parts of pages: each public function returns the Markdown for `<!-- generated: NAME -->`."""

import ast
import inspect
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import get_args

import msgspec
import typer

from lowmere.cli.main import app
from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.protocol.messages import FromFarm, ToFarm
from lowmere.core.protocol.meter_messages import FromMeter, ToMeter
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.policy import Policy
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.farm.config import FarmConfig
from lowmere.lab.fleet.folder import FleetSettings
from lowmere.learning.update import LocalUpdate
from lowmere.meter.config import MeterConfig
from lowmere.provision.operator import OperatorConfig
from lowmere.replica.api.openapi import FAILURES, describe
from lowmere.replica.api.server import ROUTES
from lowmere.replica.config import ApiConfig, OpenAdrConfig, ReplicaConfig
from lowmere.replica.monitoring.health import Health
from lowmere.replica.monitoring.metrics import exposition
from lowmere.runtime.pki.tls import TlsFiles
from lowmere.store.etcd.config import MemberConfig

ROOT = Path(__file__).parents[1]
SETTINGS = {
    "A feeder": Feeder,
    "A farm's listing": Site,
    "A farm's battery": Battery,
    "The cluster": Settings,
    "The cluster's timings": Timings,
    "fleet.toml": FleetSettings,
    "farm.toml": FarmConfig,
    "meter.toml": MeterConfig,
    "operator.toml": OperatorConfig,
    "replica.toml": ReplicaConfig,
    "replica.toml: api": ApiConfig,
    "replica.toml: member": MemberConfig,
    "replica.toml: openadr": OpenAdrConfig,
    "A table of TLS files": TlsFiles,
}


def commands() -> str:
    """Every command, with its help text and its options."""
    parts = []
    for name, command in all_commands():
        level = "#" * (name.count(" ") + 1)
        parts += [f"{level} {name}", command.help or ""]
        if not hasattr(command, "commands"):
            shown = [each for each in command.params if not each.hidden]
            arguments = [each for each in shown if each.param_type_name == "argument"]
            usage = [each.name.upper() if each.required else f"[{each.name.upper()}]" for each in arguments]
            parts.append("    " + " ".join([name, *usage, "[OPTIONS]"]))
            parts.append(_table(["argument or option", "default", "meaning"], map(_option_row, shown)))
    return "\n\n".join(parts)


def all_commands(name: str = "lowmere", group=None) -> Iterator[tuple[str, typer.core.TyperCommand]]:
    """Each command and group of commands, with its full name."""
    for word, command in sorted((group or typer.main.get_command(app)).commands.items()):
        if not command.hidden:
            yield f"{name} {word}", command
            if hasattr(command, "commands"):
                yield from all_commands(f"{name} {word}", command)


def _option_row(option) -> list[str]:
    is_argument = option.param_type_name == "argument"
    name = option.name.upper() if is_argument else " / ".join(option.opts + option.secondary_opts)
    if option.required:
        default = "required"
    elif isinstance(option.show_default, str):
        default = option.show_default
    else:
        default = "" if option.default is None or option.default is False else f"`{option.default}`"
    variable = f" Also read from `{option.envvar}`." if option.envvar else ""
    return [f"`{name}`", default, (option.help or "") + variable]


def settings() -> str:
    """The fields of every type that is configured, with their defaults, ranges and comments."""
    return "\n\n".join(f"## {title}\n\n{_fields(kind)}" for title, kind in SETTINGS.items())


def messages() -> str:
    """The fields of every message that a farm or a meter sends or gets, in their order on the wire."""
    groups = {
        "From a farm": FromFarm,
        "To a farm": ToFarm,
        "Parts of messages": LocalUpdate | Outcome | Policy | SafetyLimits,
        "From a meter": FromMeter,
        "To a meter": ToMeter,
    }
    parts = []
    for title, union in groups.items():
        parts.append(f"## {title}")
        for kind in get_args(union):
            tag = kind.__struct_config__.tag
            short_tag = f" (tag `{tag}`)" if tag not in (None, kind.__name__) else ""
            parts += [f"### {kind.__name__}{short_tag}", _fields(kind)]
    return "\n\n".join(parts)


def metrics() -> str:
    """Every Prometheus gauge, with its help text."""
    text = exposition(Health(running=False, quorum=False, answered_by="", now_s=0, replicas=())).decode()
    rows = [[f"`{name}`", meaning] for name, meaning in re.findall(r"# HELP (\w+) (.*)", text)]
    return _table(["metric", "meaning"], rows)


def _fields(kind: type) -> str:
    """A struct's docstring, and a table of its fields."""
    comments = _comments(ast.parse(source := inspect.getsource(kind)).body[0].body, source)
    rows = [
        [f"`{field.encode_name}`", _type(field.type), _default(field), comments.get(field.name, "")]
        for field in msgspec.inspect.type_info(kind).fields
    ]
    return inspect.getdoc(kind) + "\n\n" + _table(["key", "type", "default", "meaning"], rows)


def _comments(statements: list[ast.stmt], source: str) -> dict[str, str]:
    """For each annotated name, the comment at its end, and then the comment lines just above it."""
    lines, found = [line.strip() for line in source.splitlines()], {}
    for each in statements:
        if isinstance(each, ast.AnnAssign):
            first = each.lineno - 1
            while lines[first - 1].startswith("#"):
                first -= 1
            above = [line.removeprefix("# ") for line in lines[first : each.lineno - 1]]
            meaning = lines[each.end_lineno - 1].partition("  # ")[2].removesuffix(".")
            found[each.target.id] = " ".join([meaning and f"{meaning[0].upper()}{meaning[1:]}.", *above])
    return found


def _type(kind: msgspec.inspect.Type) -> str:
    if isinstance(kind, msgspec.inspect.Metadata):
        return _type(kind.type)
    if isinstance(kind, msgspec.inspect.UnionType):
        return " or ".join(
            _type(each) for each in kind.types if not isinstance(each, msgspec.inspect.NoneType)
        )
    if isinstance(kind, msgspec.inspect.LiteralType):
        return " or ".join(f"`{value}`" for value in kind.values)
    words = {"Str": "text", "Float": "number", "Int": "integer", "Bool": "true or false"}
    words |= {"Struct": "table", "Dict": "table", "VarTuple": "list", "Tuple": "list"}
    name = type(kind).__name__.removesuffix("Type")
    signs = {"gt": ">", "ge": "≥", "lt": "<", "le": "≤"}
    bounds = [f"{sign} {at:g}" for key, sign in signs.items() if (at := getattr(kind, key, None)) is not None]
    return ", ".join([words.get(name, name.lower()), *bounds])


def _default(field: msgspec.inspect.Field) -> str:
    if field.required:
        return "required"
    if (
        field.default is None
        or field.default is msgspec.NODEFAULT
        or isinstance(field.default, msgspec.Struct)
    ):
        return ""
    return f"`{msgspec.json.encode(field.default).decode()}`"


def alarms() -> str:
    """The advice on every alarm and notice. It is kept in the package, since the operator's page shows it."""
    advice = (ROOT / "src/lowmere/replica/page/alarms.md").read_text()
    return advice.replace("](../../../../docs/", "](../")


def api() -> str:
    """Every route of the HTTP API, and every type that they take or give."""
    document = describe(ROUTES)
    parts = ["## Errors", FAILURES, "## Routes"]
    for path, methods in sorted(document["paths"].items()):
        for method, route in methods.items():
            parts += [f"### {method.upper()} {path}", f"{route['summary']} {route['description']}"]
            rows = [
                [f"`{each['name']}`", each["in"], _schema(each["schema"]), "yes" * each["required"]]
                for each in route["parameters"]
            ]
            parts.append(_table(["parameter", "in", "type", "required"], rows))
            for word, message in (
                ("Body", route.get("requestBody", {})),
                ("Answer", route["responses"]["200"]),
            ):
                if "content" in message:
                    parts.append(f"{word}: {_schema(message['content']['application/json']['schema'])}")
    parts.append("## Types")
    for name, schema in sorted(document["components"]["schemas"].items()):
        parts += [f"#### {name}", schema.get("description", "")]
        if "properties" not in schema:
            parts.append(_schema(schema))
        rows = [
            [f"`{field}`", _schema(each), "yes" * (field in schema.get("required", ()))]
            for field, each in schema.get("properties", {}).items()
        ]
        parts.append(_table(["field", "type", "required"], rows))
    return "\n\n".join(parts)


def _schema(schema: dict) -> str:
    if "$ref" in schema:
        name = schema["$ref"].rpartition("/")[2]
        return f"[{name}](#{re.sub(r'[^a-z0-9_]', '', name.lower())})"
    if "anyOf" in schema:
        return " or ".join(map(_schema, schema["anyOf"]))
    if "enum" in schema:
        return "one of " + ", ".join(f"`{each}`" for each in schema["enum"])
    if isinstance(schema.get("items"), dict):
        return f"array of {_schema(schema['items'])}"
    if isinstance(schema.get("additionalProperties"), dict):
        return f"map to {_schema(schema['additionalProperties'])}"
    kind = schema.get("type", "any")
    return kind if isinstance(kind, str) else " or ".join(kind)


def _table(columns: list[str], rows: Iterable[list[str]]) -> str:
    lines = [
        "| " + " | ".join(" ".join(cell.split()).replace("|", r"\|") for cell in row) + " |" for row in rows
    ]
    return (
        "\n".join(["| " + " | ".join(columns) + " |", "|---" * len(columns) + "|", *lines]) if lines else ""
    )
