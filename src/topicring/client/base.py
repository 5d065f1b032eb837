"""What `Client` and `AsyncClient` share besides their methods, which sync_client.py defines."""

import functools
import inspect
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from ssl import SSLContext
from typing import Any, Generic, TypeVar, get_args

from topicring.client import bulk, procedures
from topicring.client.effects import Procedure
from topicring.client.retry import Session
from topicring.model import api

T = TypeVar("T")

PageFetcher = Callable[[str | None], Procedure[procedures.EncodedPage]]  # Takes a cursor.


@dataclass(frozen=True)
class Batches(Generic[T]):
    write: bulk.BulkWrite
    concurrency: int
    convert_result: Callable[[api.BatchResult], T]

    def collect_results(self) -> list[T]:
        return [self.convert_result(result) for result in self.write.collect_results()]


class BaseClient(ABC):
    def __init__(
        self,
        urls: str | Iterable[str],
        token: str | None = None,
        *,
        timeout: float | None = None,
        ssl_context: SSLContext | None = None,
        allow_insecure_token: bool = False,
        topic_space: str | None = None,
    ) -> None:
        self._session = Session(urls, token, timeout, allow_insecure_token, topic_space=topic_space)
        self.urls = tuple(self._session.urls)
        self._create_transport(ssl_context)

    @property
    def topic_space(self) -> str | None:
        """The topic space that queries and writes declare."""
        return self._session.topic_space

    @topic_space.setter
    def topic_space(self, name: str | None) -> None:
        self._session.topic_space = name

    @abstractmethod
    def _create_transport(self, ssl_context: SSLContext | None) -> None: ...


def copy_signature(
    operation: Callable[..., object], method: Any, class_name: str, return_type: object
) -> None:
    """Give `method` the name, docstring and parameters of `operation`, for `help` and `pickle`."""
    functools.update_wrapper(method, operation, assigned=("__name__", "__doc__"))
    method.__qualname__ = f"{class_name}.{operation.__name__}"
    method.__annotations__ = {**operation.__annotations__, "return": return_type}
    method.__signature__ = inspect.signature(operation).replace(return_annotation=return_type)


def get_result_type(operation: Callable[..., object]) -> Any:
    """Return `T` for an operation that returns `Procedure[T]` or `Batches[T]`."""
    return get_args(operation.__annotations__["return"])[-1]
