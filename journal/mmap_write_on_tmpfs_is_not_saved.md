# `publish` and `protect` exit 0 without an `mmap` write on tmpfs

**Found by** an independent test of the documented limits (a model).

**Trigger.** plain use. After a `protect`, a program maps a file on tmpfs, reads and changes a page, calls `msync`
and closes it. Then `publish` and `protect`.

**Expected.** a snapshot with the new bytes.

**Got.** both exit 0; `protect` returns the previous snapshot, with the old bytes.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/server/agent/dataset/metadata_linux.go:157 trusts the ctime as soon as a lease
succeeds, before the tmpfs test at :166. Inferred.

**Same mistake elsewhere.** ramfs and hugetlbfs (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. Test the file system type first, so that explicit
scans always hash such files again. They are in memory, so this is cheap.

**Test.** `test/reproductions/loss/mmap_write_on_tmpfs_is_not_saved.py`, an expected failure.
