# The restore of a backup of version 1 continues at version 3 with every disk confirmed

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Until the stores reported, `status` showed full margin for a stripe without a fragment on any disk.

**Cause.** The restore adapted each group under the backup's version, and activated the later one afterwards. Version 1
has no unconfirmed disks. Every other step that depends on the version was skipped too, such as the record of the export.

**Fix.** Only the access group, which determines the version, is adapted first. The others are activated first.

**Tests.** `TestRestoreAdaptsLaterGroupsUnderTheRestoredVersion`, and
`test/reproductions/wrong/restore_of_version_1_confirms_disks.py`.

**Since version 4**, `TestBackupOfEachReleaseIsRestoredWithUnconfirmedDisks` replaces the script.
