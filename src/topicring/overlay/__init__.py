"""The range map, gossip, group membership and balancing."""
