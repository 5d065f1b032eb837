"""Tells which links show that a peer's network works. Those within one host always do."""

from topicring.model.ring import PeerInfo
from topicring.replica.replica import Replica
from topicring.transport.endpoint import Endpoint


def list_external_peers(endpoint: Endpoint, replica: Replica | None) -> list[PeerInfo]:
    """Return the linked peers of other credentials, and of other hosts if the group has any."""
    local = endpoint.local
    members = replica.log.configuration.members if replica else ()
    spans_hosts = any(member.peer.host != local.host for member in members)
    return [
        peer
        for peer in endpoint.get_connected_peers()
        if peer.credential_name != local.credential_name
        and not (spans_hosts and peer.host == local.host)
    ]
