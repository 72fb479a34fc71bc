# A restore with `--overwrite` exits 0 and leaves a hard-linked file's wrong mode and mtime

**Found by** an independent test of the clients (a model).

**Trigger.** plain use. An existing file has the right bytes, mode 0666 and a second hard link, as after `cp -al`.
The snapshot recorded 0600. Run `fetch --snapshot ID --overwrite`.

**Expected.** the recorded mode and mtime, as without the link, or a named failure.

**Got.** exit 0 and empty standard error. The file stays 0666 with its present mtime.

**Runs.** 2 of 2; 1 control passed.

**Cause.** inferred. internal/fetch/destination/prepare.go:123 skips the correction for a hard-linked file,
to protect its other name, but still marks the file as present.

**Same mistake elsewhere.** `finishDirectory` in internal/fetch/destination/directory.go ignores a permission error
from `setAttributes` (not run).

**Fix.** Such a file is fetched again into a new inode, so its other names keep their attributes. A directory of
another user still keeps its attributes silently: jobs of several users may share an output directory.

**Test.** `TestOverwriteCorrectsAHardLinkedFileAndNotItsOtherName`, which fails without the fix, and
`test/reproductions/wrong/overwrite_keeps_mode_of_hard_linked_file.py`.

**Regression test.** `testOverwriteCorrectsHardLinkedFile` in `test/regressions`.
