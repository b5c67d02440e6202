"""The rule that keeps every command's error true: once it has changed something, it is not a refusal.

A command may make many requests, and each error speaks only for its own. So `ask` notes here each change that
is confirmed or in doubt, and any error that ends the command after one becomes `Unavailable`, and says so.
"""

import functools
import inspect
import re
from collections.abc import Callable
from contextvars import ContextVar
from typing import ParamSpec, TypeVar

from lowmere.errors import Unavailable, UserError

P = ParamSpec("P")
T = TypeVar("T")

IN_DOUBT = "the change may or may not have been made; see `lowmere changes`"
PARTLY_DONE = "What this command had changed by then stays; see `lowmere changes`."

# For each change that the running command has sent and that was not refused, whether it was confirmed.
_changes: ContextVar[list[bool] | None] = ContextVar("changes", default=None)


def note_change(*, is_confirmed: bool) -> None:
    """Notes that the running command has changed the co-op, or may have."""
    if (changes := _changes.get()) is not None:
        changes.append(is_confirmed)


def as_one_command(function: Callable[P, T]) -> Callable[P, T]:
    """The function under this module's rule. Commands that it calls count as parts of it."""

    @functools.wraps(function)
    def run(*given: P.args, **named: P.kwargs) -> T:
        if _changes.get() is not None:
            return function(*given, **named)
        token = _changes.set(changes := list[bool]())
        try:
            return function(*given, **named)
        except UserError as error:
            if not changes or (not any(changes) and IN_DOUBT in str(error)):
                raise
            text = re.sub("([Nn])othing was changed", r"\1othing more was changed", str(error))
            earlier = PARTLY_DONE if any(changes) else f"Before that, {IN_DOUBT}."
            raise Unavailable(f"{text}\n{earlier}") from None
        finally:
            _changes.reset(token)

    return run


class Commands:
    """A class of the client. Each public method of a subclass is `as_one_command`, so none is left out."""

    def __init_subclass__(cls) -> None:
        for name, method in list(vars(cls).items()):
            if inspect.isfunction(method) and not name.startswith("_"):
                setattr(cls, name, as_one_command(method))
