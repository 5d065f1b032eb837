"""Cells that are not data, and a reversible escape for text that looks like one or like a formula.

Whether text needs the escape does not depend on its leading apostrophes. Adding one apostrophe and
removing one are therefore exact inverses, and other text, such as "'tis", is never changed.
"""

import re

# Spreadsheets in East Asian locales also accept the full-width forms.
_FORMULA_PREFIXES = tuple("=+-@\uff1d\uff0b\uff0d\uff20")
_MAX_LABEL_LENGTH = 20
_LABEL_PUNCTUATION = "-\N{EN DASH}\N{EM DASH}\N{HORIZONTAL ELLIPSIS}?.:*_ ()<>[]"
_SUMMARY_LABELS = frozenset(
    (
        *("total", "totals", "subtotal", "grand total", "sum", "count", "average", "avg", "mean"),
        *("median", "min", "minimum", "max", "maximum", "std", "stdev", "stddev"),
        *("summe", "ergebnis", "gesamt", "gesamtergebnis", "mittelwert", "durchschnitt"),
        *("somme", "total général", "moyenne", "suma", "total general", "promedio", "média"),
        *("totale", "totaal", "gemiddelde", "итого", "合计", "总计", "合計", "平均"),
    )
)
_MISSING_VALUE_LABELS = frozenset(
    (
        *("", "na", "n/a", "n.a", "nan", "nat", "null", "none", "nil", "\\n", "undefined"),
        *("unknown", "missing", "blank", "empty", "tbd", "tba", "todo"),
    )
)
# Error values are translated: #REF! is also #BEZUG! and #¡REF!. Err:502 is LibreOffice's.
_ERROR_PATTERN = re.compile(r"#(?:[¡¿]?[A-ZÀ-ÝЀ-Я/0]{3,12}[!?]|N/[ABD]|NV|#{2,19})|Err:\d{3}")
_ROUNDED_INTEGER_PATTERN = re.compile(r"[1-9][.,]\d{1,5}E\+\d\d")
# An apostrophe inside a word neither opens nor closes a quotation.
_QUOTATION_PATTERN = re.compile(r"'[^'\s](?:[^']|(?<=\w)'(?=\w))*(?<!\s)'(?!\w)")
# The second apostrophe could be a possessive, an elision or a prime: #farmers', #rockin', #l', #5'.
_QUOTED_HASHTAG_PATTERN = re.compile(r"'#(?!\d+')\w{3,}(?<!s)(?<!in)'(?!\w)", re.IGNORECASE)
# The only placeholders that release 0.3.0 escaped.
_ALWAYS_ESCAPED_LABELS = frozenset(
    ("total", "totals", "subtotal", "grand total", "sum", "summe", "ergebnis", "totale", "totaal")
)


def escape_cell(text: str) -> str:
    """In an exported row, a comment needs no escape. It gets none that would open a quotation."""
    if not _needs_escape(text):
        return text
    cell = f"'{text}"
    return text if is_quotation(cell) and not is_always_escaped(cell) else cell


def is_quotation(cell: str) -> bool:
    """Return whether `cell` starts with an apostrophe that a later one closes."""
    return _QUOTATION_PATTERN.match(cell) is not None


def is_quoted_hashtag(cell: str) -> bool:
    return _QUOTED_HASHTAG_PATTERN.match(cell) is not None


def is_formula(text: str) -> bool:
    return text.lstrip("'").startswith(_FORMULA_PREFIXES)


def is_always_escaped(text: str) -> bool:
    """Return whether the exports of all releases escape `text`."""
    text = text.lstrip("'")
    if text.startswith(_FORMULA_PREFIXES) or text != text.strip():
        return True
    return text.lower().rstrip(":") in _ALWAYS_ESCAPED_LABELS


def is_escaped(cell: str) -> bool:
    return cell[:1] == "'" and _needs_escape(cell)


def is_error_value(text: str) -> bool:
    return text.startswith(("#", "Err:")) and _ERROR_PATTERN.fullmatch(text) is not None


def is_missing_value(text: str) -> bool:
    return len(text) <= _MAX_LABEL_LENGTH and _normalize_label(text) in _MISSING_VALUE_LABELS


def describe_placeholder(text: str) -> str | None:
    """Return why `text` is not the address of a source, or None if it can be."""
    if text.startswith(("#", "// ")) and not is_error_value(text):
        return "starts a comment"
    if not 0 < len(text) <= _MAX_LABEL_LENGTH:
        return None
    if is_error_value(text):
        return "is a spreadsheet error"
    label = _normalize_label(text)
    if label in _MISSING_VALUE_LABELS:
        return "marks a missing value"
    if label in _SUMMARY_LABELS:
        return "marks a row of totals or statistics"
    if "E+" in text and _ROUNDED_INTEGER_PATTERN.fullmatch(text):
        return "is a long number that a spreadsheet has rounded"
    return None


def _normalize_label(text: str) -> str:
    return text.casefold().strip(_LABEL_PUNCTUATION)


def _needs_escape(text: str) -> bool:
    return is_always_escaped(text) or describe_placeholder(text.lstrip("'")) is not None
