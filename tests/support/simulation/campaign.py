"""Runs many simulations in worker processes, and prints one line for each."""

import collections
import functools
import gc
import multiprocessing
import time
import traceback

import click

from tests.support.simulation.scenario import WIDE_DIMENSIONS
from topicring.model.manifest import Manifest
from topicring.server.preparation import prepare_process


def run_campaign(run, cases, job_count, replay_options, results_path=None):
    """Call `run(case)`, which returns a `Report`, for all `cases`. Then raise if any failed.

    Each result is appended to `results_path`, and a case that has one there does not run again.
    """
    run_case = functools.partial(_run_case, run, len(cases) == 1)
    totals, has_passed = collections.Counter(), _read_results(results_path)
    remaining_cases = [case for case in cases if str(case) not in has_passed]
    for case, text, counters in _map_cases(run_case, remaining_cases, job_count):
        click.echo(text)
        if results_path:
            with results_path.open("a") as file:
                print(text.splitlines()[-1], file=file)
        has_passed[str(case)] = counters is not None
        totals.update(counters)
    failed_cases = [name for name in map(str, cases) if not has_passed[name]]
    click.echo(" ".join(f"{name}={count}" for name, count in sorted((+totals).items())))
    click.echo(f"{len(cases) - len(failed_cases)} of {len(cases)} runs passed")
    if failed_cases:
        raise click.ClickException(f"{' '.join(failed_cases)} failed; replay with {replay_options}")


def _read_results(path):
    """Return whether each recorded case has passed, by its name."""
    lines = path.read_text().splitlines() if path and path.exists() else []
    return {name: outcome == "ok" for outcome, name, *_ in map(str.split, lines)}


def _run_case(run, has_traceback, case):
    """Return `case`, the text to print, and its counters, which are None if it failed."""
    gc.collect()  # A run freezes all earlier objects, so it never frees those of the last run.
    start_time = time.process_time()
    try:
        report = run(case)
    except Exception as error:
        detail = traceback.format_exc() if has_traceback else ""
        summary = f"{type(error).__name__}: {error}".splitlines()[0]
        return case, f"{detail}FAIL {case} {summary}", None
    text = (
        f"ok   {case} peers={report.peer_count} ranges={report.range_count} "
        f"virtual={report.virtual_seconds:.0f}s cpu={time.process_time() - start_time:.1f}s "
        f"callbacks={report.callback_count} "
        + "".join(f"{phase}={rate:.0f}B/s " for phase, rate in report.traffic.items())
        + f"digest={report.digest}"
    )
    return case, text, report.counters


def _map_cases(run_case, cases, job_count):
    """Yield the results in the order in which they finish."""
    if job_count == 1:
        yield from map(run_case, cases)
        return
    for dimensions in (16, WIDE_DIMENSIONS):
        prepare_process(Manifest(exchange_id="campaign", dimensions=dimensions))
    # A finished run is never freed, because its cycles pass through structs with `gc=False`. So
    # each case gets a new process, which inherits the loaded kernels.
    with multiprocessing.get_context("fork").Pool(job_count, maxtasksperchild=1) as pool:
        yield from pool.imap_unordered(run_case, cases)
