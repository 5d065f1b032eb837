"""The `TokenVerifier` of all simulated peers. It has no keys, whose signatures are random."""

from topicring.model.errors import UnauthenticatedError
from topicring.trust.certificates import NO_LIMITS
from topicring.trust.tokens import Claims


class SimulatedVerifier:
    def __init__(self):
        self.revoked_tokens = set()
        self.institution_limits = {}

    def verify_token(self, token, wall_time):
        """A token is its publisher's name, and empty for an administrator."""
        if token in self.revoked_tokens:
            raise UnauthenticatedError(f"the token of {token!r} is revoked")
        return Claims(token, "id", 0, is_administrator=not token)

    def get_limits(self, institution):
        return self.institution_limits.get(institution, NO_LIMITS)
