"""The distribution of write stalls beside one fault: `python -m tests.simulation.stalls --help`.

A run has only the last phase of a default seed, and takes under a second.
"""

import asyncio
import functools
import gc
import math
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor

import click
import numpy as np

from tests.simulation.__main__ import parse_faults, parse_seeds
from tests.support.simulation.availability import MAX_WRITE_STALL, IsolatedInjector
from tests.support.simulation.faults import ISOLATED_FAULTS
from tests.support.simulation.run import run_scenario, start_ring
from tests.support.simulation.scenario import generate_scenario
from tests.support.simulation.scheduler import SimulationError
from tests.support.simulation.workload import Workload

_QUANTILES = (0.5, 0.9, 0.99, 1.0)
_WORST_SEED_COUNT = 6


def measure_stall(fault_name, is_logging, seed):
    """Return the longest stall: inf if the run failed, and None if the check did not apply."""
    injectors = []

    async def run_phases(exchange):
        await start_ring(exchange)
        workload = Workload(exchange)
        workload.start()
        await workload.wait_for_initial_rows()
        await exchange.wait_until_converged()
        injectors.append(injector := IsolatedInjector(exchange, workload))
        # A young ring lacks some of its links.
        await asyncio.sleep(injector.rng.uniform(0, injector.rng.choice((1, 15))))
        await exchange.wait_until_converged()
        await injector.run_fault(fault_name)

    gc.collect()  # As in campaign.py.
    scenario = generate_scenario(seed, faults=(), request_rate=0.0, initial_row_count=100)
    try:
        run_scenario(scenario, sys.stdout if is_logging else None, run_phases)
    except SimulationError as error:
        click.echo(f"FAIL {seed} {str(error).splitlines()[0]}")
        return math.inf
    return injectors[0].longest_stall


@click.command()
@click.option("--seeds", required=True, callback=parse_seeds, help="N, or A..B inclusive.")
@click.option("--jobs", "job_count", type=click.IntRange(1), default=1, help="Worker processes.")
@click.option("--log", "is_logging", is_flag=True, help="Print the log, in virtual time.")
@click.option("--isolated-faults", callback=parse_faults, help="Comma-separated; by default all.")
def main(seeds, job_count, is_logging, isolated_faults):
    """Print, for each fault, the quantiles of a run's longest write stall, in virtual seconds."""
    has_failed = False
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("fork")) as executor:
        for name in isolated_faults or ISOLATED_FAULTS:
            measure = functools.partial(measure_stall, name, is_logging)
            results = zip(
                (executor.map if job_count > 1 else map)(measure, seeds), seeds, strict=True
            )
            runs = sorted((result for result in results if result[0] is not None), reverse=True)
            stalls = [stall for stall, _ in runs] or [0.0]
            quantiles = np.quantile(stalls, _QUANTILES, method="higher")
            figures = (f"p{100 * q:g}={x:.1f}" for q, x in zip(_QUANTILES, quantiles, strict=True))
            worst = (f"{seed}:{stall:.1f}" for stall, seed in runs[:_WORST_SEED_COUNT])
            click.echo(f"{name}: runs={len(runs)} {' '.join(figures)} worst={','.join(worst)}")
            has_failed |= stalls[0] > MAX_WRITE_STALL
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
