"""Runs many simulations in worker processes, and prints one line for each."""

import collections
import functools
import gc
import multiprocessing
import time
import traceback
from concurrent.futures import ProcessPoolExecutor

import click


def run_campaign(run, cases, job_count, replay_options):
    """Call `run(case)`, which returns a `Report`, for all `cases`. Then raise if any failed."""
    run_case = functools.partial(_run_case, run, len(cases) == 1)
    totals, failed_cases = collections.Counter(), []
    for case, (text, counters) in zip(cases, _map_cases(run_case, cases, job_count), strict=True):
        click.echo(text)
        if counters is None:
            failed_cases.append(str(case))
        else:
            totals += counters
    click.echo(" ".join(f"{name}={count}" for name, count in sorted(totals.items())))
    click.echo(f"{len(cases) - len(failed_cases)} of {len(cases)} runs passed")
    if failed_cases:
        raise click.ClickException(f"{' '.join(failed_cases)} failed; replay with {replay_options}")


def _run_case(run, has_traceback, case):
    """Return the text to print for `case`, and its counters, which are None if it failed."""
    gc.collect()  # A run freezes all earlier objects, so it never frees those of the last run.
    start_time = time.process_time()
    try:
        report = run(case)
    except Exception as error:
        detail = traceback.format_exc() if has_traceback else ""
        summary = f"{type(error).__name__}: {error}".splitlines()[0]
        return f"{detail}FAIL {case} {summary}", None
    return (
        f"ok   {case} peers={report.peer_count} ranges={report.range_count} "
        f"virtual={report.virtual_seconds:.0f}s cpu={time.process_time() - start_time:.1f}s "
        f"callbacks={report.callback_count} "
        + "".join(f"{phase}={rate:.0f}B/s " for phase, rate in report.traffic.items())
        + f"digest={report.digest}"
    ), report.counters


def _map_cases(run_case, cases, job_count):
    if job_count == 1:
        yield from map(run_case, cases)
        return
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("fork")) as executor:
        yield from executor.map(run_case, cases)
