"""The parts of gossip: messages, announcements, anti-entropy, partners and saved state."""
