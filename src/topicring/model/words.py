"""The words of a text: NFKC, case-folded, and split at what is neither a letter nor a digit."""

import re
import unicodedata

_NON_ASCII_SEPARATOR_PATTERN = re.compile(r"[^\x00-\x7f\w]")
_WORD_PATTERN = re.compile(r"[^\W_]+")


def fold_text(text: str) -> str:
    """Return a text with the same words, folded, in which every separator is ASCII.

    No ASCII separator combines into a letter, so the parts between them can be folded separately.
    """
    return _NON_ASCII_SEPARATOR_PATTERN.sub(" ", unicodedata.normalize("NFKC", text).casefold())


def split_words(text: str) -> tuple[bytes, ...]:
    """Return the UTF-8 of the different words of `text`, longest first: those are often rarest."""
    words = dict.fromkeys(_WORD_PATTERN.findall(fold_text(text)))
    return tuple(word.encode() for word in sorted(words, key=len, reverse=True))
