"""Black-box checks of the promises in docs/promises.md, on real processes."""
