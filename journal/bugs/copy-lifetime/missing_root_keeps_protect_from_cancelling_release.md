# Without the published directory, `protect PROJECT:` cancels no release

**Found by** an independent test of the last fixes (a model).

**Trigger.** plain use. A project has a symbolic link, some path of the collection has a narrower region, the
published directory was deleted, and `unprotect` has released one item. The owner runs `protect PROJECT:`.

**Expected.** exit code 0, and the copy stays, as with cbb6760.

**Got.** exit code 1, `open directory ...: no such file or directory`. Nothing is pinned, and the only copy is
deleted after the retention period.

**Runs.** 2 of 2; 1 control (an empty directory) and 1 run of cbb6760 passed.

**Cause.** `bindProjectLinks` took a released copy for a file to upload, and so opened the published directory. That
error ended the protect before it pinned anything.

**Fix.** A released copy that is not lost needs no link to be read. If other files do, and the binding fails for any
reason, the protect still saves the files that have a copy, and then returns the error.

**Cost.** None in speed or format.

**Not fixed** (from reading the code). If the project also has a file without a copy, a hung mount blocks the protect
before it cancels releases. After a failed binding, a path without a copy is not linked to another path's blob.

**Tests.** `TestRegions//a_project_cancels_releases_without_the_originals`,
`test/reproductions/loss/missing_root_keeps_protect_from_cancelling_release.py`.
