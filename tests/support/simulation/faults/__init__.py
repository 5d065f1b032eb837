"""The faults. Each takes the injector and target nodes, applies itself, waits and undoes itself.

Faults overlap freely. One that would exceed the fault model does nothing.
"""

from tests.support.simulation.faults import clocks, directories, gray, network, processes, workers

FAULTS = processes.FAULTS | directories.FAULTS | clocks.FAULTS | network.FAULTS | gray.FAULTS
FAULTS |= workers.FAULTS
WORKER_FAULTS = tuple(workers.FAULTS)  # A seed adds them only if it has workers.
# Each of these can also run alone on the converged ring, where others' writes must resume.
ISOLATED_FAULTS = ("crash", "pause", "staggered_crash", "empty_clone", *gray.FAULTS)
# "handoff" starts one of HANDOFF_FAULTS at a step of a handoff. "disk_at_step" starts one of
# STEP_DISK_FAULTS there, or at a new configuration. "excess_damage" admits faults that may leave a
# range unavailable, so its runs check every answer, but no convergence.
FAULT_NAMES = (
    *FAULTS,
    "bootstrap_crash",
    "handoff",
    "random_balancer",
    "disk_at_step",
    "excess_damage",
)
HANDOFF_FAULTS = ("crash", "crash", "pause", "partition", "wipe")
STEP_DISK_FAULTS = ("power_loss", "blackout_and_wipe", "rollback", "old_backup", "move", "clone")

# TLS never drops, repeats or reorders a frame of an open connection, and peers rely on that.
# A seed adds "file_damage" only if it has small files.
_OPTIONAL_FAULTS = ("unreliable_frames", "excess_damage", "file_damage", *WORKER_FAULTS)
DEFAULT_FAULTS = tuple(name for name in FAULT_NAMES if name not in _OPTIONAL_FAULTS)
