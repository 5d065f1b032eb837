"""The errors of the consensus core."""

from topicring.model.errors import UnavailableError


class NotLeaderError(UnavailableError):
    """This member does not accept proposals now. Nothing was appended."""


class InvariantError(Exception):
    """A safety check failed. The member must stop."""


class StateRollbackError(Exception):
    """This log lacks entries that it must have, or has others there, as after a memory snapshot.

    The id must end. Its log is not reused: a leader may have rewritten entries of its own term.
    """

    def __init__(self, position: tuple[int, int]) -> None:
        super().__init__(f"its log differs from what its group has at (term, index) {position}")
        self.position = position


class IdExpiredError(Exception):
    """This process may have resumed from a memory snapshot. As after a reboot, it needs a new id.

    Its log can be reused. It must send nothing more under the old id.
    """
