"""What a request carries outside its body: query parameters and the bearer token."""

import ipaddress
import re
from collections.abc import Mapping

from topicring.model import error_texts
from topicring.model.api import MAX_PAGE_SIZE, MAX_TIMEOUT
from topicring.model.errors import (
    ErrorReason,
    ForbiddenError,
    InvalidRequestError,
    UnauthenticatedError,
)
from topicring.server.http.connections import Connection
from topicring.server.http.parsing import Request

MAX_VALUES = {"timeout_ms": int(MAX_TIMEOUT * 1000), "limit": MAX_PAGE_SIZE}
# An empty value selects their default. Never a filter, whose default is to match everything.
_MAY_BE_EMPTY = ("timeout_ms", "limit", "cursor", "memory")


def parse_parameters(request: Request, names: tuple[str, ...]) -> dict[str, str]:
    """Return the query parameters. Others than `names` are refused, as a misspelt filter is."""
    parameters: dict[str, str] = {}
    for name, value in request.query:
        if name not in names:
            raise InvalidRequestError(
                f"{error_texts.UNKNOWN_PARAMETER}{name[:80]!r}; expected one of {', '.join(names)}"
            )
        if name in parameters:
            raise InvalidRequestError(f"query parameter {name} is repeated")
        if not value.isascii() and re.search(r"[\ud800-\udfff]", value):
            raw_value = value[:200].encode(errors="surrogateescape")
            raise InvalidRequestError(f"query parameter {name} must be UTF-8, got {raw_value!r}")
        if value:
            parameters[name] = value
        elif name not in _MAY_BE_EMPTY:
            raise InvalidRequestError(f"query parameter {name} must not be empty")
    return parameters


def parse_integer(parameters: Mapping[str, str], name: str, default: int) -> int:
    text = parameters.get(name)
    if text is None:
        return default
    is_integer = len(text) <= 9 and text.isascii() and text.isdigit()
    if not is_integer or not 1 <= int(text) <= MAX_VALUES[name]:
        raise InvalidRequestError(
            f"{name} must be an integer in 1..{MAX_VALUES[name]}, got {text[:80]!r}"
        )
    return int(text)


def parse_boolean(parameters: Mapping[str, str], name: str) -> bool:
    text = parameters.get(name, "false")
    if text not in ("true", "false"):
        raise InvalidRequestError(f"{name} must be true or false, got {text[:80]!r}")
    return text == "true"


def get_bearer_token(connection: Connection, request: Request, is_encrypted: bool) -> str:
    scheme, _, token = request.get_header(b"authorization").partition(" ")
    if scheme.lower() != "bearer" or not token.strip() or not token.isascii():
        raise UnauthenticatedError("a write needs the header 'Authorization: Bearer <token>'")
    if not is_encrypted and not _is_from_local_host(connection):
        raise ForbiddenError(
            f"a token is {error_texts.PLAIN_HTTP} from another host "
            f"({connection.remote_address}); use HTTPS, or have the peer's operator declare a "
            "TLS proxy",
            reason=ErrorReason.PLAIN_HTTP,
        )
    return token.strip()


def _is_from_local_host(connection: Connection) -> bool:
    """Judge by the socket alone: any client can write a Forwarded header."""
    remote = connection.remote_address
    # A dual-stack listener reports an IPv4 address as an IPv4-mapped one.
    return bool(remote) and (
        remote == connection.local_address
        or ipaddress.ip_address(remote.removeprefix("::ffff:")).is_loopback
    )
