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
# The only placeholders that release 0.3.0 escaped.
_RELEASE_0_3_LABELS = frozenset(
    ("total", "totals", "subtotal", "grand total", "sum", "summe", "ergebnis", "totale", "totaal")
)


def escape_cell(text: str) -> str:
    return f"'{text}" if needs_escape(text) else text


def needs_escape(text: str) -> bool:
    """The rule of every export since 0.4.0. Changing it would misread those files."""
    return needs_release_0_3_escape(text) or describe_placeholder(text.lstrip("'")) is not None


def needs_release_0_3_escape(text: str) -> bool:
    text = text.lstrip("'")
    if text.startswith(_FORMULA_PREFIXES) or text != text.strip():
        return True
    return text.lower().rstrip(":") in _RELEASE_0_3_LABELS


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
