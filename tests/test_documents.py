"""The links of all Markdown files, the manual's commands, and the indexes of the journal."""

import functools
import os
import re
from pathlib import Path
from urllib.parse import unquote

import click
import pytest

from topicring.cli.main import main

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


def list_command_lines(text):
    """Return the arguments of each `topicring` command in a shell block or a code span."""
    shell_blocks = re.findall(r"^```(?:sh|console)\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    spans = re.findall(r"`([^`\n]*)`", _CODE_BLOCK.sub("", text))
    code = "\n".join(shell_blocks + spans).replace("\\\n", " ")
    pattern = r"(?:^|\$ |\$\(|  +|=\S+ )topicring ([a-z][^\n#)`]*)"
    return [line.split() for line in re.findall(pattern, code, re.MULTILINE)]


def find_unknown_arguments(arguments):
    command, context = main, click.Context(main)
    for argument in arguments:
        if isinstance(command, click.Group):
            if (command := command.get_command(context, argument)) is None:
                yield argument
                return
        elif re.match(r"--?[a-z]", argument) and not any(
            argument in parameter.opts for parameter in command.params
        ):
            yield argument


def test_unknown_command_and_unknown_option_are_found():
    text = "```sh\ntopicring cluster up --peers 3 \\\n  --pears 3\n```\nRun `topicring search`."
    unknown = [name for line in list_command_lines(text) for name in find_unknown_arguments(line)]
    assert unknown == ["--pears", "search"]


def test_manual_names_only_existing_commands_and_options():
    unknown_arguments = [
        f"{path.name}: {argument} in topicring {' '.join(arguments)}"
        for path in [ROOT / "README.md", *(ROOT / "docs").glob("*.md")]
        for arguments in list_command_lines(path.read_text(encoding="utf-8"))
        for argument in find_unknown_arguments(arguments)
    ]
    assert not unknown_arguments, "\n".join(unknown_arguments)


def test_manual_saves_no_token_with_the_default_umask():
    lines = (line for path in list_documents() for line in path.read_text("utf-8").splitlines())
    saving_lines = [line for line in lines if re.search(r"topicring issue-token [^|]* > ", line)]
    assert saving_lines and all("umask 077" in line for line in saving_lines)
