"""The offline commands `init`, `issue-peer` and `issue-token`."""

import contextlib
import sys
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import click

from topicring.cli.operator_options import (
    OUTPUT_FILE,
    add_exchange_directory_option,
    add_manifest_options,
    select_given_options,
)
from topicring.cluster.manifest import build_manifest, describe_fit, describe_width
from topicring.model.errors import InvalidRequestError
from topicring.runtime.files import create_directory, path_exists
from topicring.server.compilation_log import print_compilation_log
from topicring.trust import certificates
from topicring.trust.authority import (
    ADMINISTRATOR_TOKEN_LIFETIME_DAYS,
    PEER_LIFETIME_DAYS,
    SECONDS_PER_DAY,
    TOKEN_LIFETIME_DAYS,
    Authority,
)
from topicring.trust.credentials import Credentials
from topicring.trust.founding_ticket import create_ticket

# journal/quotas.md has the reasons for both values.
DEFAULT_QUOTA = 2_000_000
DEFAULT_WRITE_RATE = 5_000

_LIMIT = click.IntRange(0, 10**12)
_DAYS = click.IntRange(1, 36_500)


@click.command("init")
@add_exchange_directory_option
@add_manifest_options
def create_exchange(exchange_directory: Path, **manifest_options: Any) -> None:
    """Create an exchange: its manifest and its private keys.

    The manifest cannot change later. An existing exchange is never overwritten. A one-use ticket in
    $XDG_STATE_HOME/topicring lets this user found the exchange's ring from this host.

    \b
    Examples:
      topicring init --exchange-dir exchange --metric cosine --topic-space earth-science
      topicring init --exchange-dir exchange --sample catalog.parquet --expected-peers 4000
    """
    with print_compilation_log(sys.stderr):
        manifest = build_manifest(select_given_options(manifest_options))
    authority = Authority.create(exchange_directory, manifest)
    try:
        create_ticket(authority)
    except OSError as error:
        click.echo(
            f"Cannot store the founding ticket ({error}), so `topicring bootstrap` will need "
            "--first-ring.",
            err=True,
        )
    if manifest.fit:
        click.echo(describe_fit(manifest))
    click.echo(describe_width(manifest))
    click.echo(
        f"Created exchange {manifest.exchange_id} ({manifest.dimensions} dimensions, "
        f"{manifest.metric}) in {exchange_directory}.\n"
        "Back this directory up and keep it private. Continue with `topicring "
        "admit-institution` or `topicring issue-peer`."
    )


@click.command("issue-peer")
@add_exchange_directory_option
@click.option("--name", required=True, help="The peer's name, unique in the exchange.")
@click.option(
    "--institution",
    help="The peer's operator; by default, the one that this name had before. Peers without one "
    "count as one institution.",
)
@click.option("--output", type=OUTPUT_FILE, help="[default: NAME.credentials.json]")
@click.option("--days", type=_DAYS, default=PEER_LIFETIME_DAYS, help="Certificate lifetime.")
@click.option("--overwrite", is_flag=True, help="Replace the output file if it exists.")
def issue_peer(
    exchange_directory: Path,
    name: str,
    institution: str | None,
    output: Path | None,
    days: int,
    overwrite: bool,
) -> None:
    """Write the credentials file that admits one peer.

    In an institution's directory, the peer is named NAME@INSTITUTION. `renew` extends the
    certificate of a running peer. To replace its key too, issue the same name again, replace the
    peer's file and send it SIGHUP.

    \b
    Example:
      topicring issue-peer --exchange-dir exchange --name oslo-1 --institution polar-lab
    """
    output = output or Path(f"{name}.credentials.json")
    if path_exists(output) and not overwrite:
        raise InvalidRequestError(f"{output} exists; pass --overwrite to replace it")
    authority = Authority.load(exchange_directory)
    institution = _resolve_institution(authority, name, institution, output)
    credentials = authority.issue_peer(
        name, institution=institution, lifetime=days * SECONDS_PER_DAY
    )
    create_directory(output.parent)
    credentials.save(output, overwrite=overwrite)
    click.echo(
        f"Wrote {output} for peer {credentials.name}, valid until "
        f"{_format_date(credentials.expires_at)}. It holds a private key."
    )
    if max_peers := certificates.read_limits(authority.issuer.certificate).max_peers:
        names = {issuance.name for issuance in authority.read_issuances() if issuance.is_peer}
        if (count := len(names - authority.read_revocations().peer_names)) > max_peers:
            click.echo(
                f"Institution {authority.institution} has issued {count:,} peers, but its limit "
                f"lets only {max_peers:,} hold a range. The others wait to join.",
                err=True,
            )


def _resolve_institution(authority: Authority, name: str, given: str | None, output: Path) -> str:
    """A peer that lost its institution, or had another spelling, would escape its revocation."""
    if authority.institution:
        return given or ""
    issuances = authority.read_issuances()
    institutions = {subject.peer_name: subject.institution for subject in authority.read_subjects()}
    is_issued = any(issuance.is_peer and issuance.name == name for issuance in issuances)
    previous = institutions.get(name) if is_issued else None
    if previous is None and path_exists(output):
        with contextlib.suppress(InvalidRequestError):
            credentials = Credentials.load(output)
            is_own = credentials.manifest.exchange_id == authority.manifest.exchange_id
            previous = credentials.institution if is_own and credentials.name == name else None
    if given is None:
        if previous is None and is_issued:
            raise InvalidRequestError(
                f"an earlier release issued peer {name}, and did not record its institution; pass "
                "--institution, or --institution '' if it has none"
            )
        return previous or ""
    known_names = {issuance.name for issuance in issuances if issuance.institution_digest}
    known_names |= authority.read_revocations().institutions
    if given not in (previous, given.lower()) and given.lower() in known_names:
        raise InvalidRequestError(f"--institution must be spelled {given.lower()}, got {given!r}")
    return given


@click.command("issue-token")
@add_exchange_directory_option
@click.option("--publisher", required=True, help="The name shown with the token's descriptors.")
@click.option(
    "--days",
    type=_DAYS,
    show_default=f"{TOKEN_LIFETIME_DAYS}; {ADMINISTRATOR_TOKEN_LIFETIME_DAYS} with --administrator",
    help="Token lifetime.",
)
@click.option("--administrator", is_flag=True, help="May write any publisher's descriptors.")
@click.option(
    "--quota",
    type=_LIMIT,
    show_default=f"{DEFAULT_QUOTA}",
    help="The most descriptors that the publisher may have; 0 for no limit.",
)
@click.option(
    "--write-rate",
    type=_LIMIT,
    show_default=f"{DEFAULT_WRITE_RATE}",
    help="The descriptors that it may register each second; 0 for no limit.",
)
def issue_token(
    exchange_directory: Path,
    publisher: str,
    days: int | None,
    administrator: bool,
    quota: int | None,
    write_rate: int | None,
) -> None:
    """Print a token that lets a publisher write.

    An institution issues tokens for its own name and for NAME@INSTITUTION. An administrator token
    has no limits.

    \b
    Example:
      export TOPICRING_TOKEN=$(topicring issue-token --exchange-dir exchange --publisher polar-lab)
    """
    if administrator and (quota or write_rate):
        raise click.UsageError("--quota and --write-rate do not apply to --administrator")
    authority = Authority.load(exchange_directory)
    token = authority.issue_token(
        publisher,
        lifetime=None if days is None else days * SECONDS_PER_DAY,
        is_administrator=administrator,
        quota=0 if administrator else DEFAULT_QUOTA if quota is None else quota,
        write_rate=0 if administrator else DEFAULT_WRITE_RATE if write_rate is None else write_rate,
    )
    claims = authority.decode_token(token)
    click.echo(
        f"Token id {claims.token_id}, valid until {_format_date(claims.expires_at)}. "
        f"Quota: {claims.quota or 'none'}. Write rate: {claims.write_rate or 'no limit'}.",
        err=True,
    )
    click.echo(token)


def _format_date(unix_time: int) -> str:
    return datetime.fromtimestamp(unix_time, UTC).date().isoformat()
