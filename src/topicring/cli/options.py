"""The options and argument formats that the client commands share."""

import contextlib
import functools
import re
import ssl
from collections.abc import Callable, Iterator
from typing import Any

import click
import msgspec

from topicring.cli.interruption import convert_stop_signals
from topicring.client.claims import UnverifiedClaims, decode_claims
from topicring.client.sync_client import Client
from topicring.model.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    TopicringError,
    UnauthenticatedError,
)
from topicring.model.json_text import decode_object

DEFAULT_URL = "http://127.0.0.1:7400"

VECTOR_HELP = (
    "Coordinates separated by commas or spaces, a JSON or NumPy array, "
    "or AXIS=VALUE pairs separated by commas (other axes are 0)."
)
_INTERRUPTED_SETTLE_TIMEOUT = 3.0
_NUMPY_ARRAY = re.compile(r"array\((\[[^]]*\])(,\s*dtype=\w+)?\)")

_CLIENT_OPTIONS = (
    click.option(
        "--url",
        "urls",
        multiple=True,
        default=[DEFAULT_URL],
        envvar="TOPICRING_URL",
        show_envvar=True,
        metavar="URL",
        help="A peer. Repeat the option, or separate URLs by commas, for failover.",
    ),
    click.option(
        "--token", envvar="TOPICRING_TOKEN", show_envvar=True, help="A publisher token, for writes."
    ),
    click.option("--json", "as_json", is_flag=True, help="Print JSON."),
    click.option(
        "--timeout",
        type=click.FloatRange(0, min_open=True),
        metavar="SECONDS",
        help="The deadline of each request, retries included. Default: 8 to read, 60 to write.",
    ),
    click.option(
        "--ca-file",
        type=click.Path(exists=True, dir_okay=False),
        envvar="TOPICRING_CA_FILE",
        show_envvar=True,
        help="PEM certificates to trust for https, instead of the system's.",
    ),
    click.option(
        "--allow-insecure-token",
        is_flag=True,
        help="Send the token over plain HTTP to other hosts too.",
    ),
    click.option(
        "--topic-space",
        envvar="TOPICRING_TOPIC_SPACE",
        show_envvar=True,
        metavar="NAME",
        help="Of your vectors. An exchange with another refuses queries and writes. To register, "
        "it is required if the exchange was created with one.",
    ),
)


def add_client_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the connection options to `command`, which receives `client` and `as_json`."""

    @functools.wraps(command)
    def run_command(
        urls: tuple[str, ...],
        token: str | None,
        timeout: float | None,
        ca_file: str | None,
        allow_insecure_token: bool,
        topic_space: str | None,
        **arguments: Any,
    ) -> None:
        try:
            client = Client(
                " ".join(urls).replace(",", " ").split(),
                token,
                timeout=timeout,
                ssl_context=ssl.create_default_context(cafile=ca_file) if ca_file else None,
                allow_insecure_token=allow_insecure_token,
                topic_space=topic_space,
            )
        except InvalidRequestError as error:
            raise click.BadParameter(
                str(error), param_hint="--topic-space" if topic_space == "" else "--url"
            ) from None
        with client, _settle_writes_on_exit(client):
            command(client=client, **arguments)

    decorated: Callable[..., None] = run_command
    for add_option in reversed(_CLIENT_OPTIONS):
        decorated = add_option(decorated)
    return decorated


@contextlib.contextmanager
def _settle_writes_on_exit(client: Client) -> Iterator[None]:
    """The keys of unknown writes end with the process, so no later command could cancel them."""
    try:
        yield
    except BaseException as error:
        is_interrupted = KeyboardInterrupt in (type(error), type(error.__context__))
        try:
            _settle_writes(client, _INTERRUPTED_SETTLE_TIMEOUT if is_interrupted else None)
        except TopicringError as failure:
            click.echo(f"Warning: {failure}", err=True)
        raise
    _settle_writes(client, None)


def _settle_writes(client: Client, timeout: float | None) -> None:
    try:
        with convert_stop_signals():
            client.settle_writes(timeout=timeout)
    except KeyboardInterrupt:
        raise OutcomeUnknownError(
            "interrupted: requests with an unknown outcome could not be cancelled, and may still "
            "take effect"
        ) from None


def parse_vector(text: str, client: Client) -> list[float]:
    """Parse a format of VECTOR_HELP. Only AXIS=VALUE pairs need a request, for the labels."""
    if match := _NUMPY_ARRAY.fullmatch(text.strip()):
        text = match[1]
    if "=" not in text:
        fields = re.split(r"\s*,\s*|\s+", text.strip("[]() \t\r\n").removesuffix(",").strip())
        return [_parse_coordinate(field) for field in fields]
    exchange = client.get_exchange()
    names = [f"v{axis}" for axis in range(exchange.dimensions)]
    labels = exchange.axis_labels or names
    axes = {name.casefold(): axis for axis, name in (*enumerate(names), *enumerate(labels))}
    coordinates: dict[int, float] = {}
    for pair in text.split(","):
        label, _, value = pair.rpartition("=")
        if (axis := axes.get(label.strip().casefold())) is None:
            raise click.UsageError(f"vector has an unknown axis in {pair!r}; the axes are {labels}")
        if axis in coordinates:
            raise click.UsageError(f"vector sets the axis {labels[axis]!r} twice")
        coordinates[axis] = _parse_coordinate(value)
    return [coordinates.get(axis, 0.0) for axis in range(exchange.dimensions)]


def _parse_coordinate(text: str) -> float:
    try:
        return float(text)
    except ValueError:
        raise click.UsageError(f"vector must hold numbers, got {text!r}") from None


def is_json_object(text: str) -> bool:
    return text.lstrip().startswith("{")


def parse_json_object(
    text: str, option: str, float_hook: Callable[[str], float] = float
) -> dict[str, Any]:
    try:
        return decode_object(text, float_hook)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise click.BadParameter(f"{error}, in {text[:200]!r}", param_hint=option) from None


def read_publisher(token: str | None) -> str:
    return read_claims(token).publisher


def read_claims(token: str | None) -> UnverifiedClaims:
    """Return the claims of a JWT without verifying it: the peer does that for each write."""
    if not token:
        raise UnauthenticatedError("a publisher token is required: set TOPICRING_TOKEN or --token")
    if (claims := decode_claims(token)) is None:
        raise UnauthenticatedError("--token must be a token from `topicring issue-token`")
    return claims
