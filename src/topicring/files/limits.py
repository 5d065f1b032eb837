"""The quota and the write rate of a token, as `import` and `sync` plan for them."""

from dataclasses import dataclass

from topicring.client.bulk import DEFAULT_BATCH_SIZE, DEFAULT_CONCURRENCY
from topicring.model.errors import QuotaExceededError


@dataclass(frozen=True)
class WriteLimits:
    """0 means no limit."""

    quota: int = 0
    write_rate: int = 0

    @property
    def batch_size(self) -> int:
        """At most a second of the rate, so that a batch's wait is far below its deadline."""
        return min(self.write_rate or DEFAULT_BATCH_SIZE, DEFAULT_BATCH_SIZE)

    @property
    def concurrency(self) -> int:
        """Of several batches that compete for a low rate, one could lose until its deadline."""
        return DEFAULT_CONCURRENCY if self.batch_size == DEFAULT_BATCH_SIZE else 1

    def check_quota(
        self, published_count: int, new_count: int, replacement_count: int
    ) -> int | None:
        """Return the free quota, or None without a quota. Raise unless all rows can be written.

        A peer admits a request only if its rows would fit as new ones, so a replacement needs room
        for one descriptor.
        """
        if not self.quota:
            return None
        required_count = new_count or min(replacement_count, 1)
        if required_count and published_count + required_count > self.quota:
            raise QuotaExceededError(
                f"the publisher has {published_count:,} descriptors and needs room for "
                f"{required_count:,} more, before any is deleted, but its token's quota is "
                f"{self.quota:,}; nothing was written. Delete some first, change fewer rows at a "
                f"time, or ask for a token with --quota {published_count + required_count}"
            )
        return self.quota - published_count


NO_LIMITS = WriteLimits()
