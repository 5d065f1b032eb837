"""`topicring peers`."""

from datetime import UTC, datetime
from typing import get_args

import click

from topicring.cli.options import add_client_options
from topicring.cli.terminal import print_json, print_table
from topicring.client.sync_client import Client
from topicring.model.api import PeerState, RingPeer


@click.command("peers")
@click.option(
    "--state",
    "states",
    type=click.Choice(get_args(PeerState)),
    multiple=True,
    help="List only the peers in this state. Repeatable.",
)
@click.option("--institution", metavar="NAME", help="List only this institution's peers.")
@add_client_options
def show_peers(
    client: Client, as_json: bool, states: tuple[str, ...], institution: str | None
) -> None:
    """List the ring's peers, and those that it has lost in the last 30 days.

    \b
    Example:
      topicring peers --state down --state impaired
    """
    peer_list = client.get_peers()
    peers = [
        peer
        for peer in peer_list.peers
        if (not states or peer.state in states) and institution in (None, peer.institution)
    ]
    if as_json:
        print_json({"peers": peers})
    else:
        headers = "Peer", "State", "Institution", "Role", "Version", "Last seen (UTC)"
        print_table(headers, list(map(_format_row, peers)))


def _format_row(peer: RingPeer) -> tuple[str, ...]:
    state = f"{peer.state} ({peer.cause.replace('_', ' ')})" if peer.cause else peer.state
    last_seen = "-"
    if peer.last_seen is not None:
        last_seen = f"{datetime.fromtimestamp(peer.last_seen, UTC):%Y-%m-%d %H:%M:%S}"
    cells = peer.institution, peer.role, peer.version
    return peer.name, state, *(cell or "-" for cell in cells), last_seen
