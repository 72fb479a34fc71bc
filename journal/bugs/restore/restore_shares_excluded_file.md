# After a restore, an addition shares a file that was excluded after the backup

**Found by** an independent test of the operator's tools (a model).

**How it showed.** `publish --exclude` followed the backup, and a replica survived. After the restore, `project add
--no-scan` shared the excluded file. So did a plain `project add` of a transferred collection, which no agent scans.

**Cause.** The restore took the later exclusions, but left it to the agent to delete their entries from the index.

**Fix.** The restore deletes every entry that its collection excludes. It also changes the publisher's last batch, so
that the agent reconciles its stat cache; otherwise `--remove-exclude` could leave the file unindexed.

**Cost.** The restore reads the entries of each collection that has exclusions. A directory whose entries are all
deleted is not listed until the next scan.

**Tests.** `TestRestoreDeletesExcludedEntriesAndMakesTheAgentReconcile`, `TestResetReplicaIsAWitnessAndASource`,
`test/reproductions/access/restore_shares_excluded_file.py`.
