import os

import pytest

from topicring.model.manifest import Manifest
from topicring.trust.authority import Authority


@pytest.fixture
def synced_inodes(monkeypatch):
    inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.add(os.fstat(descriptor).st_ino))
    return inodes


def test_new_exchange_syncs_every_directory_that_gains_an_entry(tmp_path, synced_inodes):
    Authority.create(tmp_path / "parent/exchange", Manifest(exchange_id="test"))
    assert synced_inodes == {path.stat().st_ino for path in [tmp_path, *tmp_path.rglob("*")]}


def test_token_is_recorded_durably_before_it_is_returned(tmp_path, authority, synced_inodes):
    authority.issue_token("polar-lab")
    path = tmp_path / "exchange/issued.jsonl"
    assert synced_inodes == {path.stat().st_ino, path.parent.stat().st_ino}
