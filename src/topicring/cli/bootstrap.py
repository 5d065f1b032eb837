"""The `bootstrap` command."""

import asyncio
import contextlib
import itertools
from collections.abc import Sequence
from pathlib import Path

import click

from topicring.cli.earlier_ring import check_ring_is_gone
from topicring.cli.interruption import report_interruption
from topicring.cli.operator_options import (
    ADDRESS,
    SECONDS,
    add_exchange_directory_option,
    add_first_ring_option,
    add_replace_ring_option,
)
from topicring.cli.peer_connection import open_endpoint
from topicring.cli.trust_session import connect_session
from topicring.model.errors import InvalidRequestError, TopicringError
from topicring.model.ring import COPY_COUNT, RingId
from topicring.protocol.method import NotSentError
from topicring.runtime.environment import SystemRuntime
from topicring.transport.endpoint import Endpoint
from topicring.trust.authority import Authority
from topicring.trust.founding_ticket import check_declarations, discard_ticket, spend_ticket
from topicring.trust.renewal import Renewer
from topicring.trust.ring_file import RingFile, read_ring_file, write_ring_file

_CONNECT_TIMEOUT = 10.0
_RETRY_DELAY = 0.5
_MAX_ANNOUNCED_RING_IDS = 64  # They are part of every hello.
_UNFINISHED_ADVICE = (
    "Peers that have received the request continue, so the ring may still form. If `topicring "
    "status` shows no leader on any of them, restart them on empty directories, and run the "
    "command again."
)


@click.command("bootstrap")
@click.argument("addresses", type=ADDRESS, nargs=-1, metavar="ADDRESS ADDRESS ADDRESS...")
@add_exchange_directory_option
@click.option("--timeout", type=SECONDS, default=120.0, help="In seconds.")
@add_first_ring_option
@add_replace_ring_option
@report_interruption(_UNFINISHED_ADVICE)
def run_bootstrap(
    addresses: tuple[str, ...],
    exchange_directory: Path,
    timeout: float,
    first_ring: bool,
    replace_ring: bool,
) -> None:
    """Found the ring, once, on 3 or more running peers.

    Each ADDRESS is the advertised address of a peer with an empty data directory. The command waits
    for peers that are still starting. Later peers join with `serve --join`.

    \b
    Example:
      topicring bootstrap --exchange-dir exchange oslo:7401 bergen:7401 tromso:7401
    """
    if len(set(addresses)) < max(COPY_COUNT, len(addresses)):
        raise click.UsageError(
            f"expected at least {COPY_COUNT} addresses, all distinct, got {list(addresses)}"
        )
    authority = Authority.load(exchange_directory)
    authority.check_administrator("found the ring")
    earlier_ring = read_ring_file(authority)
    try:
        ring_id = asyncio.run(
            _bootstrap_ring(authority, addresses, timeout, first_ring, replace_ring)
        )
    except TopicringError:
        ring = read_ring_file(authority)
        if ring and ring != earlier_ring and not ring.is_confirmed:
            click.echo(_UNFINISHED_ADVICE, err=True)
        raise
    click.echo(f"Founded ring {ring_id:016x} on {len(addresses)} peers.")


async def _bootstrap_ring(
    authority: Authority,
    addresses: Sequence[str],
    timeout: float,
    first_ring: bool,
    replace_ring: bool,
) -> RingId:
    from topicring.membership.founding import bootstrap_ring  # Loads numba; `--help` should not.

    earlier_ring = read_ring_file(authority)
    needs_ticket = check_declarations(authority, earlier_ring, first_ring, replace_ring)
    earlier_ids = (*earlier_ring.replaced_ids, earlier_ring.ring_id) if earlier_ring else ()
    replaced_ids = [int(ring_id, 16) for ring_id in earlier_ids[-_MAX_ANNOUNCED_RING_IDS:]]

    def record_ring(ring_id: RingId, is_confirmed: bool) -> None:
        ring = RingFile(f"{ring_id:016x}", tuple(addresses), is_confirmed, earlier_ids)
        write_ring_file(authority, ring)

    def record_attempt(ring_id: RingId) -> None:
        with authority.lock_directory():
            if read_ring_file(authority) != earlier_ring:
                raise InvalidRequestError(
                    "another command has founded or reached a ring of this exchange since this "
                    "one started; a ring is founded once"
                )
            # From here on the ring may form, and the record guards a repetition of the command.
            with spend_ticket(authority) if needs_ticket else contextlib.nullcontext():
                record_ring(ring_id, is_confirmed=False)
        discard_ticket(authority)

    async with open_endpoint(authority.issue_command_credentials(), timeout) as endpoint:
        # A token or a peer's certificate may carry limits that the administrator has changed since.
        has_offers = authority.read_signed_revocations() or Renewer(authority).list_limit_offers()
        for address in addresses:
            await _wait_for_listener(endpoint, address)
            if has_offers:
                session = await connect_session(authority, endpoint, address)
                await session.exchange_revocations()
                await session.offer_limits()
        if earlier_ring:
            await check_ring_is_gone(authority, endpoint, earlier_ring, addresses, replace_ring)
        ring_id = await bootstrap_ring(
            SystemRuntime(), endpoint, addresses, record_attempt, replaced_ids, replace_ring
        )
    record_ring(ring_id, is_confirmed=True)
    return ring_id


async def _wait_for_listener(endpoint: Endpoint, address: str) -> None:
    """A peer compiles its kernels before it serves, which takes up to a minute the first time."""
    failure_count = 0  # One may be the end of its start, at which it reopens its listener.
    for attempt in itertools.count():
        try:
            await endpoint.identify(address, _CONNECT_TIMEOUT)
            return
        except NotSentError as error:
            is_waiting = isinstance(error.__cause__, ConnectionRefusedError) or (
                not isinstance(error.__cause__, TimeoutError)
                and await endpoint.probe_startup(address, None, _CONNECT_TIMEOUT)
            )
            failure_count = 0 if is_waiting else failure_count + 1
            if failure_count > 1 or isinstance(error.__cause__, TimeoutError):
                return  # `bootstrap_ring` retries after a timeout, and reports any other error.
        if attempt == 0 and is_waiting:
            click.echo(f"Waiting for a peer to listen on {address}.", err=True)
        await asyncio.sleep(_RETRY_DELAY)
