# `protect PROJECT: --region` accepts another owner's file that is still stored outside

**Found by** an independent test of the core (a model), from reading, and then reproduced.

**How it showed.** The owner's narrowing exited 4, because a store outside the region was down and kept its fragments. A
manager's `protect PROJECT: --region` exited 0.

**Cause.** The client compared only the region of the listed copy.

**Fix.** The listing takes the region. For each page, the core runs the search and the erasure check of a narrowing's
confirmation, and changes nothing. The command exits 4 while deletions are pending, and 6 if another version of a path is outside.
That failure names the selected path or collection, not a file, because the search covers a whole page.

**Cost.** One search of the collection's wider stripes for each page. Not timed. A core of an earlier release omits the check.

**Tests.** `TestRegions//another_owner's_file_still_has_wider_data`,
`test/reproductions/placement/foreign_check_ignores_wider_stripes.py`.
