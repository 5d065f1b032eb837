import tomllib
from pathlib import Path

from packaging.requirements import Requirement


def test_uvloop_versions_that_close_a_cancelled_socket_twice_are_excluded():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    [uvloop] = [
        requirement
        for requirement in map(Requirement, project["dependencies"])
        if requirement.name == "uvloop"
    ]
    assert not list(uvloop.specifier.filter(["0.21.0", "0.22.1"]))
