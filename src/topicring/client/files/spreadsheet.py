"""A reversible escape that keeps the text of a CSV or TSV cell from becoming a formula.

Whether text needs the escape does not depend on its leading apostrophes. Adding one apostrophe and
removing one are therefore exact inverses, and other text, such as "'tis", is never changed.
"""

# Spreadsheets in East Asian locales also accept the full-width forms.
_FORMULA_PREFIXES = tuple("=+-@\uff1d\uff0b\uff0d\uff20")
_TOTAL_LABELS = frozenset(
    ("total", "totals", "subtotal", "grand total", "sum", "summe", "ergebnis", "totale", "totaal")
)


def escape_cell(text: str) -> str:
    return f"'{text}" if _needs_escape(text) else text


def unescape_cell(cell: str) -> str:
    """Invert `escape_cell`. Surrounding whitespace that is not escaped is padding: remove it."""
    return cell[1:] if is_escaped(cell) else cell.strip()


def is_escaped(cell: str) -> bool:
    return cell[:1] == "'" and _needs_escape(cell)


def is_total_label(text: str) -> bool:
    """Return whether `text` is how a spreadsheet labels a row of column sums."""
    return text.lower().rstrip(":") in _TOTAL_LABELS


def _needs_escape(text: str) -> bool:
    text = text.lstrip("'")
    return text.startswith(_FORMULA_PREFIXES) or text != text.strip() or is_total_label(text)
