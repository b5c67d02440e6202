"""The progress of long work: a bar on a terminal, and a few lines anywhere else."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

import typer

LINES = 8


@contextmanager
def shown_progress(unit: str) -> Iterator[Callable[[int, int], None]]:
    """A function to call with how many are done, and of how many. `unit` is such as "Round"."""
    from rich.console import Console
    from rich.progress import MofNCompleteColumn, Progress

    console = Console(stderr=True, soft_wrap=True)  # An address must not be broken across lines.
    columns = *Progress.get_default_columns(), MofNCompleteColumn()
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as progress:
        bar = progress.add_task("Starting", total=None)

        def show(done: int, total: int) -> None:
            before, step = progress.tasks[bar].completed, max(total // LINES, 1)
            progress.update(bar, description=f"{unit}s", completed=done, total=total)
            if not console.is_terminal and done // step > before // step:
                typer.echo(f"{unit} {done} of {total}", err=True)

        yield show
