import pytest

from topicring.model.manifest import Manifest
from topicring.trust.authority import Authority


@pytest.fixture
def authority(tmp_path):
    return Authority.create(tmp_path / "exchange", Manifest(exchange_id="test"))


@pytest.fixture(params=["other", "test"], ids=["other-id", "same-id"])
def other_authority(request, tmp_path):
    return Authority.create(tmp_path / "other", Manifest(exchange_id=request.param))
