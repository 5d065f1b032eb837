"""Turning the options of `cluster up` and `LocalCluster` into a cluster's initial state."""

import secrets
import shutil
from collections.abc import Mapping
from pathlib import Path
from typing import Any, SupportsIndex

import msgspec

from topicring.cluster.manifest import (
    FIT_OPTION_NAMES,
    build_manifest,
    check_fit_matches,
    parse_manifest,
)
from topicring.cluster.provisioning import build_peer_name
from topicring.cluster.state import ClusterDirectory, ClusterSettings, ClusterState
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Manifest
from topicring.model.ring import COPY_COUNT
from topicring.server.settings import is_wildcard_host, parse_origin
from topicring.trust.authority import Authority
from topicring.trust.founding_ticket import check_declarations
from topicring.trust.names import validate_name
from topicring.trust.ring_file import read_ring_file

# Only the options that the user gave: manifest and settings fields, "exchange_dir", and those of
# FIT_OPTION_NAMES and _DECLARATION_NAMES.
ClusterOptions = Mapping[str, Any]

_PUBLISHER = "local"
_DECLARATION_NAMES = ("first_ring", "replace_ring")  # A restart ignores them.


def create_state(
    directory: ClusterDirectory, peer_count: int, options: ClusterOptions
) -> ClusterState:
    """Validate the options, create the exchange unless they name one, and issue a token."""
    manifest, settings = _parse_options(options)
    if settings.seeds and "name_prefix" not in options:
        # The ring takes a second peer of the same name for the first one's replacement.
        settings = msgspec.structs.replace(settings, name_prefix=f"peer-{secrets.token_hex(4)}")
    _validate_settings(settings, peer_count)
    owns_exchange = "exchange_dir" not in options
    directory.check_unused(owns_exchange)
    if not owns_exchange:
        exchange_directory = Path(options["exchange_dir"]).resolve()
        authority = Authority.load(exchange_directory)
        authority.check_administrator("start a local cluster")
        _check_manifest_matches(options, manifest, authority.manifest)
        _check_founding(authority, settings, options)
    elif settings.seeds:
        raise InvalidRequestError("--join requires the --exchange-dir of the exchange to join")
    else:
        exchange_directory = directory.exchange_directory
    try:
        if owns_exchange:
            authority = Authority.create(exchange_directory, build_manifest(options, peer_count))
        token = authority.issue_token(_PUBLISHER)
    except BaseException:
        if owns_exchange:  # `check_unused` would refuse the next attempt.
            shutil.rmtree(exchange_directory, ignore_errors=True)
        raise
    return ClusterState(
        token=token,
        exchange_dir=str(exchange_directory),
        owns_exchange=owns_exchange,
        settings=settings,
        peers=[],
    )


def list_bootstrap_flags(options: ClusterOptions) -> list[str]:
    """Return the declarations that `bootstrap` gets for a new cluster."""
    if "exchange_dir" not in options:
        return ["--first-ring"]  # The cluster has just created its exchange.
    return [f"--{name.replace('_', '-')}" for name in _DECLARATION_NAMES if options.get(name)]


def _check_founding(
    authority: Authority, settings: ClusterSettings, options: ClusterOptions
) -> None:
    """Refuse a second ring before any peer starts.

    `bootstrap` could not: it would take the new, empty peers for those of a stopped cluster that
    has the same names and ports.
    """
    first_ring, replace_ring = (bool(options.get(name)) for name in _DECLARATION_NAMES)
    if settings.seeds:
        if first_ring or replace_ring:
            raise InvalidRequestError("--join excludes --first-ring and --replace-ring")
        return
    ring = read_ring_file(authority)
    check_declarations(authority, ring, first_ring, replace_ring)
    if ring and not replace_ring:
        raise InvalidRequestError(
            f"{authority.directory} already belongs to ring {ring.ring_id}, which may still exist, "
            f"such as on {ring.addresses[0]}. A second ring would lack its descriptors, so start "
            "that ring and pass --join. Only if no peer has its data any more, pass --replace-ring"
        )


def check_options_match(state: ClusterState, options: ClusterOptions) -> None:
    """Refuse options that an existing cluster cannot honour."""
    manifest, settings = _parse_options(options)
    exchange_directory = Path(state.exchange_dir)
    requested_directory = Path(options.get("exchange_dir", exchange_directory)).resolve()
    _check_value_matches("exchange_dir", str(requested_directory), state.exchange_dir)
    _check_manifest_matches(options, manifest, Authority.load(exchange_directory).manifest)
    _check_fields_match(options, settings, state.settings)


def _parse_options(options: ClusterOptions) -> tuple[Manifest, ClusterSettings]:
    known_names = {
        "exchange_dir",
        *FIT_OPTION_NAMES,
        *_DECLARATION_NAMES,
        *Manifest.__struct_fields__,
        *ClusterSettings.__struct_fields__,
    }
    if unknown_names := sorted(options.keys() - known_names):
        raise InvalidRequestError(f"unknown cluster options: {', '.join(unknown_names)}")
    try:
        return parse_manifest(options), msgspec.convert(options, ClusterSettings)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid cluster option: {error}") from error


def _validate_settings(settings: ClusterSettings, peer_count: int) -> None:
    minimum_count = 1 if settings.seeds else COPY_COUNT
    if not isinstance(peer_count, SupportsIndex):
        raise InvalidRequestError(f"peers must be an integer, got {peer_count!r}")
    if peer_count < minimum_count:
        raise InvalidRequestError(f"peers must be at least {minimum_count}, got {peer_count}")
    if settings.base_port is not None and settings.base_port < 1:
        raise InvalidRequestError(f"base_port must be positive, got {settings.base_port}")
    validate_name(build_peer_name(settings, peer_count), "peer")
    if settings.institution is not None:
        validate_name(settings.institution, "institution")
    for origin in settings.cors_origins:
        parse_origin(origin)
    advertised_host = settings.advertise_host or settings.listen_host
    if is_wildcard_host(advertised_host):
        raise InvalidRequestError(
            f"other peers cannot connect to the wildcard host {advertised_host}; "
            "set --advertise-host to this host's reachable name or address"
        )


def _check_manifest_matches(
    options: ClusterOptions, requested: Manifest, existing: Manifest
) -> None:
    _check_fields_match(options, requested, existing)
    check_fit_matches(options, existing)


def _check_fields_match(
    options: ClusterOptions, requested: msgspec.Struct, existing: msgspec.Struct
) -> None:
    for name in requested.__struct_fields__:
        if name in options and name != "encoder":  # `check_fit_matches` compares that.
            _check_value_matches(name, getattr(requested, name), getattr(existing, name))


def _check_value_matches(name: str, requested: object, existing: object) -> None:
    if requested != existing:
        raise InvalidRequestError(
            f"{name} was fixed at creation as {existing!r}, and cannot become {requested!r}"
        )
