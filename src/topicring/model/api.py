"""The JSON bodies and limits of the HTTP API, shared by the server and the clients.

Requests refuse unknown fields. Responses ignore them, so an old client reads a newer peer.
The docstrings become the descriptions in /openapi.json.
"""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, convert
from msgspec.structs import asdict

from topicring.curve.interval import KEY_SPACE_END, Interval
from topicring.model.descriptor import MAX_METADATA_BYTES, parse_id
from topicring.model.encoder import EncoderSpec
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Manifest

DEFAULT_K = 20
MAX_K = 1_000
MAX_FACET_K = 10_000
MAX_ANY_OF_DEPTH = 4  # `model.filters` has the other limits of a filter.
MAX_FACET_HITS = 100_000  # Within `max_distance`, if there is no `k`.
MAX_FACET_COUNT = 16
MAX_RANGES = 1_000_000
MAX_FIELD_COUNT = 256
# Of one query's descriptors. 1,000 of those that release 0.5 stored always fit.
MAX_RESULT_BYTES = 8 << 20
MAX_BATCH_SIZE = 10_000
MAX_BATCH_QUERIES = 1_000
MAX_BATCH_HITS = 100_000  # The sum of k.
MAX_QUERY_BATCH_BYTES = 4 << 20
DEFAULT_PAGE_SIZE = 1_000
MAX_PAGE_SIZE = 10_000
DIGEST_PAGE_SIZE = 16_000
MAX_LOOKUP_SIZE = 2_000
MAX_BODY_BYTES = 32 << 20
# For the JSON text of one query, descriptor or batch item. The largest valid one fits escaped.
MAX_ITEM_BYTES = 256 << 10

# A request with the default timeout also waits this long for the peer's first load of the encoder.
ENCODER_LOAD_TIMEOUT = 60.0
DEFAULT_READ_TIMEOUT = 2.0
DEFAULT_WRITE_TIMEOUT = 15.0
MAX_TIMEOUT = 300.0
STOP_WINDOW = 30.0  # A peer must begin its stop within this time of a `StopDecision`.


Conditions = dict[str, Any]
_FIELDS_SCHEMA = Meta(
    description="The top-level metadata keys to return. All by default.", max_length=MAX_FIELD_COUNT
)


class Position(Struct, forbid_unknown_fields=True, gc=False):
    """The `distance` and `id` of the previous page's last result."""

    distance: Annotated[float, Meta(ge=0)]
    id: str


class QueryRequest(Struct, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """Has one of `vector`, `text`, and in `like` the id of a descriptor whose vector to use."""

    vector: list[float] | None = None
    like: str | None = None
    k: Annotated[int, Meta(ge=1, le=MAX_K)] = DEFAULT_K
    explain: bool = False
    filter: Conditions | None = None
    distinct: Literal["source"] | None = None
    max_distance: Annotated[float, Meta(ge=0)] | None = None
    after: Position | None = None
    text: str | None = None
    max_ranges: Annotated[int, Meta(ge=1, le=MAX_RANGES)] | None = None
    fields: Annotated[list[str], _FIELDS_SCHEMA] | None = None

    def has_options(self) -> bool:
        has_limit = self.max_distance is not None or self.max_ranges is not None
        return has_limit or bool(self.filter or self.distinct or self.after)


class FacetRequest(Struct, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """Counts over the results of a query. With `max_distance` and no `k`, over all within it.

    Each of `facets` is a key as in a filter. Without `k` and `max_distance`, `k` is 20.
    """

    facets: Annotated[list[str], Meta(max_length=MAX_FACET_COUNT)]
    vector: list[float] | None = None
    like: str | None = None
    text: str | None = None
    k: Annotated[int, Meta(ge=1, le=MAX_FACET_K)] | None = None
    max_distance: Annotated[float, Meta(ge=0)] | None = None
    filter: Conditions | None = None
    max_ranges: Annotated[int, Meta(ge=1, le=MAX_RANGES)] | None = None


class BatchQueryRequest(Struct, forbid_unknown_fields=True):
    """Up to 1,000 queries, whose k total at most 100,000."""

    queries: list[QueryRequest]


class RegisterRequest(Struct, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """`publisher` defaults to the token's. Only an administrator can name another."""

    vector: list[float]
    source: str
    metadata: dict[str, Any] | None = None
    publisher: str | None = None


class BatchRegisterRequest(Struct, forbid_unknown_fields=True):
    descriptors: Annotated[list[RegisterRequest], Meta(max_length=MAX_BATCH_SIZE)]


class BatchDeleteRequest(Struct, forbid_unknown_fields=True):
    ids: Annotated[list[str], Meta(max_length=MAX_BATCH_SIZE)]


class ErrorDetail(Struct, frozen=True, gc=False, omit_defaults=True):
    code: str
    message: str
    reason: str | None = None


class ErrorResponse(Struct, frozen=True):
    error: ErrorDetail


class KeyRange(Struct, frozen=True, gc=False):
    """The ids with `start <= id < end`. A null `end` is the end of the key space."""

    start: str
    end: str | None


def describe_interval(interval: Interval) -> KeyRange:
    end = None if interval.end == KEY_SPACE_END else interval.end.hex()
    return KeyRange(interval.start.hex(), end)


def parse_key_range(key_range: KeyRange) -> Interval:
    start = parse_id(key_range.start, "start")
    end = KEY_SPACE_END if key_range.end is None else parse_id(key_range.end, "end")
    if start >= end:
        raise InvalidRequestError(f"end must be above start {key_range.start}, got {key_range.end}")
    return Interval(start, end)


class Hit(Struct, frozen=True):
    id: str
    source: str
    publisher: str
    metadata: dict[str, Any]
    distance: float


class QueryCall(Struct, frozen=True, gc=False):
    """One call to a replica. `milliseconds` is null if the query ended before its result.

    `error` is the code of its error, or `redirect` if the peer does not hold the range.
    """

    peer: str
    range: KeyRange
    round: int
    milliseconds: float | None
    error: str | None


class QueryStats(Struct, frozen=True, omit_defaults=True, gc=False):
    """`searched_ranges` and `calls` are present only if the query had `explain`."""

    peers_contacted: int
    ranges_searched: int
    rounds: int
    searched_ranges: list[KeyRange] | None = None
    calls: list[QueryCall] | None = None


class QueryResponse(Struct, frozen=True, omit_defaults=True):
    """Hits ordered by (distance, id). If `partial`, `missing_ranges` may hold nearer ones.

    `vector` is present only if the query had `text`. A later page needs it.
    """

    results: list[Hit]
    partial: bool
    missing_ranges: list[KeyRange]
    stats: QueryStats
    vector: list[float] | None = None


class FacetCount(Struct, frozen=True, gc=False):
    """How many of the results have `value`, alone or in a list."""

    value: Any
    count: int


class FacetResponse(Struct, frozen=True):
    """Every value of each facet, most frequent first, over `total` results.

    If `partial`, `missing_ranges` may hold descriptors that belong to the results.
    """

    total: int
    facets: dict[str, list[FacetCount]]
    partial: bool
    missing_ranges: list[KeyRange]


class BatchQueryResponse(Struct, frozen=True):
    """A QueryResponse or an ErrorResponse for each query, in request order."""

    # msgspec has no unions of untagged structs.
    answers: list[
        Annotated[
            Any,
            Meta(
                extra_json_schema={
                    "oneOf": [
                        {"$ref": "#/components/schemas/QueryResponse"},
                        {"$ref": "#/components/schemas/ErrorResponse"},
                    ]
                }
            ),
        ]
    ]


class RegisterResponse(Struct, frozen=True):
    id: str


class DeleteResponse(Struct, frozen=True):
    """`deleted` is false if the descriptor was absent."""

    deleted: bool


class BatchResult(Struct, frozen=True, omit_defaults=True, gc=False):
    """Has `error` if the item failed; otherwise, for a deletion, `deleted`.

    For a cancellation, `prevented` is true if the write is known to have had no effect.
    """

    id: str
    deleted: bool | None = None
    error: ErrorDetail | None = None
    prevented: bool | None = None


class BatchResponse(Struct, frozen=True):
    """One result for each item, in request order."""

    results: list[BatchResult]


class SourceDeletionResponse(Struct, frozen=True):
    """If `partial`, a result has an error, or `missing_ranges` may hold more of the source."""

    results: list[BatchResult]
    partial: bool
    missing_ranges: list[KeyRange]


class Descriptor(Struct, frozen=True):
    id: str
    source: str
    publisher: str
    metadata: dict[str, Any]
    vector: list[float]


class DescriptorPage(Struct, frozen=True):
    """Descriptors in id order. A page may be short or empty: only a null cursor is the end."""

    descriptors: list[Descriptor]
    next_cursor: str | None


class DigestPage(Struct, frozen=True):
    """Ids of 48 bytes in ascending order, and a digest of 8 bytes for each, both concatenated.

    Only a null cursor is the end.
    """

    ids: bytes
    digests: bytes
    next_cursor: str | None


class LookupRequest(Struct, forbid_unknown_fields=True):
    ids: Annotated[list[str], Meta(max_length=MAX_LOOKUP_SIZE)]
    durable: bool = False


class LookupPage(Struct, frozen=True):
    """The descriptors that exist, in id order. The ids from `next_id` on need another request."""

    descriptors: list[Descriptor]
    next_id: str | None


class DeletionCheckRequest(Struct, forbid_unknown_fields=True):
    """`since` is the `positions` of an earlier check. `skipped_ranges` are not checked."""

    since: dict[str, Annotated[int, Meta(ge=0, le=2**63 - 1)]] | None = None
    allow_partial: bool = False
    skipped_ranges: list[KeyRange] = []


class DeletionCheck(Struct, frozen=True):
    """The publishers that had a descriptor deleted since the earlier check.

    `publishers` is null if they are unknown. The result says nothing about the ids in
    `missing_ranges`.
    """

    positions: dict[str, int]
    publishers: list[str] | None
    missing_ranges: list[KeyRange]


class Publisher(Struct, frozen=True, gc=False):
    name: str
    descriptor_count: int


class PublisherList(Struct, frozen=True):
    """The publishers that have descriptors, largest first."""

    publishers: list[Publisher]


class Handoff(Struct, frozen=True):
    """The ids in `range` are moving. `role` is "source" or "target"; `partner` is a group."""

    role: str
    partner: str
    range: KeyRange


class RingRange(Struct, frozen=True):
    """A range and its group, as last gossiped. Rates are per second, over the whole group."""

    start: str
    end: str | None
    generation: int
    descriptor_count: int
    leader: str | None
    voters: list[str]
    learners: list[str]
    group: str
    query_rate: float
    write_rate: float
    outside_bounds_count: int
    unreachable: list[str]
    lagging: list[str]
    healthy_voters: list[str]
    under_replicated: bool
    handoff: Handoff | None
    leaderless: bool = False  # For longer than an election. The other figures are then outdated.
    impairments: dict[str, str] = {}  # The cause, for each of `lagging`.
    # By "host", "institution" or "region": one whose failure would stop the range's writes.
    critical_domains: dict[str, str] = {}
    institutions: list[str] = []  # Those that the members' certificates name.
    low_space_voters: list[str] = []  # Those without room for registrations.
    # The descriptors of this range's mean size that its smallest voter can hold, if that is known.
    capacity: int | None = None
    standby: list[str] = []  # The learners that get writes in bulk, because no read needs them.


class Ring(Struct, frozen=True):
    """One peer's map, in id order. It is `complete` if it has an owner for every id."""

    ranges: list[RingRange]
    complete: bool
    domain_counts: dict[str, int] = {}  # How many hosts, institutions and regions the peers have.
    protocol_versions: dict[str, int] = {}  # How many peers have each.
    outdated_peers: list[str] = []  # Those below the highest protocol version.
    unsupported_peers: list[str] = []  # Those of a release that this peer cannot link to.


PeerState = Literal["up", "impaired", "down", "left"]


class RingPeer(Struct, frozen=True, gc=False):
    """`last_seen` is in Unix seconds, and `version` is the release. `cause` is for `impaired`."""

    name: str
    institution: str
    state: PeerState
    last_seen: int | None
    version: str | None
    protocol_version: int
    region: str
    role: str | None
    group: str | None
    cause: str | None


class PeerList(Struct, frozen=True):
    """The peers, also those lost in the last 30 days.

    No member of the `silent_groups` has confirmed a leader when it was just asked.
    """

    peers: list[RingPeer]
    silent_groups: list[str]


class Exchange(Struct, frozen=True):
    """The manifest that every peer of the exchange shares."""

    exchange_id: str
    dimensions: int
    metric: str
    bounds: tuple[float, float]
    group_size: int | str
    topic_space: str
    axis_labels: list[str] | None
    fitted: bool = False
    requires_topic_space: bool = False  # A registration must declare it.
    encoder: EncoderSpec | None = None
    max_metadata_bytes: int = MAX_METADATA_BYTES


def describe_exchange(manifest: Manifest) -> Exchange:
    """Omit the planes and cells, which are large and of no use to a client."""
    flags = {
        "fitted": manifest.is_fitted,
        "requires_topic_space": bool(manifest.requires_topic_space),
        "encoder": manifest.encoder or None,
    }
    return convert(asdict(manifest) | flags, Exchange)


class WorkerStatus(Struct, frozen=True, omit_defaults=True):
    """One peer's state. `pss_bytes` is present only if the request had `memory=true`."""

    name: str
    role: str
    range: KeyRange | None
    descriptor_count: int
    address: str
    host: str
    region: str
    ready: bool
    unready_reason: str | None
    ring_id: str | None
    group_id: str | None
    generation: int
    term: int
    applied_index: int
    leader_name: str | None
    search_count: int
    handoff_count: int
    handoff_row_count: int
    pid: int
    cpu_seconds: float
    pss_bytes: int | None = None
    institution: str | None = None
    version: str | None = None  # Of the release.
    revoked: bool = False
    refused_links: dict[str, str] = {}  # The reason, by the address of a running peer.
    certificate_expires_at: int | None = None  # Unix seconds.
    https_certificate_expires_at: int | None = None
    watermark_path: str | None = None
    warnings: list[str] = []  # What this peer's operator should mend, and how.
    may_be_cut_off: bool = False  # It reaches at most half of the ranges.
    disputed: bool = False  # Some keys stay stopped until `recover --keep` chooses a copy.
    read_mode: str | None = None  # "lease" or "quorum".
    read_mode_reason: str | None = None  # Why it is "quorum".
    read_mode_remedy: str | None = None
    # Present if the wall clock disagrees with those of the group's voters: how far it is ahead.
    clock_error_seconds: float | None = None
    peers_per_query: float | None = None  # The mean of the last 1,000 queries through this peer.
    # What `init` predicted from its sample: for top-20 queries, in a ring of `expected_peers`.
    expected_peers_per_query: float | None = None
    expected_peers: int | None = None


class Status(WorkerStatus, frozen=True):
    """A peer's state. With `serve --workers`, that of the first worker that runs."""

    workers: list[WorkerStatus] = []  # All that run, with `serve --workers`.
    stopped_workers: dict[str, str] = {}  # Why, by name.


class StopDecision(Struct, frozen=True):
    """With a null `reason`, the peer may stop within 30 seconds, with all its workers.

    Without `reserved`, others may stop too, because no turn was taken.
    `final` means that waiting does not help.
    """

    reason: str | None
    reserved: bool = True
    final: bool = False


class ProbeResponse(Struct, frozen=True):
    status: str
