"""The range map, and the gossip that keeps it current."""
