"""The links of all Markdown files, and the indexes of the journal."""

import functools
import os
import re
from pathlib import Path
from urllib.parse import unquote

import pytest

ROOT = Path(__file__).parents[1]
_CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)


def list_documents():
    for directory, subdirectories, names in os.walk(ROOT):
        subdirectories[:] = [
            name for name in subdirectories if not name.startswith(".") and name != "node_modules"
        ]
        yield from (Path(directory, name) for name in names if name.endswith(".md"))


def read_prose(path):
    return _CODE_BLOCK.sub("", path.read_text(encoding="utf-8"))


def list_relative_links(path):
    text = re.sub(r"`[^`\n]*`", "", read_prose(path))
    return [link for link in re.findall(r"\]\(([^)\s]+)\)", text) if ":" not in link]


@functools.cache
def list_anchors(path):
    """Return the anchors that GitHub derives from the headings."""
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path):
    for link in list_relative_links(path):
        name, _, anchor = unquote(link).partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (
            anchor and target.suffix == ".md" and anchor not in list_anchors(target)
        ):
            yield link


def test_missing_file_and_missing_heading_are_found(tmp_path):
    path = tmp_path / "page.md"
    path.write_text("# A `title`\n[a](#a-title) [b](page.md#other) [c](absent.md) `[d](code)`")
    assert list(find_broken_links(path)) == ["page.md#other", "absent.md"]


def test_every_relative_link_has_a_target():
    broken_links = [
        f"{path.relative_to(ROOT)}: {link}"
        for path in list_documents()
        for link in find_broken_links(path)
    ]
    assert not broken_links, "\n".join(broken_links)


@pytest.mark.parametrize("directory", ["journal", "journal/bugs"])
def test_index_lists_every_file(directory):
    names = {path.name for path in (ROOT / directory).glob("*.md")} - {"README.md"}
    unlisted_names = names - set(list_relative_links(ROOT / directory / "README.md"))
    assert not unlisted_names, f"add {sorted(unlisted_names)} to {directory}/README.md"


def test_architecture_names_existing_modules():
    names = re.findall(r"`([\w/]+\.py)`", read_prose(ROOT / "docs" / "architecture.md"))
    assert names
    assert [name for name in names if not (ROOT / "src" / "topicring" / name).exists()] == []
