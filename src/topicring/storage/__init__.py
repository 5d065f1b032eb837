"""The durable log and snapshots of one peer."""
