# An old copy beneath a mount point overwrites the disk that is mounted later

**Found by** an independent test of the fix of [late_mount_overwrites_metadata](late_mount_overwrites_metadata.md) (a model).

**How it showed.** During the replacement of a metadata disk, each core rebuilt its mirror on the bare mount point. After
a later power loss the cores started from those copies, and erased both real disks as they were mounted.

**Cause.** Only an empty mirror was provisional, not one that the spares showed to be stale.

**Fix.** A stale mirror is provisional too, and yields to a label that is at least as recent as the spares' record. Since
it can catch up without a snapshot, its first log entry confirms it. Without a readable spare it is not known to be stale.

**Tests.** `TestStaleMirrorYieldsToALateMountUntilItIsConfirmed`, `TestLogEntryConfirmsAProvisionalStore`,
`test/reproductions/loss/hidden_copy_overwrites_late_metadata.py`.
