import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import pytest
from click.testing import CliRunner

from tests.support.open_bugs import mark_open_bug
from topicring.cli.main import main
from topicring.model.errors import InvalidRequestError
from topicring.trust.authority import Authority
from topicring.trust.founding_ticket import (
    check_declarations,
    create_ticket,
    discard_ticket,
    spend_ticket,
)
from topicring.trust.ring_file import RingFile


@pytest.fixture(autouse=True)
def isolate_tickets(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


def test_failed_block_keeps_the_ticket(authority):
    create_ticket(authority)
    with pytest.raises(OSError, match="read-only"), spend_ticket(authority):
        raise OSError("read-only")
    assert check_declarations(authority, None, first_ring=False, replace_ring=False)


def test_waiting_caller_finds_the_ticket_spent(authority):
    create_ticket(authority)
    has_entered = threading.Event()

    def spend_again():
        with spend_ticket(authority):
            has_entered.set()

    with ThreadPoolExecutor() as executor, spend_ticket(authority):
        future = executor.submit(spend_again)
        wait([future], timeout=0.2)  # Without the lock, it finishes now.
    assert "--first-ring" in str(future.exception()) and not has_entered.is_set()


def test_spent_ticket_stays_invalid_after_a_restore_of_the_home_directory(authority, tmp_path):
    create_ticket(authority)
    backup = shutil.copytree(tmp_path / "state", tmp_path / "backup")
    backup_time = backup.stat().st_ctime_ns
    with spend_ticket(authority):
        while backup.stat().st_ctime_ns == backup_time:  # Until the file system's clock ticks.
            backup.touch()
    shutil.copytree(backup, tmp_path / "state", dirs_exist_ok=True)
    with pytest.raises(InvalidRequestError, match="may have a ring"):
        check_declarations(authority, None, first_ring=False, replace_ring=False)


def test_ticket_is_of_one_exchange(authority, tmp_path):
    assert CliRunner().invoke(main, ["init", "--exchange-dir", str(tmp_path / "b")]).exit_code == 0
    with pytest.raises(InvalidRequestError, match="--first-ring"):
        check_declarations(authority, None, first_ring=False, replace_ring=False)


@pytest.mark.parametrize("state_directory", ["/dev/null", "exchange/state"])
def test_init_names_the_option_if_it_stores_no_ticket(tmp_path, monkeypatch, state_directory):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / state_directory))
    result = CliRunner().invoke(main, ["init", "--exchange-dir", str(tmp_path / "exchange")])
    assert result.exit_code == 0 and "will need --first-ring" in result.stderr
    with pytest.raises(InvalidRequestError, match="--first-ring"):
        check_declarations(Authority.load(tmp_path / "exchange"), None, False, False)


def test_first_ring_repeats_only_an_unfinished_command(authority):
    unfinished, finished = (
        RingFile("0" * 16, ("oslo:7401",), is_confirmed) for is_confirmed in (False, True)
    )
    assert not check_declarations(authority, unfinished, first_ring=True, replace_ring=False)
    with pytest.raises(InvalidRequestError, match="records ring"):
        check_declarations(authority, finished, first_ring=True, replace_ring=False)
    with pytest.raises(InvalidRequestError, match="exclude each other"):
        check_declarations(authority, None, first_ring=True, replace_ring=True)


def test_discarded_ticket_is_synced(authority):
    create_ticket(authority)
    listings = []
    with mock.patch("os.fsync", lambda descriptor: listings.append(os.listdir(descriptor))):  # noqa: PTH208
        discard_ticket(authority)
    assert listings == [[]]


@mark_open_bug("10.213: nothing on this host differs from an exchange without a ring", "NOT RAISE")
def test_ticket_ends_when_a_copy_of_the_directory_founds_the_ring(authority, tmp_path, monkeypatch):
    create_ticket(authority)
    with monkeypatch.context() as other_host:
        other_host.setenv("XDG_STATE_HOME", str(tmp_path / "other"))
        assert not check_declarations(authority, None, first_ring=True, replace_ring=False)
        discard_ticket(authority)
    with pytest.raises(InvalidRequestError, match="may have a ring"):
        check_declarations(authority, None, first_ring=False, replace_ring=False)
