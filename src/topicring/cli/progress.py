"""A progress bar on standard error, for the phases of a file command."""

import contextlib
import sys
from collections.abc import Iterator

from topicring.files.formats import ProgressCallback, ignore_progress


@contextlib.contextmanager
def show_progress(is_enabled: bool = True) -> Iterator[ProgressCallback]:
    """Show the current phase while the block runs, if standard error is a terminal."""
    if not (is_enabled and sys.stderr is not None and sys.stderr.isatty()):
        yield ignore_progress
        return
    # Imported here so that scripts, which have no terminal, start faster.
    from rich.console import Console
    from rich.progress import Progress

    with Progress(
        *Progress.get_default_columns(),
        "{task.fields[count]}",
        console=Console(stderr=True),
        transient=True,
        redirect_stdout=False,
    ) as progress:

        def update_bar(phase: str, completed: int, total: int | None) -> None:
            if progress.tasks and progress.tasks[0].description != phase:
                progress.remove_task(progress.task_ids[0])
            if not progress.tasks:
                progress.add_task(phase, total=total, count="")
            count = f"{completed:,}" if completed and total is None else ""
            progress.update(progress.task_ids[0], completed=completed, count=count)

        yield update_bar
