"""The errors of the consensus core."""

from topicring.model.errors import UnavailableError


class NotLeaderError(UnavailableError):
    """This member does not accept proposals now. Nothing was appended."""


class InvariantError(Exception):
    """A safety check failed. The member must stop."""


class StateRollbackError(Exception):
    """Another member has seen a later state of this id, as after a resume from a memory snapshot.

    The id must end. Its log is not reused: a leader may have rewritten entries of its own term.
    """

    def __init__(self, position: tuple[int, int]) -> None:
        super().__init__(f"its id had already reached (term, index) {position}")
        self.position = position
