"""The errors of stored data. Only damage may cause a quarantine."""

from topicring.model.errors import TopicringError


class CorruptDataError(TopicringError):
    """Stored data fails a checksum, or is incomplete."""


class DiskFailedError(TopicringError):
    """An operation failed. After a write, what the disk holds is unknown until the next `load`."""


class DiskFullError(DiskFailedError):
    """A write failed, or was refused, for lack of space."""


class UnsupportedFormatError(TopicringError):
    """The data is intact, but a newer release wrote it. It must not be quarantined."""
