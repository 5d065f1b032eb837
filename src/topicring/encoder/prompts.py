"""Refuses a model that needs a prompt, for a new exchange. An existing one keeps its model."""

import re
from typing import Any

from topicring.encoder.errors import EncoderError

PROMPT_CONFIG = "config_sentence_transformers.json"
MODEL_CARD = "README.md"

# E5 and Nomic state their prefixes only in the model card, as quoted examples.
_PREFIX_PATTERNS = r"""["'`](?:search_)?query: """, r"""["'`](?:passage|search_document): """


def check_needs_no_prompt(model: str, prompt_config: dict[str, Any], model_card: bytes) -> None:
    """Queries and descriptors are embedded alike, so such a model would rank them poorly."""
    prompts = prompt_config.get("prompts")
    card = model_card.decode(errors="replace")
    if isinstance(prompts, dict) and any(prompts.values()):
        evidence = f"{PROMPT_CONFIG} has the prompts {prompts!r:.200}"
    elif all(re.search(pattern, card) for pattern in _PREFIX_PATTERNS):
        evidence = f"{MODEL_CARD} gives queries and passages a prefix"
    else:
        return
    raise EncoderError(
        f"encoder {model} needs a prompt, which is never added: its {evidence}. Choose a model "
        "without one, or embed the texts yourself and create an exchange without --encoder"
    )
