# A narrowing leaves reused blocks outside the region

**Found by** an independent test (a model).

**How it showed.** A file grew, was saved again and was renamed. Its narrowing exited 0, and had written its reused blocks into a
new wider stripe.

**Cause.** The upload replaced the blob. Its traces named the stripes, but not the records, and reused records have the hash and
path of an earlier version.

**Fix.** From version 5, the trace of a blob of several records has its offsets in the stripe. The compaction of a narrowing
selects those, and the records with the traced hash. For an earlier trace that its own record does not explain, it selects every
record of several blocks in the stripe.

**Cost.** 16 bytes for each span in a trace, and one lookup for each trace that is written. An earlier trace can move unrelated
files into the narrower region.

**Sibling.** [A compaction between the replacement and the narrowing](compaction_hides_shared_blocks_from_narrowing.md).

**Tests.** `TestNarrowingMovesTheRecordsThatAReplacedBlobHasShared`, `narrowing_leaves_reused_blocks_outside_region.py`.
