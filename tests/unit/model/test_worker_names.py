import pytest

from topicring.model.ring import PeerInfo
from topicring.model.worker_names import MAX_WORKER_COUNT, build_worker_name, parse_worker_name
from topicring.trust.names import is_within


@pytest.mark.parametrize("credential_name", ["oslo-1", "oslo-1@uio", "2.3"])
def test_worker_names_are_distinct_and_map_back_to_their_credential(credential_name):
    numbers = range(1, MAX_WORKER_COUNT + 1)
    names = [build_worker_name(credential_name, number) for number in numbers]
    assert names[0] == credential_name
    assert list(map(parse_worker_name, names)) == [(credential_name, number) for number in numbers]
    assert {PeerInfo(name, "", "", "").credential_name for name in names} == {credential_name}
    assert {is_within(name, "uio") for name in names} == {credential_name.endswith("@uio")}


@pytest.mark.parametrize(
    "name", ["a+1", "a+0", "a+02", "a+65", "a+", "+2", "a+2+3", "a@uio+2", "a+2@", "a+2\n", "a+x"]
)
def test_other_spellings_belong_to_no_other_credential(name):
    assert parse_worker_name(name) == (name, 1)
