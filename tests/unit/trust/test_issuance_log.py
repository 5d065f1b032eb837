import pytest

from topicring.model.manifest import Manifest
from topicring.trust.authority import Authority


@pytest.mark.parametrize(("lost_bytes", "expected"), [(1, ["a", "b"]), (9, ["a"])])
def test_interrupted_append_loses_no_other_record(tmp_path, lost_bytes, expected):
    authority = Authority.create(tmp_path, Manifest(exchange_id="test"))
    authority.issue_peer("a")
    authority.issue_peer("b")
    path = tmp_path / "issued.jsonl"
    path.write_bytes(path.read_bytes()[:-lost_bytes])
    assert [issuance.name for issuance in authority.read_issuances()] == expected
    authority.issue_peer("c")
    assert [issuance.name for issuance in authority.read_issuances()] == [*expected, "c"]
