# A duplicate without its original blocks a narrowing

**Found by** a search for siblings of [duplicate_file_blocks_narrowing](duplicate_file_blocks_narrowing.md) (a model).

**How it showed.** A saved file had the content of one in an unrelated region, and its original was deleted. `protect
--region` exited 6 and named it.

**Cause.** A blob has one region. The second region needs a record of format 1, which the agent wrote only from the
original.

**Fix.** If the core names such a version again after the attempt from its original, the agent reads it from its durable
copy. The first guess, a compaction that converts between record formats, was not needed.

**Cost.** Such a file is read twice, first for its block tree, with one authorized read for each block. A temporary file
would be faster, but could fill the agent's disk. A released version still exits 6 until it has expired.

**Tests.** `TestRegions//a_shared_blob_is_saved_again_in_a_second_region`, which had expected the refusal, and
`test/reproductions/other/duplicate_without_original_blocks_narrowing.py`.
