"""Rules for dependencies that import-linter cannot check."""

import ast
from pathlib import Path

TEST_DIRECTORY = Path(__file__).parent
SOURCE_DIRECTORY = TEST_DIRECTORY.parent / "src" / "topicring"
# These run other tests with one safety rule removed, and require them to fail.
MUTATION_SUITES = {"simulation/test_mutations.py", "unit/raft/core/test_rules.py"}


def list_imported_names(path):
    for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield from (f"{node.module}.{alias.name}" for alias in node.names)


def is_in_test_module(name):
    package, *parts = name.split(".")
    return package == "tests" and any(part.startswith(("test_", "conftest")) for part in parts)


def test_no_module_imports_a_test_module():
    """Tests share code only through tests/support/, so that each test file can change alone."""
    imports = [
        f"{path.relative_to(TEST_DIRECTORY)} imports {name}"
        for path in TEST_DIRECTORY.rglob("*.py")
        if path.relative_to(TEST_DIRECTORY).as_posix() not in MUTATION_SUITES
        for name in list_imported_names(path)
        if is_in_test_module(name)
    ]
    assert not imports, "move the shared code to tests/support/:\n" + "\n".join(imports)


def test_only_the_replica_uses_the_table_of_a_range_state():
    """import-linter sees imports of the table, but not this attribute."""
    uses = [
        f"{path.relative_to(SOURCE_DIRECTORY)}:{node.lineno}"
        for path in SOURCE_DIRECTORY.rglob("*.py")
        if path.relative_to(SOURCE_DIRECTORY).parts[0] != "replica"
        for node in ast.walk(ast.parse(path.read_text(encoding="utf-8")))
        if isinstance(node, ast.Attribute) and ast.unparse(node).endswith("state.table")
    ]
    assert not uses, "use `RangeState.rows`, or add a method to `RangeState`:\n" + "\n".join(uses)
