"""Routes log records to a stream in virtual time, and fails the run on a logged exception."""

import contextlib
import logging

from topicring.model.errors import TopicringError

_LOGGER_NAMES = ("topicring", "tests.simulation", "tests.support.simulation")


class _VirtualTimeHandler(logging.Handler):
    def __init__(self, scheduler, stream):
        super().__init__()
        self._scheduler = scheduler
        self._stream = stream

    def emit(self, record):
        scheduler, process = self._scheduler, self._scheduler.current_process
        if not process.is_alive:
            return
        error = record.exc_info[1] if record.exc_info else None
        if error is not None and not isinstance(error, TopicringError | OSError):
            scheduler.record_failure(process, record.getMessage(), error)
        if self._stream is not None:
            prefix = f"{scheduler.now:11.6f} {process.name:<7} {record.levelname:<7}"
            print(prefix, f"{record.module}: {self.format(record)}", file=self._stream)


@contextlib.contextmanager
def capture_logs(scheduler, stream):
    handler = _VirtualTimeHandler(scheduler, stream)
    with contextlib.ExitStack() as stack:
        for logger in map(logging.getLogger, _LOGGER_NAMES):
            stack.callback(logger.setLevel, logger.level)
            stack.callback(setattr, logger, "propagate", logger.propagate)
            stack.callback(logger.removeHandler, handler)
            logger.setLevel(logging.ERROR if stream is None else logging.DEBUG)
            logger.propagate = False
            logger.addHandler(handler)
        yield
