"""The errors of the consensus core."""

from topicring.model.errors import UnavailableError


class NotLeaderError(UnavailableError):
    """This member does not accept proposals now. Nothing was appended."""


class InvariantError(Exception):
    """A safety check failed. The member must stop."""
