"""Runs the commands against a local cluster, and reads the state of its peers."""

import subprocess
import sys
from pathlib import Path

from topicring import Client
from topicring.model.errors import TopicringError, UnauthenticatedError

VECTOR = [0.5] * 16
SOURCE = "https://data.example/sea-ice"


def run_command(*arguments, expected_exit_code=0):
    command = [sys.executable, "-m", "topicring", *map(str, arguments)]
    # Reading to end of file also shows that no background process keeps the pipes open.
    result = subprocess.run(command, capture_output=True, text=True, timeout=400)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return result


def fetch_status(peer):
    with Client(peer.url) as client:
        return client.get_status()


def is_ready(peer):
    try:
        return fetch_status(peer).ready
    except TopicringError:
        return False


def fetch_unready_reason(peer):
    try:
        return fetch_status(peer).unready_reason or ""
    except TopicringError:
        return "it does not answer"


def is_token_refused(peer, token):
    with Client(peer.url, token) as client:
        try:
            client.register(VECTOR, SOURCE)
        except UnauthenticatedError:
            return True
    return False


def get_credentials_path(peer):
    return Path(peer.command[peer.command.index("--credentials") + 1])
