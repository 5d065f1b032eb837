"""Descriptor files: reading and writing them, and `import`, `export` and `sync`."""
