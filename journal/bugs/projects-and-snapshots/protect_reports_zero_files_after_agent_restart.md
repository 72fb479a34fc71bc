# `protect` reported 0 files after saving three

**Found by.** An independent test of the documented limits (a model).

**How it showed.** The agent was killed while its stripe committed. In a manual test, 280,000 new files also gave "Saved
278,053 new files".

**Cause.** Only uploads and the agent's own links were counted. A stage also makes files durable by claiming the copies
of an interrupted call, and by linking duplicates to blobs, even to those of the same protect.

**Fix.** The core counts both for each staged batch, and the client takes the greater of that and its earlier counts.
`stripe_count` and `stored_bytes` still lack a stripe whose report was lost.

**Cost.** None.

**Test.** `TestLinksAndDuplicates/duplicated`; the script shows the restart.

**No file was lost.** With a generated set of 280,000 small files, cbb6760 reported 279,713, and the snapshot restored
all 280,000 byte-exact from fragments. With the fix it reports 280,000.
