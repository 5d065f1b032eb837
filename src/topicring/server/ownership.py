"""Binds a data directory to the peer that first used it.

Under another name, its replica is a member that the group never contacts. In another exchange, its
keys and vectors do not match the manifest, so answers would be wrong.
"""

from pathlib import Path

import msgspec

from topicring.model.errors import InvalidRequestError
from topicring.storage.disk import Disk
from topicring.trust.credentials import Credentials

_VALUE_NAME = "owner-v1"


class _Owner(msgspec.Struct):
    name: str
    exchange_id: str

    def __str__(self) -> str:
        return f"peer {self.name} of exchange {self.exchange_id}"


async def claim_data_directory(
    disk: Disk, path: Path, credentials: Credentials, worker_name: str | None = None
) -> None:
    """Record the owner of an unclaimed directory. Raise if it has another one."""
    owner = _Owner(worker_name or credentials.name, credentials.manifest.exchange_id)
    if (stored := await disk.read_value(_VALUE_NAME)) is None:
        await disk.write_value(_VALUE_NAME, msgspec.json.encode(owner))
    elif (stored_owner := msgspec.json.decode(stored, type=_Owner)) != owner:
        raise InvalidRequestError(
            f"--data-dir {path} belongs to {stored_owner}, but --credentials are for {owner}; "
            "use the matching credentials, or an empty directory"
        )
