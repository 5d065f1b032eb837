"""What a request carries outside its body: query parameters and the bearer token."""

import ipaddress
import re
from collections.abc import Mapping
from urllib.parse import parse_qsl

from topicring.model.api import MAX_PAGE_SIZE, MAX_TIMEOUT
from topicring.model.errors import ForbiddenError, InvalidRequestError, UnauthenticatedError
from topicring.server.http.connections import Connection
from topicring.server.http.messages import Request

MAX_VALUES = {"timeout_ms": int(MAX_TIMEOUT * 1000), "limit": MAX_PAGE_SIZE}


def parse_parameters(query_string: str, names: tuple[str, ...]) -> dict[str, str]:
    """Return the query parameters. Others than `names` are refused, as a misspelt filter is."""
    parameters: dict[str, str] = {}
    for name, value in parse_qsl(query_string, keep_blank_values=True):
        if name not in names:
            raise InvalidRequestError(
                f"unknown query parameter {name[:80]!r}; expected one of {', '.join(names)}"
            )
        if name in parameters:
            raise InvalidRequestError(f"query parameter {name} is repeated")
        if value:
            parameters[name] = value
    return parameters


def parse_integer(parameters: Mapping[str, str], name: str, default: int) -> int:
    text = parameters.get(name)
    if text is None:
        return default
    if not re.fullmatch(r"[0-9]{1,9}", text) or not 1 <= int(text) <= MAX_VALUES[name]:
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
    scheme, _, token = request.headers.get(b"authorization", b"").decode("latin-1").partition(" ")
    if scheme.lower() != "bearer" or not token.strip() or not token.isascii():
        raise UnauthenticatedError("a write needs the header 'Authorization: Bearer <token>'")
    if not is_encrypted:
        # Judged by the socket alone: any client can write a Forwarded header.
        local_host, remote_host = connection.get_hosts()
        if not _is_same_host(local_host, remote_host):
            raise ForbiddenError(
                f"a token is not accepted over plain HTTP from another host ({remote_host}); "
                "use HTTPS, or have the peer's operator declare a TLS proxy"
            )
    return token.strip()


def _is_same_host(local_host: str | None, remote_host: str | None) -> bool:
    if remote_host is None:
        return False
    return remote_host == local_host or ipaddress.ip_address(remote_host).is_loopback
