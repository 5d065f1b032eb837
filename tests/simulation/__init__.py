"""The deterministic simulator: production peers on a virtual clock, network and disk."""

import os

# As in a peer. The idle threads of OpenBLAS spin.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
