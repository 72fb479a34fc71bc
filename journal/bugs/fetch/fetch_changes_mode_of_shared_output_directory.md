# Fetching one file makes an output directory with other uses read-only

**Found by** an independent test of the clients (a model).

**Trigger.** plain use. The collection's root has mode 0555. Run `fetch archive:README DIR`, without `--overwrite`,
where DIR has mode 0755 and unrelated files.

**Expected.** DIR keeps 0755.

**Got.** exit 0, and DIR has 0555. Conversely, a DIR of 0555 becomes 0755 if the root has 0755, so it is made more
accessible.

**Runs.** 2 of 2, both directions; 1 control passed.

**Cause.** inferred. internal/fetch/destination/tree.go:135 treats a nonempty directory as dedicated if its
group and other bits equal the root's. internal/fetch/destination/directory.go:255 then applies the root's owner
bits.

**Same mistake elsewhere.** the same branch sets the mtime of such a directory to the root's (not run).

**Fix.** The decision moves to the end of the fetch: an output directory that was not empty and has unlisted entries
keeps its mode and is not given the root's mtime. Deciding at the start was rejected, because a resumed fetch looks
the same then.

**Test.** `TestOutputDirectoryWithOtherEntriesKeepsItsOwnerBits`, which fails without the fix, and
`test/reproductions/wrong/fetch_changes_mode_of_shared_output_directory.py`.

**Regression test.** `testSharedOutputDirectoryKeepsItsMode` in `test/regressions`.
