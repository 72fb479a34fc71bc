# A directory that keeps moving is absent from a complete snapshot

**Found by** an independent test (a model).

**How it showed.** A directory was renamed every 10 ms. `protect` exited 0 without it. `publish` also exited 0 without a file that kept
changing.

**Cause.** The last round took a vanished target for a deletion. `publish` only warned of a skipped file.

**Fix.** A target of the last round that vanishes is a failure if it was born before the command, or without a birth time if its mtime
is older. Temporary files therefore fail nothing. A comparison that finds changed directories but no difference is repeated up to three
times. `publish` fails with code 5 for a skipped file.

**Cost.** One `statx` for each entry that appears during a scan.

**Not covered.** An entry that evades every listing of every round, by moving between directories at just the right times.

**Tests.** `TestPathThatMovesInEveryRoundFailsOnlyIfItPrecedesTheScan`, `TestIncompleteScans/changing`. Script:
`snapshot_omits_directory_that_keeps_moving.py`.
