"""Lets several commands take the same options, which are then declared once."""

import functools
import inspect
from collections.abc import Callable
from typing import Any

Command = Callable[..., None]


def with_options(name: str, gather: Callable[..., object]) -> Callable[[Command], Command]:
    """Gives a command the parameters of `gather` in place of its own `name`, which gets what that returns."""
    shared = inspect.signature(gather).parameters

    def decorate(command: Command) -> Command:
        own = [each for each in inspect.signature(command).parameters.values() if each.name != name]
        signature = inspect.Signature(
            [*own, *(each.replace(kind=each.KEYWORD_ONLY) for each in shared.values())]
        )

        @functools.wraps(command)
        def run(*arguments: Any, **options: Any) -> None:
            given = signature.bind(*arguments, **options).arguments
            gathered = gather(**{key: given.pop(key) for key in shared if key in given})
            command(**given, **{name: gathered})

        vars(run)["__signature__"] = signature
        run.__annotations__ = {each.name: each.annotation for each in signature.parameters.values()}
        return run

    return decorate
