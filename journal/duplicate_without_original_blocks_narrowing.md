# A duplicate without its original blocks a narrowing

**Found by** a search for siblings of [duplicate_file_blocks_narrowing](duplicate_file_blocks_narrowing.md) (a model).

**How it showed.** A saved file had the content of one in an unrelated region, and its original was deleted. `protect
--region` exited 6 and named it.

**Cause.** A blob has one region. The second region needs a record of format 1, which the agent writes only from the
original.

**Status: open.** Nothing is lost or misreported. A fix needs a compaction that converts between record formats, which
was not tried.

**Test.** `test/reproductions/other/duplicate_without_original_blocks_narrowing.py`, an expected failure.
