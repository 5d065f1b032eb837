"""Churn on a large, settled ring: `python -m tests.simulation.churn --help`."""

import sys

import click

from tests.support.simulation.campaign import run_campaign
from tests.support.simulation.run import run_scenario
from tests.support.simulation.scenario import build_plain_scenario

_ROWS_PER_PEER = 4


@click.command()
@click.option("--seed", type=int, default=0)
@click.option("--peers", "peer_count", type=click.IntRange(5), default=4000)
@click.option("--churn", "hourly_churn", type=click.FloatRange(0), default=0.5, help="Per hour.")
@click.option("--duration", type=click.FloatRange(1), default=120.0, help="Virtual seconds.")
@click.option("--log", "is_logging", is_flag=True, help="Print the log, in virtual time.")
def main(seed, is_logging, **options):
    """Let peers join, leave and die under load, in four regions."""
    scenario = build_plain_scenario(
        seed=seed,
        region_count=4,
        is_restored=True,
        # Uniform rows suit the equal ranges of a restored ring; the rest cause some handoffs.
        uniform_fraction=0.95,
        initial_row_count=_ROWS_PER_PEER * options["peer_count"],
        request_rate=50.0,
        **options,
    )
    log_stream = sys.stdout if is_logging else None
    run_campaign(lambda _: run_scenario(scenario, log_stream), [seed], 1, "--log")


if __name__ == "__main__":
    main()
