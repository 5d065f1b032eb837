"""Kill voters of one group at the same instant, and time the return to 5 healthy voters.

    python benchmarks/repair_time.py --data-dir DIR --kill-at UNIX_TIME NAME NAME

Run the same command on each host of a named peer, with that host's `cluster up` directory. The
time ends when a peer of another group has heard of the repair, so it includes the gossip delay.
"""

import time
import urllib.request
from pathlib import Path

import click
import msgspec

from topicring.cluster.launcher import stop_peers
from topicring.cluster.state import ClusterDirectory
from topicring.model.api import Ring
from topicring.model.ring import VOTER_COUNT
from topicring.server.pid_file import find_process

POLL_INTERVAL = 0.2
REPAIR_TIMEOUT = 300.0


def fetch_ranges(url):
    with urllib.request.urlopen(f"{url}/v1/ring", timeout=10) as response:
        return msgspec.json.decode(response.read(), type=Ring).ranges


def is_repaired(entry, killed_names):
    has_all_voters = len(entry.healthy_voters) == len(entry.voters) == VOTER_COUNT
    return has_all_voters and set(killed_names).isdisjoint(entry.voters)


@click.command(help=__doc__)
@click.option("--data-dir", "path", type=Path, required=True)
@click.option("--kill-at", type=float, default=time.time, help="A Unix time.  [default: now]")
@click.argument("names", nargs=-1, required=True)
def measure_repair(path, kill_at, names):
    peers = ClusterDirectory(path).load_state().peers
    running = [peer for peer in peers if find_process(Path(peer.pid_file))]
    groups = [entry for entry in fetch_ranges(running[0].url) if set(names) <= set(entry.voters)]
    if not groups:
        raise click.UsageError(f"{', '.join(names)} are not voters of one group")
    members = groups[0].voters + groups[0].learners
    observer = next(peer for peer in running if peer.name not in members)
    time.sleep(max(0.0, kill_at - time.time()))
    killed_at = time.monotonic()
    stop_peers([peer for peer in running if peer.name in names], grace_period=0)
    while time.monotonic() < killed_at + REPAIR_TIMEOUT:
        for entry in fetch_ranges(observer.url):
            if entry.group == groups[0].group and is_repaired(entry, names):
                click.echo(f"{VOTER_COUNT} voters after {time.monotonic() - killed_at:.1f} s")
                return
        time.sleep(POLL_INTERVAL)
    raise click.ClickException(f"the group was not repaired in {REPAIR_TIMEOUT:g} s")


if __name__ == "__main__":
    measure_repair()
