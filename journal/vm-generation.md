# Asking the hypervisor about memory snapshots

**Problem.** Clocks miss a snapshot that is [under 15 s old](bugs/bug-1.16-memory-snapshot.md), [hidden by drift](bugs/bug-10.17-drift-hides-restored-voter.md), or [of a group's only voter](bugs/bug-10.18-snapshot-of-only-voter.md).
Everything inside the guest is part of the snapshot, so other evidence must come from the hypervisor.

## What a Linux process can observe

These are from the kernel's and the hypervisors' patches and headers, not from experiments.

| Source | Assessment |
|---|---|
| The VM generation id (`vmgenid`) | The kernel only reseeds its random generator with it. No file has the id. |
| Its `NEW_VMGENID` uevent | Added in Linux 6.8, and reverted. It also arrives after the process has run again. |
| The kernel's log line about that reseed | Often restricted to root, and as late. |
| `/dev/sysgenid` | Proposed, and not in the mainline kernel. |
| New random bytes | They differ after a restore, and also without one. |
| **`vm_generation_counter` in `/dev/vmclock0`** | A field of a page that the process maps. The hypervisor raises it as it loads a snapshot. It needs a hypervisor that sets the flag for it, and the kernel's `ptp_vmclock` driver. |

## The rule

A new count is a reboot. It is part of the watermark's checksummed label, so it also covers a snapshot in which the peer was stopped. A running member compares it before each event and each leased read.
It was tempting to treat it as a stall, which needs no operator in a group of 3. But a stalled id counts as continued, and a restored only voter would then elect itself again.
The count 0 leaves the label as it was, so an upgrade changes no id on a machine that was never restored.

## Cost

A host without the device tests one attribute for `None` in each event and each leased read. With it, the comparison takes about 0.1 µs.
A machine that is saved and resumed without a rollback counts as rebooted too.

## What was not tested

**No hypervisor.** The development machine is a virtual machine with both ACPI devices, but its kernel offers no `/dev/vmclock0`, and it cannot be snapshotted from inside.
`tests/unit/storage/test_vm_generation.py` maps a regular file with the published layout, and `tests/simulation/test_vm_generation.py` raises a simulated counter. The same restore without the counter gives a stale answer there.

The peer's user must be able to read the device, which `PrivateDevices=yes` in the systemd unit prevents. That setting stays, since no exception could be tested. So the promises do not rely on the counter.
