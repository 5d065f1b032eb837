"""Runs a range of seeds, or replays one: `python -m tests.simulation --help`."""

import collections
import functools
import multiprocessing
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor

import click

from tests.simulation.faults import FAULT_NAMES
from tests.simulation.run import run_scenario
from tests.simulation.scenario import generate_scenario
from tests.simulation.scheduler import SimulationError


def parse_seeds(context, parameter, text):
    first, _, last = text.partition("..")
    last = last or first
    if not (first.isdecimal() and last.isdecimal() and int(first) <= int(last)):
        raise click.BadParameter(f"expected N or A..B with A <= B, got {text!r}")
    return range(int(first), int(last) + 1)


def parse_faults(context, parameter, text):
    if text is None:
        return None
    names = () if text == "none" else tuple(text.split(","))
    if unknown := [name for name in names if name not in FAULT_NAMES]:
        raise click.BadParameter(f"expected names among {', '.join(FAULT_NAMES)}, got {unknown}")
    return names


def run_seed(overrides, is_logging, has_traceback, seed):
    """Return the text to print for `seed`, and its counters, which are None if it failed."""
    scenario = generate_scenario(seed, **overrides)
    start_time = time.process_time()
    try:
        report = run_scenario(scenario, sys.stdout if is_logging else None)
    except SimulationError as error:
        detail = traceback.format_exc() if has_traceback else ""
        return f"{detail}FAIL {str(error).splitlines()[0]}", None
    return (
        f"ok   seed={seed} peers={scenario.peer_count} ranges={report.range_count} "
        f"virtual={report.virtual_seconds:.0f}s cpu={time.process_time() - start_time:.1f}s "
        f"callbacks={report.callback_count} idle={report.idle_bytes_per_peer_second:.0f}B/s "
        f"digest={report.digest}"
    ), report.counters


def run_seeds(run, seeds, job_count):
    if job_count == 1:
        yield from map(run, seeds)
        return
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("fork")) as executor:
        yield from executor.map(run, seeds)


@click.command()
@click.option("--seeds", required=True, callback=parse_seeds, help="N, or A..B inclusive.")
@click.option("--jobs", "job_count", type=click.IntRange(1), default=1, help="Worker processes.")
@click.option("--log", "is_logging", is_flag=True, help="Print the log, in virtual time.")
@click.option("--peers", "peer_count", type=click.IntRange(3), help="Initial peer count.")
@click.option("--rows", "initial_row_count", type=click.IntRange(0), help="Initial descriptors.")
@click.option("--duration", type=click.FloatRange(0), help="Virtual seconds of load and faults.")
@click.option("--rate", "request_rate", type=click.FloatRange(0.001), help="Requests a second.")
@click.option("--faults", callback=parse_faults, help="Comma-separated fault names, or 'none'.")
@click.option("--churn", "hourly_churn", type=click.FloatRange(0), help="0.5 is 50% an hour.")
def main(seeds, job_count, is_logging, **options):
    """Simulate an exchange under faults. The seed determines each option that is not given."""
    overrides = {name: value for name, value in options.items() if value is not None}
    run = functools.partial(run_seed, overrides, is_logging, len(seeds) == 1)
    totals, failed_seeds = collections.Counter(), []
    for seed, (text, counters) in zip(seeds, run_seeds(run, seeds, job_count), strict=True):
        click.echo(text)
        if counters is None:
            failed_seeds.append(seed)
        else:
            totals += counters
    click.echo(" ".join(f"{name}={count}" for name, count in sorted(totals.items())))
    click.echo(f"{len(seeds) - len(failed_seeds)} of {len(seeds)} seeds passed")
    if failed_seeds:
        raise click.ClickException(f"seeds {failed_seeds} failed; replay with --seeds N --log")


if __name__ == "__main__":
    main()
