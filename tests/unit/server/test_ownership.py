import msgspec
import pytest

from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Manifest
from topicring.server.ownership import claim_data_directory
from topicring.storage.system_disk import SystemDisk
from topicring.trust.authority import Authority


@pytest.mark.parametrize("change", [{"name": "bergen"}, {"manifest": Manifest(exchange_id="b")}])
async def test_data_directory_accepts_only_renewed_credentials(tmp_path, change):
    async def open_directory(credentials):
        disk = SystemDisk(tmp_path / "data", tmp_path / "watermark")
        try:
            await claim_data_directory(disk, tmp_path / "data", credentials)
        finally:
            await disk.close()

    authority = Authority.create(tmp_path / "exchange", Manifest(exchange_id="a"))
    credentials = authority.issue_peer("oslo")
    await open_directory(credentials)
    with pytest.raises(InvalidRequestError, match="belongs to peer oslo of exchange a,"):
        await open_directory(msgspec.structs.replace(credentials, **change))
    await open_directory(authority.issue_peer("oslo"))
