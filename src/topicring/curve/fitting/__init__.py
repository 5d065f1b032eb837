"""Fitting a layout to a sample. The result is stored, so it may differ between machines."""
