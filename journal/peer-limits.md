# One operator's limits, checks and alerts

- **A lone region.** Voters were spread over as many regions as possible, so any machine became a voter by naming a
  region of its own. Ignoring every region of one member would cost a group of 3 + 3 + 1 its ability to survive the
  loss of a region. So such a region counts only when it completes that ability, and its member is not known to be slow.
- **At a limit, a peer leaves its range.** Refusing registrations for one member would let one operator stop a range,
  and failing its disk would retry forever. It joins only where the range fits twice, so it does not oscillate.
- **An idle peer does not measure its memory.** The measurement reads several files of /proc and of its cgroups.
- **`doctor` asks 3 witnesses.** On real processes, a witness behind a black hole made a healthy peer's check fail from
  that witness alone. That gives a warning, and only a failure from all of them gives exit code 1.
- **No alert uses `ready`.** A healthy peer is not ready while its group has no leader, which others' failures cause.
  `refused_links` rises for others' expired certificates.
