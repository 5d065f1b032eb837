"""Where the workers keep their data: the first in `--data-dir` itself, the others below it.

A directory shows that its worker may be a member. So it runs at every start, whatever `--workers`
is, until it has left the exchange and is marked as retired.
"""

from pathlib import Path

from topicring.model.worker_names import MAX_WORKER_COUNT
from topicring.runtime import files
from topicring.storage.file_system import WORKERS_DIRECTORY

_RETIRED_FILE = "retired"


def get_worker_directory(data_directory: Path, number: int) -> Path:
    return data_directory if number == 1 else data_directory / WORKERS_DIRECTORY / str(number)


def list_existing_workers(data_directory: Path) -> list[int]:
    """Return the numbers of the workers that may be members, in ascending order."""
    numbers = [1]
    if files.is_directory(data_directory / WORKERS_DIRECTORY):
        for number in range(2, MAX_WORKER_COUNT + 1):
            directory = get_worker_directory(data_directory, number)
            if files.is_directory(directory) and not files.path_exists(directory / _RETIRED_FILE):
                numbers.append(number)
    return numbers


def mark_retired(directory: Path) -> None:
    """The directory stays: its tombstones and quarantined copies serve a later worker."""
    files.write_private_file(directory / _RETIRED_FILE, b"")


def mark_active(directory: Path) -> None:
    files.create_directory(directory)
    if files.path_exists(directory / _RETIRED_FILE):
        (directory / _RETIRED_FILE).unlink()
        files.sync_directory(directory)
