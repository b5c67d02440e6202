"""What the commands that ask the operator's API share: their options, and how they print."""

import contextlib
import fcntl
import functools
import inspect
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from lowmere.operator.connection import Connection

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
    def connection(self) -> Connection:
        """One whose side remarks go to stderr."""
        return Connection(self.config, functools.partial(typer.echo, err=True))

    def ask(self, method: str, path: str, body: object = None, into: Any = Any, **choice: Any) -> Any:
        """See `Connection.ask`."""
        return self.connection.ask(method, path, body, into, **choice)

    def show(self, result: Any, text: str) -> None:
        """Prints the result as JSON if that was asked for, and else the text."""
        show(result, self.json, text)

    def change(self, method: str, path: str, body: object = None, insist: bool = False) -> None:
        """Makes a change, and prints the sentence that the API answers with."""
        message = self.connection.change(method, path, body, insist)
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


@contextlib.contextmanager
def changing_folder(config: Path) -> Iterator[None]:
    """Waits until no other command is changing the co-op's folder. Each replica list must follow the last."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # The command says what is wrong with the folder.
            lock = stack.enter_context((config.parent / "keys/lock").open("a"))
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                typer.echo("Waiting for another command that is changing the co-op's folder.", err=True)
                fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def one_at_a_time(command: Callable[..., None]) -> Callable[..., None]:
    """The command, run inside `changing_folder`."""

    @functools.wraps(command)
    def run(api: ApiClient, *given: Any, **named: Any) -> None:
        with changing_folder(api.config):
            command(api, *given, **named)

    return run


def show(result: Any, json: bool, text: str) -> None:
    """Prints the result as JSON if `json` is set, and else the text."""
    typer.echo(msgspec.json.encode(result) if json else text)
