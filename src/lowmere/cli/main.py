"""The `lowmere` program. Commands import what they need when they run, so that a farm loads little."""

import atexit
import copy
import gc
import inspect
import json
import os
import sys
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any, get_args

import typer
from typer.core import TyperGroup

from lowmere.cli.apart import direct, part
from lowmere.cli.apply import apply, export
from lowmere.cli.backup import backup, recover, restore
from lowmere.cli.caps import caps
from lowmere.cli.farm import farm
from lowmere.cli.farms import farms
from lowmere.cli.feeders import feeders, meters
from lowmere.cli.fleet import fleet
from lowmere.cli.holidays import holidays
from lowmere.cli.init import init
from lowmere.cli.meter import meter
from lowmere.cli.operators import changes, operators, tokens
from lowmere.cli.proof import check_proof, proof
from lowmere.cli.remote import with_api_options
from lowmere.cli.replicas import replica, replicas
from lowmere.cli.report import compare, report, verify
from lowmere.cli.rounds import confirm_clock, go_back, pause, resume, rounds, skip_rounds, to_share, why
from lowmere.cli.simulate import simulate, study
from lowmere.cli.status import status
from lowmere.cli.tariff import tariff
from lowmere.errors import UserError

_UsageError: Any = typer.BadParameter.__base__  # Typer exports it under no name.


class _Commands(TyperGroup):
    """The program's commands, with plainer help and with the parser's errors in JSON too."""

    def invoke(self, ctx: Any) -> Any:
        try:
            return super().invoke(ctx)
        except _UsageError as error:
            _print_json_error(error.format_message())
            raise
        except typer.Abort:
            _print_json_error("the question was not answered with yes, so nothing was changed")
            raise

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        """Keeps `--help` from showing `<bool>` after a flag, and a repeated option from dropping a file."""
        chosen = [self.commands[name] for name in args[:1] if name in self.commands]
        within = [each for group in chosen for each in getattr(group, "commands", {}).values()]
        for command in (self, *chosen, *within):
            for option in command.get_params(ctx):
                if getattr(option, "is_flag", False):
                    option.metavar = ""
                elif _takes_one_file(command.callback, option.name):
                    _refuse_a_second_file(option.opts, args)
        return super().parse_args(ctx, args)


def _takes_one_file(command: Callable[..., Any] | None, option: str | None) -> bool:
    parameter = inspect.signature(command).parameters.get(option or "") if command else None
    return parameter is not None and get_args(parameter.annotation)[:1] in ((Path,), (Path | None,))


def _refuse_a_second_file(names: list[str], args: list[str]) -> None:
    """The parser would take the last file that is given for an option, and drop the others silently."""
    words = [word for arg in args for word in (arg.split("=", 1) if arg.startswith("--") else [arg])]
    files = dict.fromkeys(file for name, file in pairwise(words) if name.startswith("-") and name in names)
    if len(files) > 1:
        raise UserError(f"{names[0]} takes one file, but was given {' and '.join(files)}")


app = typer.Typer(
    cls=_Commands,
    help="Farms on one feeder learn together how to run their batteries, under a checked cap.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
PANELS: dict[str, list[Callable[..., None] | typer.Typer]] = {
    "Set up and run": [
        init,
        apply,
        export,
        replica,
        farm,
        farms,
        feeders,
        meter,
        meters,
        replicas,
        operators,
        tokens,
    ],
    "Operate": [status, rounds, why, pause, to_share, resume, go_back, changes, tariff, holidays, caps],
    "Show the network operator": [proof, check_proof],
    "Back up and repair": [backup, restore, recover, confirm_clock, skip_rounds],
    "Simulate and study": [fleet, simulate, report, verify, study, compare, direct, part],
}
for panel, commands in PANELS.items():
    for command in commands:
        if isinstance(command, typer.Typer):
            for each in command.registered_commands:
                each.callback = each.callback and with_api_options(each.callback)
            app.add_typer(command, rich_help_panel=panel)
        else:
            app.command(rich_help_panel=panel)(with_api_options(command))

EXTRAS = {"prometheus_client": "server", "nemreader": "nem12"} | dict.fromkeys(
    ("highspy", "matplotlib", "psutil", "pyarrow"), "sim"
)


def _print_version(is_asked: bool) -> None:
    if is_asked:
        from importlib.metadata import version

        typer.echo(f"lowmere {version('lowmere')}")
        raise typer.Exit


@app.callback()
def _options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    pass


def main() -> None:
    """Runs the command line. A UserError is printed as one sentence, and sets the exit code."""
    # Arrays here are small, and processes many: a pool of threads in each would only get in the way.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    atexit.register(gc.freeze)  # or Python's last collections take a tenth of a short command's time
    try:
        _run()
    except UserError as error:
        print(f"lowmere: {error}", file=sys.stderr)
        _print_json_error(str(error))
        sys.exit(error.exit_code)


def _print_json_error(text: str) -> None:
    if "--json" in sys.argv:
        print(json.dumps({"error": text}))


def _only(names: list[str]) -> typer.Typer:
    """The program with just the named command, if it has one. Typer would build them all first."""
    chosen = copy.copy(app)
    chosen.registered_commands = [
        each
        for each in app.registered_commands
        if each.callback and each.callback.__name__.replace("_", "-") in names
    ]
    chosen.registered_groups = [
        each
        for each in app.registered_groups
        if each.typer_instance and each.typer_instance.info.name in names
    ]
    return chosen if chosen.registered_commands or chosen.registered_groups else app


def _run() -> None:
    try:
        "".join(sys.argv[1:]).encode()
    except UnicodeEncodeError:
        raise UserError("an argument is not UTF-8 text") from None
    try:
        _only(sys.argv[1:2])()
    except ModuleNotFoundError as error:
        if extra := EXTRAS.get(error.name or ""):
            raise UserError(f"this command needs more installed: pip install 'lowmere[{extra}]'") from None
        raise
