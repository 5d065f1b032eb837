"""What to run, and against which exchange."""

from typing import Literal

import msgspec

from topicring.bench.rows import RowSize
from topicring.model.errors import TopicringError


class BenchmarkError(TopicringError):
    """The benchmark cannot run, or cannot finish."""


class Target(msgspec.Struct, frozen=True):
    urls: list[str]  # Every peer: for loading, and for CPU and memory figures.
    entry_urls: list[str]  # The peers that receive the timed requests.
    token: str
    topic_space: str | None = None
    harvest_tokens: tuple[str, ...] = ()

    def get_harvest_token(self, publisher_index: int) -> str:
        tokens = self.harvest_tokens or (self.token,)
        return tokens[publisher_index % len(tokens)]


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    """The options of `topicring bench`. Durations are seconds, and rates are per second."""

    profile: str = "topics"
    descriptor_count: int = 100_000
    row_size: RowSize = "tiny"
    data_seed: int = 1
    load: Literal["auto", "always", "never"] = "auto"
    load_order: Literal["random", "topic"] = "random"
    load_share: tuple[int, int] = (1, 1)  # This instance's number, from 1, and the instance count.
    load_concurrency: int = 4
    batch_size: int = 5_000
    settle_time: float = 10.0
    settle_timeout: float = 600.0
    idle_duration: float = 5.0

    seed: int = 2
    query_rates: tuple[float, ...] = (300.0,)
    write_rate: float = 50.0
    harvest_rate: float = 0.0
    harvest_publisher_count: int = 5
    harvest_source_count: int = 100_000
    hot_share: float = 0.0
    hot_topic: int = 0
    k: int = 20
    warmup: float = 5.0
    duration: float = 30.0
    failover_timeout: float | None = None
    start_at: float | None = None
    process_count: int = 2

    check_count: int = 2_000
    check_listing: bool = False

    @property
    def has_writes(self) -> bool:
        return bool(self.write_rate or self.harvest_rate) or self.load != "never"
