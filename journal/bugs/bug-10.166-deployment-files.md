# 10.166: the documented reload ended a container's restarts, and backups waited in memory

- **Found by** a model reviewing the source of Docker and systemd.
- **Symptom.** Neither was run. By that source, a container is not restarted after `docker kill --signal HUP`, and since systemd 257 an export fails once it exceeds 10% of the memory.
- **Cause.** Without a stop signal in the image, Docker takes any signal for a stop. `DynamicUser` now mounts a tmpfs on `/var/tmp`.
- **Fix.** `STOPSIGNAL SIGTERM`, a reload through `docker exec`, and `PrivateTmp=yes`.
- **Test.** None: no container engine and no systemd 257 was available.
