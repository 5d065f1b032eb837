"""Reads the status of a peer process that a test has started."""

import json
import urllib.request

TIMEOUT = 120


def fetch_status(peer):
    try:
        with urllib.request.urlopen(f"{peer.url}/v1/status", timeout=TIMEOUT) as response:
            return json.load(response)
    except OSError:
        return None
