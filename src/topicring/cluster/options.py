"""Turning the options of `cluster up` and `LocalCluster` into a cluster's initial state."""

import secrets
import shutil
from collections.abc import Mapping
from pathlib import Path
from typing import Any, SupportsIndex

import msgspec

from topicring.cluster.local_peers import check_ring_is_deleted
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
from topicring.trust.names import validate_name

# Only the options that the user gave: manifest and settings fields, "exchange_dir", and those of
# FIT_OPTION_NAMES.
ClusterOptions = Mapping[str, Any]

_PUBLISHER = "local"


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
        if not settings.seeds:
            check_ring_is_deleted(authority)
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
        if name in options:
            _check_value_matches(name, getattr(requested, name), getattr(existing, name))


def _check_value_matches(name: str, requested: object, existing: object) -> None:
    if requested != existing:
        raise InvalidRequestError(
            f"{name} was fixed at creation as {existing!r}, and cannot become {requested!r}"
        )
