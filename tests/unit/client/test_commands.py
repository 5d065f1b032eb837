import json
import re

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from tests.support.client.commands import run_command
from tests.support.fake_peer import create_intervals, create_record
from topicring.cli.main import main
from topicring.curve.interval import KEY_SPACE
from topicring.model.capacity import encode_capacity
from topicring.model.impairment import Impairment

__all__ = ["run_command"]


@pytest.mark.parametrize("vector", ["-1,0.5,0", "-1 .5 0", "[-1, 0.5, 0]", "v0=-1, Sea Level=0.5"])
def test_register_and_query_accept_every_vector_format(run_command, server, vector):
    result = run_command("register", "--source", "s", "--vector", vector, "--title", "Ice")
    (hit,) = json.loads(run_command("query", "--vector", vector, "--json").stdout)["results"]
    assert (hit["distance"], hit["metadata"]) == (0, {"title": "Ice"})
    assert result.stdout.strip() == hit["id"] == server.register_descriptor([-1, 0.5, 0], "s")


def test_query_accepts_unquoted_coordinates(run_command, server):
    server.register_descriptor([1, 2, 3])
    (hit,) = json.loads(run_command("query", "1", "2", "3", "--json").stdout)["results"]
    assert hit["distance"] == 0


@pytest.mark.parametrize("vector", ["-1,2,-3e-1", "-1 2 -.3"])
def test_query_accepts_negative_coordinates(run_command, server, vector):
    server.register_descriptor([-1, 2, -0.3])
    (hit,) = json.loads(run_command("query", "-k1", *vector.split(), "--json").stdout)["results"]
    assert hit["distance"] == 0
    result = run_command("query", *vector.split(), "--jsn")
    assert (result.exit_code, "No such option" in result.stderr) == (2, True)


@pytest.mark.parametrize(
    "vector", ["(1, 2, 3,)", "[1. 2. 3.]", "array([1., 2.,\n 3.], dtype=float32)"]
)
def test_query_accepts_a_vector_as_python_prints_it(run_command, server, vector):
    server.register_descriptor([1, 2, 3])
    (hit,) = json.loads(run_command("query", vector, "--json").stdout)["results"]
    assert hit["distance"] == 0


def test_query_escapes_text_that_the_locale_cannot_encode(server):
    server.register_descriptor([1, 2, 3], title="é海")
    result = CliRunner("latin-1").invoke(main, ["query", "1,2,3", "--url", server.url])
    assert "é\\u6d77" in result.stdout


def test_axis_that_is_set_twice_is_refused(run_command):
    result = run_command("register", "--source", "s", "--vector", "v1=1,Sea Level=2")
    assert (result.exit_code, "twice" in result.stderr) == (2, True)


def test_query_output_has_no_control_character_from_the_index(run_command, server):
    title = "é\x1b[2J\x9b\n\u202e"
    descriptor_id = server.register_descriptor([1, 2, 3], title=title)
    table = run_command("query", "--like", descriptor_id, "--ids").stdout
    assert r"é\x1b[2J\x9b\n\u202e" in table
    assert descriptor_id in table
    output = run_command("query", "1,2,3", "--json").stdout
    assert output.strip().isprintable()
    assert json.loads(output)["results"][0]["metadata"]["title"] == title


def test_exit_codes(run_command, server):
    assert run_command("query", "1,2,3").exit_code == 0
    failure = run_command("query", "1,2")
    assert (failure.exit_code, "length 3, got 2" in failure.stderr) == (1, True)
    for arguments in ("query", "query 1,,3", "query fire=1", "delete", "status --url nonsense"):
        assert run_command(*arguments.split()).exit_code == 2
    server.coordinator.missing = create_intervals(2)[1:]
    partial = run_command("query", "1,2,3", "--json")
    assert (partial.exit_code, json.loads(partial.stdout)["partial"]) == (3, True)
    assert "[8, end)" in partial.stderr


def test_errors_name_the_argument(run_command):
    assert run_command("delete", "abc").stderr.startswith("Error: id must be 96 hexadecimal")
    assert "TOPICRING_TOKEN" in run_command("delete", "--source", "s", "--token", "").stderr


def test_delete_by_source_spares_other_sources_and_publishers(run_command, server, authority):
    for vector in ([1, 0, 0], [0, 1, 0]):
        server.register_descriptor(vector, "s")
    other_source = server.register_descriptor([1, 0, 0], "s2")
    other_publisher = server.register_descriptor([1, 0, 0], "s", authority.issue_token("bob"))
    assert run_command("delete", "--source", "").exit_code == 1
    assert run_command("delete", "--source", "s", "--token", "nonsense").exit_code == 1
    assert "Deleted: 2" in run_command("delete", "--source", "s").stdout
    assert [key.hex() for key in server.coordinator.rows] == [other_source, other_publisher]
    output = json.loads(run_command("delete", other_source, "--json").stdout)
    assert output == {"results": [{"id": other_source, "deleted": True}]}


def test_status_shows_balance_and_only_unhealthy_ranges(run_command, server):
    low, high = create_intervals(2)
    server.peer.set_records(
        [
            create_record(0, low, descriptor_count=300, outside_bounds_count=10),
            create_record(1, high, descriptor_count=100, unreachable_ids=(41,)),
        ]
    )
    output = run_command("status").stdout
    for expected in ("1.50 times", "2.50%", "1 of 2 ranges", "unreachable: peer-41"):
        assert expected in output
    assert "5/5" not in output
    assert "5/5" in run_command("status", "--ranges").stdout
    assert json.loads(run_command("status", "--json").stdout)["summary"]["peer_count"] == 12
    assert "Capacity   " not in output.partition("\n\n")[0]


def test_status_shows_the_capacity_and_use_of_each_range(run_command, server):
    records = []
    for index, interval in enumerate(create_intervals(2)):
        sizes = dict.fromkeys(("byte_count", "memory_bytes"), 128 * 1024)
        record = create_record(index, interval, descriptor_count=1024, **sizes)
        levels = dict.fromkeys(("memory_level", "disk_level"), encode_capacity(4**index << 19))
        members = tuple(
            replace(member, peer=replace(member.peer, **levels)) for member in record.members
        )
        records.append(replace(record, members=members))
    server.peer.set_records(records)
    output = run_command("status", "--ranges").stdout
    assert "about 10,240 descriptors; 20% used, and 50% in the fullest range" in output
    assert re.search(r"1,024 +2,048 +50%", output) and re.search(r"1,024 +8,192 +12%", output)


@pytest.mark.parametrize(
    ("institutions", "expected"),
    [
        ("aaabbb", "losing institution a stops 1 of 1 ranges; the peers have 2, and 3 are needed"),
        ("aaabbc", "losing institution a stops 1 of 1 ranges; if this lasts, add peers"),
        ("aabbcc", None),
    ],
)
def test_status_names_an_institution_with_too_many_voters(
    run_command, server, institutions, expected
):
    record = create_record(0, KEY_SPACE)
    members = tuple(
        replace(member, peer=replace(member.peer, institution=institution))
        for member, institution in zip(record.members, institutions, strict=True)
    )
    server.peer.set_records([replace(record, members=members)])
    output = run_command("status").stdout
    assert expected in output if expected else "losing institution" not in output


@pytest.mark.parametrize(
    ("member_count", "load", "unready_reason", "expected_exit_code"),
    [
        (5, {}, None, 0),
        (4, {}, None, 0),
        (3, {}, None, 1),
        (6, {"unreachable_ids": (1, 5)}, None, 0),
        (6, {"unreachable_ids": (1,), "impairments": ((2, Impairment.SLOW_DISK),)}, None, 1),
        (5, {}, "no lease", 1),
    ],
)
def test_safe_to_stop(run_command, server, member_count, load, unready_reason, expected_exit_code):
    server.peer.set_records([create_record(0, KEY_SPACE, member_count, **load)])
    server.peer.unready_reason = unready_reason
    assert run_command("status", "--safe-to-stop").exit_code == expected_exit_code


def test_rebooted_voter_does_not_count_for_safe_to_stop_until_its_new_id_votes(run_command, server):
    record = create_record(0, KEY_SPACE, member_count=4)
    new_member = replace(record.members[3], id=99, is_voter=False)
    server.peer.set_records([replace(record, members=(*record.members, new_member))])
    result = run_command("status", "--safe-to-stop")
    assert result.exit_code == 1 and "would have 2 healthy voters" in result.stdout


def test_delete_by_source_keeps_one_and_reports_a_missing_range(run_command, server):
    old, new = (server.register_descriptor([axis, 0, 0], "s") for axis in range(2))
    assert run_command("delete", old, "--except", new).exit_code == 2
    server.coordinator.missing = create_intervals(2)[1:]
    result = run_command("delete", "--source", "s", "--except", new, "--json")
    output = json.loads(result.stdout)
    assert output["results"] == [{"id": old, "deleted": True}]
    assert result.exit_code == 1 and output["partial"] and len(output["missing_ranges"]) == 1
    assert [key.hex() for key in server.coordinator.rows] == [new]
