from pathlib import Path
from zipfile import ZipFile

from hatchling.builders.wheel import WheelBuilder

ROOT = Path(__file__).parents[2]


def test_wheel_has_every_file_of_the_package(tmp_path):
    """The build leaves out whatever .gitignore matches, and a checkout would not show that."""
    [wheel_path] = WheelBuilder(str(ROOT)).build(directory=str(tmp_path), versions=["standard"])
    expected_names = {
        path.relative_to(ROOT / "src").as_posix()
        for path in (ROOT / "src" / "topicring").rglob("*")
        if path.is_file() and "__pycache__" not in path.parts
    }
    assert "topicring/server/http/static/index.html" in expected_names
    with ZipFile(wheel_path) as wheel:
        assert {name for name in wheel.namelist() if ".dist-info/" not in name} == expected_names
