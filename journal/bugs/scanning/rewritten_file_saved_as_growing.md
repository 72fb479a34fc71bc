# A file that was rewritten to a greater length was saved truncated

**Found by.** An independent test of the agent (a model).

**How it showed.** `state.json` was rewritten between the scan's stat and its read. `protect` exited 0 with the new
content cut to the old length.

**Cause.** Any greater size counted as an append, and both hashes followed the rewrite, so they agreed.

**Fix.** Growth in the first attempt makes the scan examine the file again, so one rewrite gives the whole new version.
The last attempt adopts the present length, reads the last 16 KiB between two equal stats, and requires those bytes
again after both hashes. Adopting the length alone would have left a window until the first read.

**Cost.** One more tick, 20 ms or 2 s, for a growing file.

**Test.** `TestFileRewrittenToAGreaterLengthIsIndexedWhole`, `TestLastAttemptHashesARewrittenFileAtItsNewLength`.
