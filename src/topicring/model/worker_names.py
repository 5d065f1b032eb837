"""The peer names of the workers that share one credential.

Worker 1 has the credential's name. Worker 2 of `oslo-1@uio` is `oslo-1+2@uio`: no certificate's
name has a `+`, and the institution stays the suffix.
"""

import re

MAX_WORKER_COUNT = 64
WORKER_SEPARATOR = "+"

_WORKER_NAME = re.compile(r"([^+@]+)\+([2-9]|[1-9][0-9])(@[^+@]+)?")


def build_worker_name(credential_name: str, worker_number: int) -> str:
    if worker_number == 1:
        return credential_name
    common_name, at_sign, institution = credential_name.partition("@")
    return f"{common_name}{WORKER_SEPARATOR}{worker_number}{at_sign}{institution}"


def parse_worker_name(peer_name: str) -> tuple[str, int]:
    """Return the credential's name and the worker number, of which each pair has one spelling."""
    match = _WORKER_NAME.fullmatch(peer_name)
    if match is None or int(match[2]) > MAX_WORKER_COUNT:
        return peer_name, 1
    return match[1] + (match[3] or ""), int(match[2])


def get_credential_name(peer_name: str) -> str:
    return parse_worker_name(peer_name)[0] if WORKER_SEPARATOR in peer_name else peer_name
