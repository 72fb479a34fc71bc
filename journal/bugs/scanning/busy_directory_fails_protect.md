# An ordinary busy directory fails a protect

**Found by** an independent test (a model). The fixes for [moving directories](snapshot_omits_directory_that_keeps_moving.md) and
[pausing writers](half_rewritten_file_is_saved_as_stable.md) had caused it.

**How it showed.** `protect` exited 5 beside a rotating log, beside short-lived temporary directories, and for an open SQLite database
that committed every 3 s.

**Cause.** The last round took the deletion of a moved file for another rename. A directory that vanished before its lookup counted as
older than the scan. An open file was accepted only after 5 s without a change.

**Fix.** If a moved entry vanishes from the last round, up to three more rounds look for it. They follow only entries that precede the
scan, so they wait for no new log. A deleted entry is not found again, and only one that vanishes from all of them fails. A directory
that no lookup has found counts as older only when it is listed again.

**A failed attempt.** SQLite's files were captured at once if its record locks and journal showed no transaction. The next test found two wrong results with
exit code 0. A checkpoint between the captures of a database and its log gave a corrupt pair (`wal_database_is_saved_corrupt_as_complete`), and a
program that overwrote a database without locks counted as idle (`half_copied_database_is_saved_as_stable`). That was worse than exit code 5, and is undone.

**Busy databases still fail.** A program that commits every 3 s makes the same system calls as one that pauses
for 3 s between two halves, so its file is unstable. Three signs were considered and rejected without a measurement:

- Short bursts of writes. The half-written file has them too.
- Clean pages, since a commit ends with `fsync`. The kernel's writeback, an earlier scan and `O_SYNC` also clean a half-written file.
- The absence of any lock. Most writers never take one, so it proves something only for a format that requires locks.

**Cost.** Up to three more comparisons after a moved entry has vanished.

**Tests.** `TestMovedPathThatIsDeletedInTheLastRoundIsNoFailure`, `TestDirectoryThatVanishesBeforeItsLookupIsOlderOnlyIfItIsListedAgain`,
`TestOpenDatabaseThatKeepsChangingIsUnstable`. Script: `busy_directory_fails_protect.py`.
