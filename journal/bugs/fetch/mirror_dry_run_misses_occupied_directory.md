# A mirror's dry run missed an occupied directory

**Found by.** An independent test of mirrors.

**Symptom.** The source had replaced a directory by a file, and the reader had added or edited a file in it. The dry run
exited 0 and announced the write, whereas the run exited 1.

**Cause.** The plan checked only whether the mirror had created the directory, and with `--overwrite` not even that.

**Fix.** It checks the entries of the directory, as the removal does.

**Test.** `TestDryRunFailsForADirectoryThatHoldsAFileOfTheReader`.
