# A restore with `--overwrite` exits 0 and leaves a hard-linked file's wrong mode and mtime

**Found by** an independent test of the clients (a model).

**Trigger.** plain use. An existing file has the right bytes, mode 0666 and a second hard link, as after `cp -al`.
The snapshot recorded 0600. Run `fetch --snapshot ID --overwrite`.

**Expected.** the recorded mode and mtime, as without the link, or a named failure.

**Got.** exit 0 and empty standard error. The file stays 0666 with its present mtime.

**Runs.** 2 of 2; 1 control passed.

**Probable cause.** inferred. internal/fetch/destination/prepare.go:123 skips the correction for a hard-linked file,
to protect its other name, but still marks the file as present.

**Same mistake elsewhere.** `finishDirectory` in internal/fetch/destination/directory.go ignores a permission error
from `setAttributes` (not run).

**Status: open.** No fix has been tried yet. Suggested: replace such a file with a new inode, or fail it by name.

**Test.** `test/reproductions/wrong/overwrite_keeps_mode_of_hard_linked_file.py`, an expected failure.
