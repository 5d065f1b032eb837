"""The in-memory descriptor table and its exact search kernels."""
