# A second restore takes the first restore's replica for current

**Found by** an independent test of the fixes to `core restore` (a model).

**Symptom.** Every replica was lost after `project remove`. An old backup was restored, and then a newer one without
any flag. A plain `grant` shared the removed file.

**Cause.** Only each project recorded that the first restore had no current replica, and the old backup lacked this one.

**Fix.** The access state records such a restore with its backup's index. The restore of a backup between the two
indexes needs `--allow-unknown-restrictions`, requires confirmations and drops permissions to sign in.

**Tests.** `TestUnknownEntriesOutliveTheirRestore`, `test/reproductions/access/second_restore_skips_confirmation.py`.

**Since version 4**, `TestNewerBackupAfterAnOlderOneSharesNothingByDefault` replaces the script.
