# A file is saved between two writes of one writer

**Found by** an independent test (a model).

**How it showed.** A writer paused for 0.4 s between the halves of a file. `protect` exited 0 with halves of two versions.

**Cause.** The scan saw the open writer, but only distrusted the hash. A capture followed only a failed upload, which does not read
reused blocks.

**Fix.** The scan of a protect waits for the writer to close the file, and then captures it under a lease. A file that stays open is
accepted if it is unchanged for 5 s or only grows, and is otherwise unstable. Its pages are written back first, so that a write through
a mapping shows. Where no lease can tell, the file must be unchanged for 1 s.

**Cost.** Up to 5 s for a scan that meets a recently changed open file, 2 s for a growing log, and up to 1 s without leases. The waits
of a scan overlap.

**Not chosen.** Marking every open file unstable would fail each protect beside an idle log or database. So a writer that pauses for
longer is taken to have finished.

**Why no rule covers every pause.** Take a database that writes one page and idles with its file open, and a program that writes the same page, pauses, and
then writes a second. Until the pause ends, both have made the same system calls. A protect that ends in bounded time therefore gives both the same result:
it fails for every idle open file, or it accepts some pause. A longer period only moves that bound, and delays each protect beside an open file. What is saved
is a state that the file had for 5 s, as after a crash, and the next protect saves the complete one. `archive`, which permits a deletion, takes the other side and
fails for any open writer. `TestFileWhoseWriterPausesBeyondTheQuietPeriodIsUnstable` is the expected failure.

**Tests.** `TestProtectWaitsForAWriterThatPauses`, `TestFileThatAnOpenWriterKeepsChangingIsUnstable`. Script:
`half_rewritten_file_is_saved_as_stable.py`.
