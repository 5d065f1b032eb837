"""Runs one experiment: `python -m tests.simulation.load --help`."""

import dataclasses
import sys
import time

import click

from tests.simulation.load.experiments import EXPERIMENTS, Durations
from tests.simulation.load.ring import Layout
from tests.support.simulation.run import run_scenario

_SECONDS = click.FloatRange(1)
# Reads stay in their region, so one region shows the read path at a quarter of the cost.
_DEFAULTS = {
    "slow-host": {"region_count": 1},
    "starved-host": {"region_count": 1},
    "silent-host": {"region_count": 1},
    "region-cut": {"group_count": 8, "hosts_per_region": 8, "link_weight": 8.0, "fault": 30.0},
    "bulk-load": {"group_count": 8, "hosts_per_region": 8},
    "overload": {"region_count": 1, "fault": 10.0},
    "crowd": {"region_count": 1, "group_count": 32, "profile": "embedding", "fault": 20.0},
}


def run_experiment(name, seed=0, log_stream=None, **options):
    """Return the report. `options` are fields of `Layout` and `Durations`."""
    options = _DEFAULTS.get(name, {}) | options
    duration_names = [field.name for field in dataclasses.fields(Durations)]
    durations = Durations(**{key: options.pop(key) for key in duration_names if key in options})
    layout, reports = Layout(**options), []

    async def run_and_report(exchange):
        reports.append(await EXPERIMENTS[name](exchange, layout, durations))

    run_scenario(layout.build_scenario(seed), log_stream, run_and_report)
    return f"{name}: {layout.peer_count} peers, {layout}\n{reports[0]}"


@click.command()
@click.argument("name", type=click.Choice(list(EXPERIMENTS)))
@click.option("--seed", type=int, default=0)
@click.option("--regions", "region_count", type=click.IntRange(1, 4))
@click.option("--groups", "group_count", type=click.IntRange(1), help="Of 5 peers in each region.")
@click.option("--hosts", "hosts_per_region", type=click.IntRange(5), help="In each region.")
@click.option("--rows", "rows_per_range", type=click.IntRange(100), help="In each range.")
@click.option("--profile", type=click.Choice(["topics", "embedding"]), help="Of the vectors.")
@click.option("--max-slowdown", type=click.FloatRange(1), help="Of the slowest host's CPU.")
@click.option("--link-weight", type=click.FloatRange(0), help="Multiplies a handshake's cost.")
@click.option("--idle", type=_SECONDS, help="Virtual seconds before the load starts.")
@click.option("--healthy", type=_SECONDS, help="Virtual seconds of load before the fault.")
@click.option("--fault", type=_SECONDS, help="Virtual seconds of the fault, or of each overload.")
@click.option("--recovery", type=_SECONDS, help="Virtual seconds of load after it.")
@click.option("--log", "is_logging", is_flag=True, help="Print the log, in virtual time.")
def main(name, seed, is_logging, **options):
    """Measure latency, misses, links and CPU on a scale model of 4,000 peers."""
    options = {key: value for key, value in options.items() if value is not None}
    click.echo(run_experiment(name, seed, sys.stdout if is_logging else None, **options))
    click.echo(f"the run took {time.process_time():.0f} CPU seconds")


if __name__ == "__main__":
    main()
