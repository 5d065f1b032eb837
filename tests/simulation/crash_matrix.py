"""Crashes peers at every step of a handoff: `python -m tests.simulation.crash_matrix --help`."""

import asyncio
import functools
import itertools
import sys
from typing import NamedTuple

import click

from tests.support.simulation.campaign import run_campaign
from tests.support.simulation.script import run_script
from topicring.protocol import steps

GROUP_SIZES = {"shift": (5, 5), "split": (10,), "merge": (5, 5)}
STEP_NAMES = (
    *("Begin", "Reserve", "Stage", "Freeze", "Seal"),
    *("Commit", "Adopt", "Release", "Activate", "Finish"),
)
EVENTS = ("appended", "applied")
PARTICIPANTS = ("source", "target")
# Slices of the voters, of which the leader is the first. Two crashed voters also lose their disks.
CRASHED_VOTERS = {"leader": slice(1), "leader_and_follower": slice(2), "followers": slice(1, 3)}
# Shorter than an election, and longer than the timeout of a step.
_DOWNTIMES = (0.3, 15.0)


class Case(NamedTuple):
    kind: str
    step_name: str
    event: str
    participant: str
    crashed_voters: str
    seed: int = 0

    def __str__(self):
        return "-".join(map(str, self))


def list_cases(seed_count=1):
    axes = GROUP_SIZES, STEP_NAMES, EVENTS, PARTICIPANTS, CRASHED_VOTERS, range(seed_count)
    return list(itertools.starmap(Case, itertools.product(*axes)))


def run_case(case, is_logging=False):
    log_stream = sys.stdout if is_logging else None
    script = functools.partial(_crash_during_handoff, case)
    options = {"seed": str(case), "region_count": 3, "request_rate": 8.0}
    return run_script(script, GROUP_SIZES[case.kind], log_stream, **options)


async def _crash_during_handoff(case, controller):
    exchange = controller.exchange

    def count_keys(group_id):
        interval = controller.get_interval(group_id)
        return sum(key in interval for key in controller.client.history.keys)

    # The source is the group that gets most of the workload.
    group_ids = sorted(controller.get_group_ids(), key=count_keys, reverse=True)
    handoff = await controller.begin_handoff(case.kind, *group_ids)
    if (case.step_name, case.event) != ("Begin", "appended"):
        await controller.wait_for_step(getattr(steps, case.step_name), case.event)

    participant = getattr(handoff, case.participant)
    if participant.group_id in exchange.monitor.groups:
        voters = controller.get_voters(participant.group_id)
    else:  # The split has not founded its target yet.
        voters = [exchange.nodes[member.peer.name] for member in participant.members]
    crashed_voters = voters[CRASHED_VOTERS[case.crashed_voters]]
    for node in crashed_voters:
        node.kill()
        if len(crashed_voters) > 1:
            node.drive.wipe()
    await asyncio.sleep(_DOWNTIMES[case.seed % len(_DOWNTIMES)])
    for node in crashed_voters:
        node.start()


@click.command()
@click.option("--match", "pattern", default="", help="Run the cases whose name contains this.")
@click.option("--seeds", "seed_count", type=click.IntRange(1), default=2, help="Runs of each case.")
@click.option("--jobs", "job_count", type=click.IntRange(1), default=1, help="Worker processes.")
@click.option("--log", "is_logging", is_flag=True, help="Print the log, in virtual time.")
def main(pattern, seed_count, job_count, is_logging):
    """Crash a leader or two voters of either group at every step of each kind of handoff."""
    cases = [case for case in list_cases(seed_count) if pattern in str(case)]
    if not cases:
        raise click.BadParameter(f"no case contains {pattern!r}", param_hint="--match")
    run = functools.partial(run_case, is_logging=is_logging)
    run_campaign(run, cases, job_count, "--match NAME --log")


if __name__ == "__main__":
    main()
