"""The record of an exchange's text encoder, and the digests that derive from it."""

import hashlib
import reprlib

import msgspec

from topicring.model.errors import InvalidRequestError

# The metadata field that identifies the text and the encoder of an embedded row. Embeddings differ
# in their last bits between machines, so a publisher keeps the stored vector while it is unchanged.
TEXT_DIGEST_FIELD = "_text_digest"


class EncoderSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    """The model that turns text into the exchange's vectors, with the SHA-256 of its files."""

    model: str  # A Hugging Face name, or the absolute path of a directory.
    files: dict[str, str]
    revision: str | None = None  # The commit of a named model.
    # Little-endian float32: the mean embedding, then one component for each dimension.
    projection: bytes | None = None

    def __hash__(self) -> int:
        return hash((self.model, self.projection))  # A manifest is the key of caches.


def compute_encoder_digest(spec: EncoderSpec) -> bytes:
    """Hash what determines the vectors, which the model's location does not."""
    content = msgspec.json.encode([spec.files, spec.projection], order="sorted")
    return hashlib.blake2b(content, digest_size=16).digest()


def format_topic_space(spec: EncoderSpec) -> str:
    return f"{spec.model.rpartition('/')[2]}-{compute_encoder_digest(spec).hex()[:12]}"


def compute_text_digest(encoder_digest: bytes, text: str) -> str:
    return hashlib.blake2b(encoder_digest + text.encode(), digest_size=16).hexdigest()


def validate_text(text: object) -> str:
    if not isinstance(text, str) or not text.strip():
        raise InvalidRequestError(f"text must be a non-blank string, got {reprlib.repr(text)}")
    try:
        text.encode()
    except UnicodeEncodeError:
        raise InvalidRequestError(
            f"text must not contain surrogate code points, got {reprlib.repr(text)}"
        ) from None
    return str(text)  # msgspec refuses subclasses such as `numpy.str_`.


def require_encoder(spec: EncoderSpec | msgspec.UnsetType | None) -> EncoderSpec:
    if not spec:
        raise InvalidRequestError(
            "text needs an exchange that was created with --encoder; this one takes only vectors"
        )
    return spec
