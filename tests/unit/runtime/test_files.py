import ast
from pathlib import Path

import topicring


def test_source_calls_no_function_that_hides_errors():
    names = {"glob", "rglob", "walk", "exists", "lexists", "is_dir", "is_file", "isdir", "isfile"}
    calls = [
        f"{path}:{node.lineno}: use topicring.runtime.files instead of {node.func.attr}"
        for path in Path(topicring.__file__).parent.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_bytes()))
        if isinstance(node, ast.Call) and getattr(node.func, "attr", None) in names
    ]
    assert calls == []
