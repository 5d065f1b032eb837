"""Options that several of the administrator's and the operator's commands share."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click

from topicring.cli.file_options import add_dialect_option, add_text_column_option
from topicring.model.errors import InvalidRequestError
from topicring.server.settings import parse_origin
from topicring.transport.address import parse_address

F = TypeVar("F", bound=Callable[..., Any])


class FiniteRange(click.FloatRange):
    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        number = super().convert(value, param, ctx)
        if not math.isfinite(number):
            self.fail(f"{value} is not finite.", param, ctx)
        return number


def _validate_address(text: str) -> str:
    try:
        _, port = parse_address(text)
    except InvalidRequestError as error:
        raise click.BadParameter(str(error)) from error
    if port == 0:
        raise click.BadParameter(f"the port must not be 0, got {text!r}")
    return text


def _parse_origin(text: str) -> str:
    try:
        return parse_origin(text)
    except InvalidRequestError as error:
        raise click.BadParameter(str(error)) from error


ADDRESS = click.types.FuncParamType(_validate_address)
ADDRESS.name = "HOST:PORT"
DIRECTORY = click.Path(file_okay=False, path_type=Path)
EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
OUTPUT_FILE = click.Path(dir_okay=False, path_type=Path)
SECONDS = FiniteRange(min=0, max=86_400, min_open=True)

add_cors_origin_option = click.option(
    "--cors-origin",
    "cors_origins",
    type=_parse_origin,
    metavar="ORIGIN",
    multiple=True,
    help="Let pages of this origin, such as https://portal.example or *, read. Repeat for several.",
)

add_exchange_directory_option = click.option(
    "--exchange-dir",
    "exchange_directory",
    type=DIRECTORY,
    required=True,
    envvar="TOPICRING_EXCHANGE_DIR",
    show_envvar=True,
    help="The directory with the private keys of the administrator, or of an institution.",
)

add_first_ring_option = click.option(
    "--first-ring",
    is_flag=True,
    help="Declare that the exchange has never had a ring. Needed without the ticket from `init`.",
)
add_replace_ring_option = click.option(
    "--replace-ring",
    is_flag=True,
    help="Declare that no stopped or unreachable peer has data of the exchange's earlier ring.",
)
add_unconfirmed_option = click.option(
    "--unconfirmed",
    "allows_unconfirmed",
    is_flag=True,
    help="Use the peer at --via even if no leader confirms that it belongs to the ring in use.",
)


def add_manifest_options(command: F) -> F:
    """Add the options of `build_manifest`. An option that is not given has the value None."""
    options = [
        click.option(
            "--encoder",
            metavar="MODEL",
            help="Search in words with this sentence model: a Hugging Face name, a directory, or "
            "an exchange directory, whose encoder is kept. It sets the dimensions, the metric and "
            "the topic space.",
        ),
        click.option("--dimensions", type=int, help="Axes of a vector, 2 to 1024.  [default: 16]"),
        click.option("--metric", type=click.Choice(["l2", "cosine"]), help="[default: l2]"),
        click.option(
            "--bounds",
            type=(float, float),
            metavar="LOW HIGH",
            help="Usual range of coordinates. Affects speed, never answers.  [default: -1 2]",
        ),
        click.option(
            "--sample",
            type=EXISTING_FILE,
            help="Fit the grid to this file of at least 1,000 typical descriptors, in a format of "
            "`import`, so that queries contact fewer peers. Affects speed, never answers.",
        ),
        add_text_column_option,
        add_dialect_option,
        click.option(
            "--expected-peers",
            type=int,
            metavar="N",
            help="With --sample: the number of peers that the grid is fitted for.  "
            "[default: 1000; for a local cluster, --peers]",
        ),
        click.option(
            "--group-size",
            type=_parse_group_size,
            metavar="auto|5..20",
            help="Peers that replicate one range.  [default: auto]",
        ),
        click.option(
            "--topic-space",
            metavar="NAME",
            help="Names the model behind the vectors. Every registration must then declare it.",
        ),
        click.option(
            "--axis-labels", type=_parse_labels, metavar="A,B,...", help="One label for each axis."
        ),
    ]
    for add_option in reversed(options):
        command = add_option(command)
    return command


def select_given_options(options: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in options.items() if value not in (None, ())}


def _parse_group_size(text: str) -> int | str:
    if text != "auto" and not text.isdecimal():
        raise click.BadParameter(f"expected 'auto' or an integer, got {text!r}")
    return text if text == "auto" else int(text)


def _parse_labels(text: str) -> tuple[str, ...]:
    return tuple(label.strip() for label in text.split(","))
