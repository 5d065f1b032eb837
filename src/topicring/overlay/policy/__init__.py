"""The ring-wide plan behind the balancer: splits, merges and member quotas. Pure."""
