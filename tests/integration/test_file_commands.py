"""`import`, `export`, `sync` and `restore` against real peers with the cosine metric."""

import json

import numpy as np
import pytest
from click.testing import CliRunner

from topicring import Client, LocalCluster
from topicring.cli.main import main

SOURCES = [
    "=1+1",
    "+a",
    "-1",
    "@a",
    "'=a",
    "'a",
    " a ",
    'a,"b";c',
    "007",
    "Total",
    "NA",
    "#REF!",
    "NULL",
    "海\u2028氷",
]
METADATA = [
    *({"title": title} for title in (*SOURCES, "", None, 5, "a\r\nb\tc\0", ["x"])),
    {},
    {"z": {"list": [1, 1.0, True, None]}, "title": "Ice", "source": "=x", "large": 2**63 + 1},
]


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(peers=5, metric="cosine", dimensions=4) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.urls, cluster.token) as client:
        delete_all(client)
        yield client


def delete_all(client):
    client.delete_many([descriptor.id for descriptor in client.list_descriptors()])


def get_snapshot(client):
    return [
        (row.id, row.source, row.vector, json.dumps(row.metadata, sort_keys=True))
        for row in client.list_descriptors()
    ]


def run_command(cluster, *arguments):
    environment = {"TOPICRING_URL": ",".join(cluster.urls), "TOPICRING_TOKEN": cluster.token}
    runner = CliRunner(env=environment, catch_exceptions=False)
    result = runner.invoke(main, [*map(str, arguments), "--json"])
    assert result.exit_code == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize("file_format", ["csv", "tsv", "jsonl", "parquet"])
def test_export_then_import_keeps_ids_and_metadata(cluster, client, tmp_path, file_format):
    row_count = 2_000
    rng = np.random.default_rng(1)
    vectors = rng.normal(size=(row_count, 4)) * 10.0 ** rng.integers(-20, 10, (row_count, 4))
    # The shortest decimal form of the first float32 parses, through float64, as the second.
    vectors[0] = [1, *np.uint32([0x15AE43FD, 0x15AE43FE]).view(np.float32), 1e-45]
    client.register_many(
        vectors,
        [SOURCES[index % len(SOURCES)] for index in range(row_count)],
        [METADATA[index % len(METADATA)] for index in range(row_count)],
    )
    expected = get_snapshot(client)
    path = tmp_path / f"catalog.{file_format}"

    assert run_command(cluster, "export", "--output", path)["exported"] == row_count
    report = run_command(cluster, "sync", path)
    assert (report["registered"], report["deleted"]) == (0, 0)
    delete_all(client)
    assert run_command(cluster, "import", path)["imported"] == row_count
    assert get_snapshot(client) == expected


def test_restore_undoes_a_sync(cluster, client, tmp_path):
    client.register_many(np.eye(4), list("abcd"))
    expected, backup, catalog = get_snapshot(client), tmp_path / "a.parquet", tmp_path / "a.csv"
    positions = client.check_deletions().positions
    assert run_command(cluster, "export", "--output", backup)["unproven_publishers"] == []
    assert client.check_deletions(positions).publishers == []
    catalog.write_text("source,vector\na,1 1 0 0\nz,0 0 1 1\n")
    run_command(cluster, "sync", catalog, "--max-delete", 3)
    assert client.check_deletions(positions).publishers == ["local"]
    assert run_command(cluster, "restore", backup, "--max-delete", 1)["deleted"] == 2
    assert get_snapshot(client) == expected


def test_sync_of_spreadsheet_survives_dead_entry_peer(cluster, client, tmp_path):
    path = tmp_path / "catalog.csv"
    header = "\ufeffCatalog\r\n\r\nSOURCE;TITLE;V0;V1;V2;V3\r\n"
    path.write_bytes(f"{header}a;A;0,3;0,4;0;0\r\nb;B;1;1;1;0\r\nc;C;0;0;0;2\r\n".encode())
    assert run_command(cluster, "sync", path)["added"] == 3

    cluster.kill_peer(cluster.peers[0].name)
    path.write_bytes(f"{header}a;A;0,3;0,4;0;0\r\nb;B;0;0;7,5;0\r\n".encode())
    report = run_command(cluster, "sync", path, "--max-delete", 1)
    assert [report[key] for key in ("added", "changed", "withdrawn", "unchanged")] == [0, 1, 1, 1]
    assert sorted((row.source, row.vector) for row in client.list_descriptors()) == [
        ("a", pytest.approx([0.6, 0.8, 0, 0])),
        ("b", [0, 0, 1, 0]),
    ]
