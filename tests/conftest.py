import os

from hypothesis import settings

# As in the commands. On a busy machine, more threads make a fit take 15 times the CPU.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")
