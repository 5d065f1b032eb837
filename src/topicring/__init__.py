"""A peer-to-peer index that finds data sources by topic.

The public names are imported on first use, so that a client loads nothing of the server.
"""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from topicring.client.async_client import AsyncClient
    from topicring.client.errors import (
        BulkWriteError,
        PartialDeletionError,
        PartialReplacementError,
        PartialResultError,
        PartialResultWarning,
    )
    from topicring.client.sync_client import Client
    from topicring.cluster.local import LocalCluster
    from topicring.model.api import Descriptor, Hit, QueryResponse
    from topicring.model.errors import (
        ClockSkewError,
        ForbiddenError,
        InsufficientStorageError,
        InvalidRequestError,
        NotFoundError,
        OutcomeUnknownError,
        OverloadedError,
        QuotaExceededError,
        RequestExpiredError,
        TooLargeError,
        TopicringError,
        UnauthenticatedError,
        UnavailableError,
    )

__all__ = [
    "AsyncClient",
    "BulkWriteError",
    "Client",
    "ClockSkewError",
    "Descriptor",
    "ForbiddenError",
    "Hit",
    "InsufficientStorageError",
    "InvalidRequestError",
    "LocalCluster",
    "NotFoundError",
    "OutcomeUnknownError",
    "OverloadedError",
    "PartialDeletionError",
    "PartialReplacementError",
    "PartialResultError",
    "PartialResultWarning",
    "QueryResponse",
    "QuotaExceededError",
    "RequestExpiredError",
    "TooLargeError",
    "TopicringError",
    "UnauthenticatedError",
    "UnavailableError",
]

# Every other public name is in model.errors.
_MODULES = {
    "Client": "client.sync_client",
    "AsyncClient": "client.async_client",
    "LocalCluster": "cluster.local",
    "BulkWriteError": "client.errors",
    "PartialDeletionError": "client.errors",
    "PartialReplacementError": "client.errors",
    "PartialResultError": "client.errors",
    "PartialResultWarning": "client.errors",
    "Descriptor": "model.api",
    "Hit": "model.api",
    "QueryResponse": "model.api",
}


def __getattr__(name: str) -> object:
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    module = importlib.import_module(f"{__name__}.{_MODULES.get(name, 'model.errors')}")
    return getattr(module, name)


def __dir__() -> list[str]:
    return __all__
