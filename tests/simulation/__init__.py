"""The deterministic simulator: production peers on a virtual clock, network and disk."""
