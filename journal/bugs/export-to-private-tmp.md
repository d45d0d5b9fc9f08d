# `export --on-nodes` wrote to a directory that systemd deletes

**Found by** the design reviewer, by reading.

**Symptom.** With the unit's `PrivateTmp=yes`, an export to `/tmp` succeeds in a mount that only the node sees. This was
not run under systemd.

**Cause.** Nothing looked at the mount of the directory.

**Fix.** Each node finds the directory's mount in `/proc/self/mountinfo`, and refuses one whose root is a
`systemd-private-` directory. Removing the setting would weaken the unit, and would not reach installed copies.

**Test.** `MountTableTest`, with a mount table in the format of the kernel.
