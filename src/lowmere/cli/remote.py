"""What the commands that ask the operator's API share: their options, and how they print."""

import functools
import inspect
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from lowmere.operator import Client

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


def with_api_options(command: Callable[..., None]) -> Callable[..., None]:
    """The command with the options --config and --json in place of its first parameter, if that is `api`."""
    if "api" not in (own := inspect.signature(command).parameters):
        return command

    def run(*, config: OperatorToml = ApiClient.config, json: Json = False, **given: Any) -> None:
        command(ApiClient(config, json), **given)

    parameters = [*list(own.values())[1:], *list(inspect.signature(run).parameters.values())[:2]]
    functools.update_wrapper(run, command)
    vars(run)["__signature__"] = inspect.Signature(parameters)
    run.__annotations__ = {each.name: each.annotation for each in parameters}
    return run


def show(result: Any, json: bool, text: str) -> None:
    """Prints the result as JSON if `json` is set, and else the text."""
    typer.echo(msgspec.json.encode(result) if json else text)


def complain(text: str) -> None:
    """Prints a side remark, apart from the result."""
    typer.echo(text, err=True)


def as_json(answer: object) -> Any:
    """An answer as the dicts, lists and texts that `--json` shows."""
    return msgspec.to_builtins(answer)
