"""The parts of a peer that outlive each of its replicas."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from topicring.model.manifest import Manifest
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import PeerInfo
from topicring.raft.core.timing import Timing
from topicring.raft.driver.router import LogRouter
from topicring.replica.directory import Directory
from topicring.replica.writes.authorization import WriteAuthorizer
from topicring.runtime.environment import Runtime
from topicring.storage.disk import Disk
from topicring.transport.endpoint import Endpoint
from topicring.trust.certificates import InstitutionLimits


@dataclass(slots=True)
class Counters:
    """Work that this peer has done since it started."""

    search_count: int = 0
    handoff_count: int = 0
    handoff_row_count: int = 0


@dataclass(frozen=True)
class ReplicaContext:
    runtime: Runtime
    manifest: Manifest
    timing: Timing
    disk: Disk
    endpoint: Endpoint
    router: LogRouter
    directory: Directory
    counters: Counters
    read_policy: ReadPolicy
    authorizer: WriteAuthorizer
    get_limits: Callable[[str], InstitutionLimits]  # Of an institution.
    fetch_limits: Callable[[PeerInfo], Awaitable[None]]  # Updates those of the peer's institution.
    trusts_disk: bool = False  # The operator states that the directory is never restored or cloned.
