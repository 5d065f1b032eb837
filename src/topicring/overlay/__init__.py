"""The range map, gossip, group membership, balancing and recovery."""
