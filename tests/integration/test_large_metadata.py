"""Large metadata on real peers: stored in files, projected by `fields`, and bounded in a reply."""

import json

import numpy as np
import pytest
from click.testing import CliRunner

from topicring import Client, LocalCluster
from topicring.cli.query import run_query
from topicring.model.errors import InvalidRequestError, TooLargeError

ROW_COUNT = 1500


def test_large_rows_survive_a_restart_and_are_returned_in_part(tmp_path):
    rng = np.random.default_rng(0)
    vectors, sources = rng.random((ROW_COUNT, 4)), list(map(str, range(ROW_COUNT)))
    metadata = [
        {"title": f"é{row}", "abstract": rng.bytes(8100).hex(), 'a"b': [10**30, {"title": 1}]}
        for row in range(ROW_COUNT)
    ]
    with (
        LocalCluster(3, tmp_path, dimensions=4) as cluster,
        Client(cluster.urls, cluster.token) as client,
    ):
        assert client.get_exchange().max_metadata_bytes == 16_384
        client.register_many(vectors, sources, metadata)
        with pytest.raises(InvalidRequestError, match="at most 16384 bytes"):
            client.register(vectors[0], "too large", {"a": "x" * 16_377})
    with LocalCluster(3, tmp_path) as cluster, Client(cluster.urls, cluster.token) as client:
        listed = {row.source: row.metadata for row in client.list_descriptors()}
        assert listed == dict(zip(sources, metadata, strict=True))
        assert client.query(vectors[7], 1).results[0].metadata == metadata[7]
        with pytest.raises(TooLargeError, match=r"in fields, or lower k to 5\d\d"):
            client.query(vectors[7], 1000, timeout=30)
        with pytest.raises(TooLargeError, match="row 0: the 1000 results"):
            client.query_many(vectors[:1], 1000, timeout=30)
        hits = client.query(vectors[7], 1000, fields=['a"b', "title", "absent"], timeout=30).results
        assert len(hits) == 1000
        for hit in hits:
            assert hit.metadata == {"title": f"é{hit.source}", 'a"b': [10**30, {"title": 1}]}
        conditions = {"metadata.abstract": {"prefix": metadata[9]["abstract"][:20]}}
        [answer] = client.query_many(vectors[:1], filter=conditions, fields=[], timeout=30)
        assert [(hit.source, hit.metadata) for hit in answer.results] == [("9", {})]
        with pytest.raises(InvalidRequestError, match="fields must be a list"):
            client.query(vectors[0], fields="title")
        arguments = ["--url", cluster.urls[0], "--like", hits[0].id, "--fields", "title", "--json"]
        output = CliRunner().invoke(run_query, arguments).stdout
        assert json.loads(output)["results"][0]["metadata"] == {"title": "é7"}
