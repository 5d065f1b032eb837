"""Signs and verifies the administrator's grant of one recovery."""

from pathlib import Path

from topicring.model.errors import ForbiddenError, InvalidRequestError
from topicring.model.recovery import RecoveryGrant, RecoveryRequest
from topicring.trust.authority import Authority
from topicring.trust.ring_file import read_ring_file
from topicring.trust.roots import RootHistory

MAX_FILE_BYTES = 4 << 20  # Of a request or a grant. Each takeover needs under 1 KiB.


def read_recovery_file(path: Path) -> bytes:
    """Return the content of a request or a grant."""
    with path.open("rb") as file:
        content = file.read(MAX_FILE_BYTES + 1)
    if len(content) > MAX_FILE_BYTES:
        raise InvalidRequestError(
            f"{path} is no request or grant: it has over {MAX_FILE_BYTES:,} bytes"
        )
    return content


def check_request(authority: Authority, request: RecoveryRequest, wall_time: float) -> None:
    """Raise unless `authority` may grant `request` at `wall_time`."""
    authority.check_administrator("grant a recovery")
    if request.exchange_id != authority.manifest.exchange_id:
        raise InvalidRequestError(
            f"the request is for exchange {request.exchange_id!r}, but {authority.directory} "
            f"holds exchange {authority.manifest.exchange_id}"
        )
    if (ring := read_ring_file(authority)) and request.ring_id in ring.replaced_ids:
        raise InvalidRequestError(
            f"the request is for ring {request.ring_id}, which ring {ring.ring_id} has replaced"
        )
    RecoveryGrant(request, wall_time).check_time(wall_time)


def sign_grant(authority: Authority, request: RecoveryRequest, wall_time: float) -> str:
    """Return a grant of `request` whose lifetime starts at `wall_time`."""
    check_request(authority, request, wall_time)
    return authority.sign_document(RecoveryGrant(request, wall_time), "recovery-grant")


def verify_grant(signed_grant: str, roots: RootHistory) -> RecoveryGrant:
    """Check that the administrator signed it under a current root. The caller checks the rest."""
    grant, institution = roots.verify_document(signed_grant, RecoveryGrant, "recovery-grant")
    if institution:
        raise ForbiddenError(
            f"institution {institution} signed the grant, but only the exchange's administrator "
            "can grant a recovery"
        )
    return grant
