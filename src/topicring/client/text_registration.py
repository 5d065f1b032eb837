"""The registration of a source by its text, as a procedure that both clients run."""

from collections.abc import Mapping

from topicring.client import procedures
from topicring.client.effects import Procedure, run_blocking
from topicring.client.encoding import Metadata
from topicring.client.errors import PartialReplacementError
from topicring.client.retry import Session
from topicring.client.source_deletion import delete_source
from topicring.model import api
from topicring.model.descriptor import encode_metadata, validate_source
from topicring.model.encoder import (
    TEXT_DIGEST_FIELD,
    EncoderSpec,
    compute_encoder_digest,
    compute_text_digest,
    format_topic_space,
    require_encoder,
    validate_text,
)
from topicring.model.errors import TopicringError


def register_text(
    session: Session, text: str, source: str, metadata: Metadata | None, timeout: float | None
) -> Procedure[str]:
    """Register the text's vector, and then delete the source's other descriptors."""
    validate_text(text)
    validate_source(source)
    if not isinstance(metadata, Mapping | None):
        encode_metadata(metadata)  # Raises the error for its type.
    publisher = session.get_publisher()
    exchange = yield from procedures.get_resource(session, "/v1/exchange", api.Exchange, timeout)
    spec = require_encoder(exchange.encoder)
    digest = compute_text_digest(compute_encoder_digest(spec), text)
    vector = yield from _find_stored_vector(session, publisher, source, digest, timeout)
    if vector is None:
        vector = yield from run_blocking(lambda: _embed_text(spec, text))
    fields = {**(metadata or {}), TEXT_DIGEST_FIELD: digest}
    descriptor_id = yield from procedures.register_descriptor(
        session, vector, source, fields, timeout, format_topic_space(spec)
    )
    try:
        yield from delete_source(session, source, descriptor_id, None, timeout)
    except TopicringError as error:  # By itself, it could claim that nothing was written.
        raise PartialReplacementError(descriptor_id, str(error)) from error
    return descriptor_id


def _find_stored_vector(
    session: Session, publisher: str, source: str, digest: str, timeout: float | None
) -> Procedure[list[float] | None]:
    """Of two vectors with one digest, one has copied metadata, and neither is returned."""
    cursor, vectors = None, []
    while True:
        page = yield from procedures.get_page(
            session, cursor, api.DEFAULT_PAGE_SIZE, publisher, source, timeout
        )
        for descriptor in page.decode_descriptors():
            if descriptor.metadata.get(TEXT_DIGEST_FIELD) == digest:
                vectors.append(descriptor.vector)
        if (cursor := page.next_cursor) is None:
            return vectors[0] if len(vectors) == 1 else None


def _embed_text(spec: EncoderSpec, text: str) -> list[float]:
    # Imported here, because a client that sends only vectors needs no NumPy.
    from topicring.encoder.encoder import load_encoder

    vector: list[float] = load_encoder(spec).embed_text(text).tolist()
    return vector
