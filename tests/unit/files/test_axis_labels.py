import pytest

from topicring.cluster.manifest import build_manifest, parse_manifest
from topicring.files.columns import resolve_layout
from topicring.files.formats import ReadOptions
from topicring.model.api import describe_exchange
from topicring.model.errors import InvalidRequestError

OPTIONS = {"dimensions": 3, "axis_labels": ["V1", "V2", "V3"]}


def test_new_exchange_refuses_label_that_numbers_another_axis():
    with pytest.raises(InvalidRequestError, match="axis 0 'V1'"):
        build_manifest(OPTIONS)


@pytest.mark.parametrize("names", [["V1", "V2", "V3"], ["v0", "v1", "v2"]])
def test_existing_exchange_reads_labels_or_axis_numbers(names):
    exchange = describe_exchange(parse_manifest(OPTIONS))
    assert resolve_layout([*names, "source"], exchange, ReadOptions("csv")).vector == [0, 1, 2]
