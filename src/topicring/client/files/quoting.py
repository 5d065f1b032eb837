"""Whether the quotation marks around a column's cells follow a writer's rule, or may be text."""

# Besides what the format requires, Excel, PHP, SQLite or DuckDB quote a cell for one of these.
_TRIGGERS = frozenset(" ,;#'")
_NON_ASCII = frozenset(["non-ASCII"])
_EXCEL_TRIGGERS = frozenset(",;")
_MIN_EXAMPLE_COUNT = 3


class OptionalQuoting:
    """The evidence in one column. A rule quotes every cell that has one of its triggers."""

    def __init__(self) -> None:
        self.first_quoted: tuple[int, str] | None = None  # A row number and its cell.
        self._quoted: dict[frozenset[str], tuple[int, str]] = {}  # The first, by its triggers.
        self._unquoted: set[frozenset[str]] = set()
        self._examples: set[str] = set()
        self._has_unquoted_mark = False
        self._matches_excel_rule = True

    def add_unquoted_cell(self, cell: str) -> None:
        self._unquoted.add(_find_triggers(cell))
        self._has_unquoted_mark |= '"' in cell

    def add_quoted_cell(self, row_number: int, cell: str, has_carriage_return: bool) -> None:
        self.first_quoted = self.first_quoted or (row_number, cell)
        self._quoted.setdefault(_find_triggers(cell), (row_number, cell))
        self._matches_excel_rule &= has_carriage_return and not _EXCEL_TRIGGERS.isdisjoint(cell)
        if len(self._examples) < _MIN_EXAMPLE_COUNT:
            self._examples.add(cell)

    def has_enough_examples(self) -> bool:
        return len(self._examples) == _MIN_EXAMPLE_COUNT

    def find_unexplained_cell(self, has_enough_examples: bool) -> tuple[int, str] | None:
        """`has_enough_examples` tells whether any column of the file shows a rule."""
        for triggers, location in self._quoted.items():
            if any(triggers <= others for others in self._unquoted):
                return location
        has_rule = self._matches_excel_rule or has_enough_examples
        return None if has_rule and not self._has_unquoted_mark else self.first_quoted


def _find_triggers(cell: str) -> frozenset[str]:
    triggers = _TRIGGERS.intersection(cell)
    return triggers if cell.isascii() else triggers | _NON_ASCII
