"""The `TokenVerifier` of all simulated peers. It has no keys, whose signatures are random."""

import msgspec

from topicring.model.errors import UnauthenticatedError
from topicring.recovery.grant_check import SignedGrant
from topicring.trust.certificates import NO_LIMITS
from topicring.trust.tokens import Claims


def sign_simulated_grant(grant, signer=""):
    """`signer` is an institution, "" for the administrator, or None for an invalid signature."""
    return SignedGrant(msgspec.json.encode((grant, signer)).decode(), ())


class SimulatedRoots:
    def add_updates(self, signed_updates):
        return self

    def verify_document(self, signed_document, document_type, kind):
        document, signer = msgspec.json.decode(
            signed_document, type=tuple[document_type, str | None]
        )
        if signer is None:
            raise UnauthenticatedError(f"the {kind} has an invalid signature")
        return document, signer


class SimulatedVerifier:
    def __init__(self):
        self.roots = SimulatedRoots()
        self.revoked_tokens = set()
        self.institution_limits = {}

    def verify_token(self, token, wall_time):
        """A token is its publisher's name, and empty for an administrator."""
        if token in self.revoked_tokens:
            raise UnauthenticatedError(f"the token of {token!r} is revoked")
        return Claims(token, "id", 0, is_administrator=not token)

    def get_limits(self, institution):
        return self.institution_limits.get(institution, NO_LIMITS)
