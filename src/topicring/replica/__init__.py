"""One group's state machine: reads, writes, request deduplication and the handoff."""
