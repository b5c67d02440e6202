"""What the commands that ask the operator's API share: their options, and how they print."""

import inspect
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from lowmere.cli.shared_options import Command, with_options
from lowmere.operator import Client
from lowmere.operator.commands import as_one_command

OperatorToml = Annotated[
    Path, typer.Option("--config", envvar="LOWMERE_OPERATOR", help="Your operator.toml.", dir_okay=False)
]
ReplicaToml = Annotated[Path, typer.Argument(help="A replica's config.", dir_okay=False)]
Json = Annotated[bool, typer.Option("--json", help="Print JSON, for programs.")]


@dataclass(frozen=True)
class ApiClient:
    """The operator's API, as one command uses it."""

    config: Path = Path("operator.toml")
    json: bool = False

    @property
    def client(self) -> Client:
        """One whose side remarks go to stderr."""
        return Client(self.config, complain)

    def show(self, result: Any, text: str) -> None:
        """Prints the result as JSON if that was asked for, and else the text."""
        show(result, self.json, text)

    def say(self, message: str) -> None:
        """Prints the sentence that the API answered a change with."""
        self.show({"message": message}, message)


def _api_client(config: OperatorToml = ApiClient.config, json: Json = False) -> ApiClient:
    return ApiClient(config, json)


def with_api_options(command: Command) -> Command:
    """The command with the options --config and --json in place of its parameter `api`, if it has one."""
    takes_api = "api" in inspect.signature(command).parameters
    return with_options("api", _api_client)(as_one_command(command)) if takes_api else command


def show(result: Any, json: bool, text: str) -> None:
    """Prints the result as JSON if `json` is set, and else the text."""
    typer.echo(msgspec.json.encode(result) if json else text)


def complain(text: str) -> None:
    """Prints a side remark, apart from the result."""
    typer.echo(text, err=True)


def as_json(answer: object) -> Any:
    """An answer as the dicts, lists and texts that `--json` shows."""
    return msgspec.to_builtins(answer)
