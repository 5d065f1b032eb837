import os
from pathlib import Path

# A fitted grid depends on the rounding of the BLAS kernel, and a seed's whole run on its grid.
# OpenBLAS reads this when NumPy is first imported.
_CPU_INFO = Path("/proc/cpuinfo")
if _CPU_INFO.exists() and "avx2" in _CPU_INFO.read_text().split():
    os.environ.setdefault("OPENBLAS_CORETYPE", "Haswell")
