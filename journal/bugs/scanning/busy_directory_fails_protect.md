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

An SQLite database and its `-wal`, `-shm` and `-journal` files are captured at once if SQLite's record locks and journal show no
transaction. The agent only tests the locks, so it blocks no writer.

**Other databases still fail.** A program that commits every 3 s without a known protocol makes the same system calls as one that pauses
for 3 s between two halves, so its file is unstable. Three signs were considered and rejected without a measurement:

- Short bursts of writes. The half-written file has them too.
- Clean pages, since a commit ends with `fsync`. The kernel's writeback, an earlier scan and `O_SYNC` also clean a half-written file.
- The absence of any lock. Most writers never take one, so it proves something only for a format that requires locks.

**Cost.** Up to three more comparisons after a moved entry has vanished. One read of 16 bytes for each poll of an open file.

**Not covered.** SQLite with neither record locks nor a journal on disk is taken to be idle. A database and its log are captured one after
the other, like any two files.

**Tests.** `TestMovedPathThatIsDeletedInTheLastRoundIsNoFailure`, `TestDirectoryThatVanishesBeforeItsLookupIsOlderOnlyIfItIsListedAgain`,
`TestOpenDatabaseIsStableOnlyBetweenTransactions`. Script: `busy_directory_fails_protect.py`.
