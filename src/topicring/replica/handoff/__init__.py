"""The handoff: the one way in which keys change their owner."""
