# One hung metadata disk stops a core's backups

**Found by** an independent test of the documented limits (a model).

**Symptom.** With a FUSE mount that never answers over one metadata disk, the other disk received no backup in 20
intervals.

**Cause.** The archive listed, wrote and removed backups without `diskguard`.

**Fix.** Each of these calls is guarded, and a backup whose disk hangs starts again on the next disk. A backup is
synced every 16 MiB, because one long sync would count as a hang.

**Tests.** `TestBackupContinuesOnTheOtherDiskWhenOneHangs`,
`test/reproductions/hang/hung_metadata_disk_stops_backups.py`.
