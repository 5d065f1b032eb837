"""The part of `recover` that needs no grant: an election among a majority of intact disks."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import click
import msgspec

from topicring.cli.interruption import report_interruption
from topicring.cli.terminal import check_standard_stream, print_json, print_line
from topicring.model.election import ElectionPlan
from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.model.ring import COPY_COUNT
from topicring.server.control import send_command
from topicring.server.supervisor.directories import get_worker_directory, list_existing_workers

_STATUS_TIMEOUT = 5.0


def run_recovery_election(
    data_directory: Path, *, is_dry_run: bool, is_confirmed: bool, as_json: bool, timeout: float
) -> bool:
    """Let the group of each worker on `data_directory` elect a leader, if a confirmation suffices.

    Return False, and print nothing, if each has a leader, needs no operator or needs a grant.
    """
    if not (plans := _fetch_plans(data_directory, timeout)):
        return False
    if not as_json:
        for plan in plans.values():
            for line in _describe_plan(plan):
                print_line(line)
    if not is_dry_run:
        if not is_confirmed:
            check_standard_stream(0)
            click.confirm("Is that so? Elect a leader", abort=True)
        with report_interruption("The election continues. `topicring status` shows the result."):
            for directory, plan in plans.items():
                send_command(directory, "run-election", timeout, plan_id=plan.plan_id)
    if as_json:
        elections = {"election": next(iter(plans.values())), "elections": list(plans.values())}
        print_json({**elections, "takeovers": [], "is_executed": not is_dry_run})
    elif is_dry_run:
        print_line("Dry run: nothing was changed.")
    else:
        print_line("Recovered. The group has a leader, and keeps every acknowledged write.")
        if any(len(plan.electors) < COPY_COUNT for plan in plans.values()):
            print_line(f"It accepts writes once {COPY_COUNT} of its members run.")
        print_line("`topicring status` lists any other range that still has no leader.")
    return True


def _fetch_plans(data_directory: Path, timeout: float) -> dict[Path, ElectionPlan]:
    """Return one plan for each group, by the directory of a worker in it."""
    plans: dict[Path, ElectionPlan] = {}
    for number in (numbers := list_existing_workers(data_directory)):
        directory = get_worker_directory(data_directory, number)
        with suppress(*([UnavailableError] if number > 1 else [])):
            if len(numbers) > 1 and _is_hung(directory):
                click.echo(f"Skipping worker {number}, which does not answer.", err=True)
                continue
            if reply := send_command(directory, "plan-election", timeout):
                plan = msgspec.convert(reply, ElectionPlan)
                if all(other.electors != plan.electors for other in plans.values()):
                    plans[directory] = plan
    return plans


def _is_hung(directory: Path) -> bool:
    """A plan may take long, so its timeout would keep the other workers' groups waiting."""
    try:
        send_command(directory, "get-status", _STATUS_TIMEOUT, has_memory=False)
    except OutcomeUnknownError:
        return True
    return False


def _describe_plan(plan: ElectionPlan) -> Iterator[str]:
    voter_count = len(plan.electors) + len(plan.missing_voters)
    yield (
        f"This peer's group has no leader. {len(plan.electors)} of its {voter_count} voters have "
        "their copies, and can elect one."
    )
    yield f"Voters with copies: {', '.join(plan.electors)}"
    yield f"Missing voters: {', '.join(plan.missing_voters) or 'none'}"
    yield ""
    yield "Nothing is lost, provided that:"
    yield "  No voter with a copy was restored from a backup or a snapshot, or cloned."
    if plan.may_have_missed_recovery:
        yield "  The administrator granted no recovery of this range while these voters were down."
    yield ""
