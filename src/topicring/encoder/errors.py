"""The failures of an encoder, which need no extra to import."""

import contextlib
from collections.abc import Iterator

from topicring.model.errors import InvalidRequestError

DIRECTORY_VARIABLE = "TOPICRING_ENCODER_DIR"  # The remedy for a model that cannot be downloaded.


class EncoderError(InvalidRequestError):
    """The model or a library is missing, altered or unsupported on this machine."""


@contextlib.contextmanager
def require_text_extra() -> Iterator[None]:
    """Wrap the import of a module that needs the extra."""
    try:
        yield
    except ImportError as error:
        raise EncoderError(
            f"text needs the extra `text` ({error}); run: pip install 'topicring[text]'"
        ) from None
