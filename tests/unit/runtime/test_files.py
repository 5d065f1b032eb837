import ast
import errno
from pathlib import Path
from unittest import mock

import pytest

import topicring
from topicring.runtime import files


def test_source_calls_no_function_that_hides_errors():
    names = {"glob", "rglob", "walk", "exists", "lexists", "is_dir", "is_file", "isdir", "isfile"}
    calls = [
        f"{path}:{node.lineno}: use topicring.runtime.files instead of {node.func.attr}"
        for path in Path(topicring.__file__).parent.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_bytes()))
        if isinstance(node, ast.Call) and getattr(node.func, "attr", None) in names
    ]
    assert calls == []


@pytest.mark.parametrize("code", [errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS])
def test_exclusive_write_needs_no_hard_link(tmp_path, code):
    path = tmp_path / "key.pem"
    with mock.patch.object(Path, "hardlink_to", side_effect=OSError(code, "no links")):
        files.write_private_file(path, b"first", overwrite=False)
        with pytest.raises(FileExistsError):
            files.write_private_file(path, b"second", overwrite=False)
    assert list(tmp_path.iterdir()) == [path]
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"first", 0o600)


def test_output_file_is_synced_with_its_directory_unless_it_is_a_device(tmp_path):
    with mock.patch("os.fsync") as fsync:
        files.write_output_file(Path("/dev/null"), b"request")
        assert fsync.call_count == 0
        files.write_output_file(tmp_path / "request", b"request")
    assert (fsync.call_count, (tmp_path / "request").read_bytes()) == (2, b"request")
