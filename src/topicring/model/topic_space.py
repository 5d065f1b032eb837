"""The check that keeps vectors of another model out of an exchange."""

from topicring.model.api import Exchange
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Manifest


def check_topic_space(exchange: Exchange | Manifest, declared: str | None) -> None:
    """Raise unless `exchange` accepts a write of vectors that declares this topic space.

    `declared` must come from the producer of the vectors: a copy of the exchange's proves nothing.
    """
    if declared is None and exchange.requires_topic_space:
        raise InvalidRequestError(
            f"this exchange accepts only vectors of the topic space {exchange.topic_space!r}, and "
            "the write declares none; declare the space of your vectors with --topic-space NAME "
            "or TOPICRING_TOPIC_SPACE (commands), topic_space=NAME (Python clients) or "
            "?topic_space=NAME (HTTP)"
        )
    if declared not in (None, exchange.topic_space):
        raise InvalidRequestError(
            f"topic_space must be the exchange's, {exchange.topic_space!r}, got "
            f"{declared!r:.80}; vectors of different models are not comparable"
        )
