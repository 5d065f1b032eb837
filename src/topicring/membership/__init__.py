"""A peer's membership lifecycle: founding, joining, removal and leaving."""
