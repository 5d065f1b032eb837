"""Runs a range of seeds, or replays one: `python -m tests.simulation --help`."""

import functools
import sys
from pathlib import Path

import click

from tests.support.simulation.campaign import run_campaign
from tests.support.simulation.faults import FAULT_NAMES, ISOLATED_FAULTS
from tests.support.simulation.mistaken_recovery import MISTAKEN_RECOVERY
from tests.support.simulation.recoveries import RECOVERY_FAULTS
from tests.support.simulation.rollbacks import ROLLBACK_FAULTS
from tests.support.simulation.run import run_scenario
from tests.support.simulation.scenario import generate_scenario


def parse_seeds(context, parameter, text):
    first, _, last = text.partition("..")
    last = last or first
    if not (first.isdecimal() and last.isdecimal() and int(first) <= int(last)):
        raise click.BadParameter(f"expected N or A..B with A <= B, got {text!r}")
    return range(int(first), int(last) + 1)


def parse_faults(context, parameter, text):
    if text is None:
        return None
    known = ISOLATED_FAULTS if parameter.name == "isolated_faults" else FAULT_NAMES
    names = () if text == "none" else tuple(text.split(","))
    if unknown := [name for name in names if name not in known]:
        raise click.BadParameter(f"expected names among {', '.join(known)}, got {unknown}")
    return names


def parse_counts(context, parameter, text):
    return text and tuple(click.IntRange(1, 6)(count) for count in text.split(","))


def run_seed(overrides, is_logging, seed):
    return run_scenario(generate_scenario(seed, **overrides), sys.stdout if is_logging else None)


@click.command()
@click.option("--seeds", required=True, callback=parse_seeds, help="N, or A..B inclusive.")
@click.option("--jobs", "job_count", type=click.IntRange(1), default=1, help="Worker processes.")
@click.option(
    "--results",
    "results_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Append each seed's line to this file, and skip the seeds that it has.",
)
@click.option("--log", "is_logging", is_flag=True, help="Print the log, in virtual time.")
@click.option("--peers", "peer_count", type=click.IntRange(3), help="Initial peer count.")
@click.option(
    "--workers", "worker_counts", callback=parse_counts, help="Of each host, such as 3,3,1,1,1."
)
@click.option(
    "--min-capacity", "min_capacity_bytes", type=click.IntRange(0), help="Bytes; 0: equal peers."
)
@click.option(
    "--institutions", "institution_count", type=click.IntRange(0), help="0: one for each host."
)
@click.option("--gateways", "gateway_count", type=click.IntRange(0), help="Beside the peers.")
@click.option("--rows", "initial_row_count", type=click.IntRange(0), help="Initial descriptors.")
@click.option("--dimensions", type=click.IntRange(2, 1024), help="Above 32, vectors are wide.")
@click.option("--fitted/--unfitted", "is_fitted", default=None, help="To a sample.")
@click.option("--duration", type=click.FloatRange(1), help="Virtual seconds of load and faults.")
@click.option("--rate", "request_rate", type=click.FloatRange(0.001), help="Requests a second.")
@click.option("--fault-gap", "mean_fault_gap", type=click.FloatRange(0.01), help="Mean seconds.")
@click.option("--faults", callback=parse_faults, help="Comma-separated fault names, or 'none'.")
@click.option("--extra-faults", callback=parse_faults, help="Faults to add to the seed's own.")
@click.option("--isolated-faults", callback=parse_faults, help="One runs alone, at the end.")
@click.option(
    "--recovery-fault",
    type=click.Choice([*RECOVERY_FAULTS, *ROLLBACK_FAULTS, MISTAKEN_RECOVERY]),
    help="Runs last.",
)
def main(seeds, job_count, results_path, is_logging, **options):
    """Simulate an exchange under faults. The seed determines each option that is not given."""
    overrides = {name: value for name, value in options.items() if value is not None}
    run = functools.partial(run_seed, overrides, is_logging)
    run_campaign(run, seeds, job_count, "--seeds N --log", results_path)


if __name__ == "__main__":
    main()
