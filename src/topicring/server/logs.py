"""Structured logs: one JSON object per line on standard error."""

import json
import logging
from datetime import UTC, datetime

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({})))


class JsonFormatter(logging.Formatter):
    """Formats a record as JSON. The items of a call's `extra` argument become fields."""

    def __init__(self, peer_name: str) -> None:
        super().__init__()
        self._peer_name = peer_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "peer": self._peer_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        for name, value in vars(record).items():
            if name not in _STANDARD_ATTRIBUTES:
                fields.setdefault(name, value)
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


def configure_logging(peer_name: str, level: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(peer_name))
    # Libraries stay at WARNING: numba's debug output alone is megabytes.
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("topicring").setLevel(level.upper())
    logging.captureWarnings(True)
