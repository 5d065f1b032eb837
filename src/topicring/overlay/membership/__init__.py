"""A peer's life in groups: founding, joining, removal and leaving."""
