"""What the write commands do and print when they cannot do all that was asked."""

import json
import signal
from unittest.mock import AsyncMock

import pytest

from tests.support.client.commands import run_command
from topicring import ForbiddenError, OutcomeUnknownError, RequestExpiredError
from topicring.client import procedures

__all__ = ["run_command"]


def test_deletion_prints_every_result_if_one_id_fails(run_command, server):
    ids = [server.register_descriptor([1, 2, 3]), "0" * 96, "1" * 96]
    server.coordinator.row_errors = [None, None, ForbiddenError("no")]
    result = run_command("delete", *ids, "--json")
    assert result.exit_code == 1
    assert json.loads(result.stdout)["results"] == [
        {"id": ids[0], "deleted": True},
        {"id": ids[1], "deleted": False},
        {"id": ids[2], "error": {"code": "forbidden", "message": "no"}},
    ]


@pytest.mark.parametrize("command", ["sync {path}", "delete --publisher alice --yes"])
def test_no_write_is_skipped_for_state_on_two_disks(run_command, server, tmp_path, command):
    (path := tmp_path / "catalog.jsonl").write_text('{"source": "s", "vector": [1, 2, 3]}\n')
    arguments = command.format(path=path).split()
    assert run_command(*arguments).exit_code == 0
    server.coordinator.durability_error = ForbiddenError("not on 3 disks")  # It is not retried.
    result = run_command(*arguments)
    assert result.exit_code == 1 and "not on 3 disks" in result.stderr


def test_small_ring_without_3_disks_takes_an_import_but_no_sync(
    run_command, server, tmp_path, monkeypatch
):
    monkeypatch.setattr(procedures, "_DURABLE_VOTER_COUNT", 6)  # The fake ring has 5 voters.
    rows = [json.dumps({"source": str(row), "vector": [1, 2, 3]}) + "\n" for row in range(99)]
    (path := tmp_path / "catalog.jsonl").write_text("".join(rows))
    server.coordinator.durability_error = ForbiddenError("not on 3 disks")  # It is not retried.
    for request_count in (1, 2):  # The repeat skips no write.
        assert run_command("import", str(path)).exit_code == 0
        assert len(server.coordinator.request_ids) == request_count
    result = run_command("sync", str(path))
    assert result.exit_code == 1 and "not on 3 disks" in result.stderr


def test_repeated_option_is_refused(run_command, server):
    first, second = (server.register_descriptor([index, 0, 0], "s") for index in range(2))
    result = run_command("delete", "--source", "s", "--except", first, f"--except={second}")
    assert result.exit_code == 2 and "--except takes one value, got 2" in result.stderr
    assert len(server.coordinator.rows) == 2
    assert run_command("export", "--publisher", "a", "--publisher", "b").exit_code == 2


@pytest.mark.parametrize(
    "command",
    [
        "register --source s --vector 1,2,3",
        "delete {id}",
        "delete --source s",
        "delete --publisher alice --yes",
    ],
)
def test_failed_command_cancels_its_unknown_write(run_command, server, command):
    descriptor_id = server.register_descriptor([1, 2, 3], "s")
    server.coordinator.row_errors = [OutcomeUnknownError("lost")]
    if "delete --source" not in command:  # The others retry with the same key.
        server.coordinator.row_errors.append(RequestExpiredError("final"))
    assert run_command(*command.format(id=descriptor_id).split()).exit_code == 1
    assert [key for _, key in server.coordinator.cancelled] == [descriptor_id]


@pytest.mark.parametrize("has_failed", [False, True])
def test_signal_during_the_cancellation_is_reported(run_command, server, monkeypatch, has_failed):
    def receive_signal(*_, **__):
        signal.getsignal(signal.SIGTERM)(signal.SIGTERM, None)

    monkeypatch.setattr("topicring.Client.settle_writes", receive_signal)
    server.coordinator.row_errors = [RequestExpiredError("first error")] * has_failed
    result = run_command("delete", "0" * 96)
    assert result.exit_code == 1 and "could not be cancelled" in result.stderr
    assert ("first error" in result.stderr) == has_failed


@pytest.mark.parametrize("is_last_step", [False, True])
def test_failed_purge_reports_what_it_deleted(run_command, server, is_last_step):
    for index in range(3):
        server.register_descriptor([index, 0, 0])
    if is_last_step:
        server.coordinator.delete_source = AsyncMock(side_effect=ForbiddenError("no"))
    else:
        server.coordinator.row_errors = [None, None, ForbiddenError("no")]
    result = run_command("delete", "--publisher", "alice", "--yes", "--json")
    assert (result.exit_code, json.loads(result.stdout)["deleted_count"]) == (1, 2 + is_last_step)
    assert f"{2 + is_last_step} descriptors were deleted" in result.stderr
