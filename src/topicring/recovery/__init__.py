"""Restores, on an operator's command, the ranges whose groups have lost their majority."""
