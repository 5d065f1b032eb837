"""A launcher for an exchange of local processes."""
