"""When a late read is sent to a second replica, and how many such duplicates are allowed."""

from topicring.routing.token_bucket import TokenBucket

MAX_HEDGE_DELAY = 0.3
# These factors balance when 3% of the samples are above the estimate.
_DELAY_GROWTH = 1.3
_DELAY_DECAY = 0.992

TOKENS_PER_REPLY = 0.05
TOKENS_PER_SECOND = 2.0
# The unreserved tokens cover the hedges for the links to one host that falls silent.
MAX_TOKENS = 140.0
# Only a failover to a healthy replica may spend these, so hedges never starve one.
RESERVED_TOKENS = 80.0


class HedgePolicy(TokenBucket):
    """A running 97th percentile of the service time, and a token bucket for duplicates.

    Each duplicate of an unanswered call costs one token. However slow the replicas are, duplicates
    therefore add at most TOKENS_PER_REPLY of the answered load, plus a constant.
    """

    def __init__(self, min_delay: float, now: float) -> None:
        super().__init__(MAX_TOKENS, TOKENS_PER_SECOND, now)
        self.delay = min_delay  # Excludes the network round trip.
        self._min_delay = min_delay

    def record_reply(self, service_time: float) -> None:
        # The step ignores the size of the sample, so one paused replica cannot inflate the delay.
        if service_time > self.delay:
            self.delay = min(self.delay * _DELAY_GROWTH, MAX_HEDGE_DELAY)
        elif self.delay > self._min_delay:
            self.delay *= _DELAY_DECAY
        self._tokens += TOKENS_PER_REPLY
