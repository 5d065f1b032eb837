"""The order of the real storage layer's writes, syncs, renames and acknowledgements, by strace.

A power loss keeps a file's content only up to its last sync, and a name only once its directory
is synced. No test that merely kills a process can tell a missing sync.
"""

import os
import re
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.support.traced_writes import MARK_PREFIX

KINDS = {
    "write": "write|pwrite64|writev|pwritev2?",
    "sync": "fsync|fdatasync",
    "create": "open|openat|mkdir|mkdirat",
    "rename": "rename|renameat2?",
    "link": "link|linkat",
    "delete": "unlink|unlinkat|rmdir",
    "acknowledge": "access|faccessat2?",
}


class Call(NamedTuple):
    kind: str
    path: Path
    target: Path | None = None


class Step(NamedTuple):
    """A call, and what a power loss just before it could lose."""

    call: Call
    unsynced_files: set[Path]
    unsynced_names: set[Path]


def parse_call(line):
    name, arguments = re.match(r"\d+ +(\w+)\((.*)", line).groups()
    kind = next(kind for kind, names in KINDS.items() if re.fullmatch(names, name))
    if kind in ("write", "sync"):
        return Call(kind, Path(re.match(r"\d+<([^>]*)>", arguments)[1]))
    if name.startswith("open") and "O_CREAT" not in arguments:
        return None
    pairs = re.findall(r'(?:<([^>]*)>, )?"([^"]*)"', arguments)
    return Call(kind, *(Path(directory, path) for directory, path in pairs))


@pytest.fixture(scope="module")
def steps(tmp_path_factory):
    directory = tmp_path_factory.mktemp("traced").resolve()
    trace_path = directory / "trace"
    command = ["strace", "--follow-forks", "--decode-fds=path", "--status=successful,failed"]
    command += ["--string-limit=0", "--quiet=all", "--signal=none", "--output", trace_path]
    command += [f"--trace=/^({'|'.join(KINDS.values())})$"]
    command += [sys.executable, "-m", "tests.support.traced_writes", directory]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run(command, check=True, env=environment)

    steps, existing, files, names = [], set(), set(), set()
    for line in trace_path.read_text().splitlines():
        if MARK_PREFIX not in line and (str(directory) not in line or " = -1 " in line):
            continue
        if (call := parse_call(line)) is None or (
            call.kind == "acknowledge" and MARK_PREFIX not in line
        ):
            continue
        steps.append(Step(call, set(files), set(names)))
        if call.path.name == "watermark" or (call.kind == "create" and "files.tmp" in line):
            continue  # No start reads the name of a staged file.
        if call.kind == "write":
            files.add(call.path)
        elif call.kind == "sync":
            files.discard(call.path)
            names = {name for name in names if name.parent != call.path}
        elif call.kind == "create" and call.path not in existing:
            existing.add(call.path)
            names.add(call.path)
        elif call.kind == "link":
            assert call.path not in files
            existing.add(call.target)
            names.add(call.target)
        elif call.kind == "rename":
            moved = {path for path in existing if path.is_relative_to(call.path)}
            existing = existing - moved | {
                call.target / path.relative_to(call.path) for path in moved
            }
            names = names - {call.path} | {call.target}
        elif call.kind == "delete":
            for paths in (existing, files, names):
                paths.discard(call.path)
    return steps


def select_steps(steps, kind, pattern="*"):
    selected = [step for step in steps if step.call.kind == kind and step.call.path.match(pattern)]
    assert selected
    return selected


def list_calls_before(steps, acknowledgement):
    """Return the (kind, name) of the calls between `acknowledgement` and the one before it."""
    calls = []
    for call, _, _ in steps:
        if call.kind != "acknowledge":
            calls.append((call.kind, call.path.name))
        elif call.path.name == acknowledgement:
            return calls
        else:
            calls = []
    raise AssertionError(f"{acknowledgement} was not acknowledged")


def test_nothing_is_unsynced_at_an_acknowledgement(steps):
    for call, files, names in select_steps(steps, "acknowledge"):
        assert (files, names) == (set(), set()), call


@pytest.mark.parametrize("name", ["append", "batch", "vote", "truncation", "sync"])
def test_append_is_written_before_its_acknowledgement(steps, name):
    assert ("write", "log") in list_calls_before(steps, name)


def test_only_synced_content_is_renamed(steps):
    for call, files, names in select_steps(steps, "rename"):
        assert not [path for path in files | names - {call.path} if path.is_relative_to(call.path)]


def test_log_refers_only_to_durable_files(steps):
    for call, files, names in select_steps(steps, "rename", "log.tmp"):
        assert (files, names) == (set(), {call.path}), call


def test_old_data_is_deleted_only_once_its_replacement_is_durable(steps):
    for call, files, names in select_steps(steps, "delete", "replica-?/*.file"):
        assert (files, names) == (set(), set()), call


def test_watermark_is_never_ahead_of_the_disk(steps):
    for _, files, names in select_steps(steps, "write", "watermark"):
        assert (files, names) == (set(), set())


def test_checkpoint_starts_after_the_sync_of_its_entries(steps):
    assert not [name for _, name in list_calls_before(steps, "sync") if name == "log.tmp"]
    assert ("rename", "log.tmp") in list_calls_before(steps, "checkpoint")


def test_load_syncs_what_a_killed_process_may_have_left_unsynced(steps):
    data_directory = select_steps(steps, "rename", "replica-1.tmp")[0].call.path.parent
    calls = list_calls_before(steps, "restart")
    assert ("sync", data_directory.name) in calls
    assert ("sync", "log") in calls
