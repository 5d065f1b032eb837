"""Runs Spin on the models. As a script, it checks all of them with the large bounds."""

import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

MODEL_DIRECTORY = Path(__file__).resolve().parent
MEMORY_LIMIT_MIB = 10_000
WORKER_COUNT = 3

LARGE_BOUNDS = [
    ("leases", "TERMS=2 ENTRIES=2 LEASE=1 REQUESTS=1 DELAYED_STATUSES=1 RESTARTS=1"),
    ("leases", "TERMS=2 ENTRIES=2 LEASE=2 REQUESTS=2 DELAYED_STATUSES=0 RESTARTS=0"),
    ("leases", "TERMS=2 ENTRIES=3 LEASE=1 REQUESTS=2 DELAYED_STATUSES=0 RESTARTS=0"),
    ("leases", "TERMS=3 ENTRIES=2 LEASE=1 REQUESTS=1 DELAYED_STATUSES=0 RESTARTS=0"),
    ("release", "TERMS=2 REQUESTS=2 SLOTS=2 RESTARTS=1"),
    ("deadlines", "TERMS=2 LEASE=2 REQUESTS=1 RESTARTS=1"),
    ("deadlines", "TERMS=3 LEASE=2 REQUESTS=1 RESTARTS=0"),
    ("watermark", "IDS=3 STATES=2"),
    ("disks", "PEERS=4 SLOTS=3 FAULTY=1 ENTRIES=5 FAULTS=1"),
    ("disks", "PEERS=3 SLOTS=3 FAULTY=1 ENTRIES=6 FAULTS=3"),
    ("disks", "PEERS=4 SLOTS=4 FAULTY=1 ENTRIES=4 FAULTS=2"),
    ("disks", "PEERS=5 SLOTS=5 FAULTY=0 ENTRIES=4 FAULTS=3"),
    ("evidence", "PEERS=5 ENTRIES=5"),
    ("copies", "ENTRIES=6"),
    ("forks", "LENGTH=4"),
    ("handoff", "GROUPS=3 HANDOFFS=3 WRITES=2 OTHER_HANDOFFS=1"),
]


class Result(NamedTuple):
    state_count: int
    violation: str | None


def list_variants(model: str) -> list[str]:
    """Return the macros that each remove one safety rule from `model`."""
    text = (MODEL_DIRECTORY / f"{model}.pml").read_text()
    return list(dict.fromkeys(re.findall(r"WITHOUT_\w+", text)))


def check_model(model: str, definitions: str, optimization: str = "-O0") -> Result:
    """Search until the first violation. Raises if the search ends early for any other reason."""
    macros = [f"-D{definition}" for definition in definitions.split()]
    # Every step touches global state, so partial-order reduction would gain nothing.
    options = ["-DSAFETY", "-DNOREDUCE", "-DNOFAIR", f"-DMEMLIM={MEMORY_LIMIT_MIB}"]
    with tempfile.TemporaryDirectory() as directory:
        _run_command(["spin", *macros, "-a", str(MODEL_DIRECTORY / f"{model}.pml")], directory)
        _run_command(["gcc", optimization, "-w", *options, "-o", "pan", "pan.c"], directory)
        output = _run_command(["./pan", "-n", "-w20"], directory)
    violation = re.search(r"assertion violated +(.*)", output)
    state_count = re.search(r"(\S+) states, stored", output)
    is_incomplete = "Search not completed" in output or "depth too small" in output
    if not state_count or (not violation and (is_incomplete or "errors: 0" not in output)):
        raise RuntimeError(f"the search of {model} with {definitions} is incomplete:\n{output}")
    return Result(int(float(state_count[1])), violation[1] if violation else None)


def _run_command(command: list[str], directory: str) -> str:
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{command} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def check_large_bounds() -> bool:
    def check_bounds(case: tuple[str, str]) -> bool:
        result = check_model(*case, optimization="-O2")
        print(*case, f"{result.state_count:,} states:", result.violation or "safe", flush=True)
        return result.violation is None

    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        return all(executor.map(check_bounds, LARGE_BOUNDS))


if __name__ == "__main__":
    sys.exit(0 if check_large_bounds() else 1)
