# On SMB1, an excluded file is shared if it is replaced while it is open

**Found by** reading, with [the other file systems](replaced_open_file_bypasses_exclusion.md).

**How it showed.** It was not run. Linux's `CIFSSMBRenameOpenFile` names such a file `cifs%x`, after a 16-bit message ID, and no exclusion
of the former name matches that.

**Cause.** The name is also an ordinary one, such as `cifs2024`, so scans did not skip it.

**Fix.** On a mount with `CIFS_SUPER_MAGIC`, a regular file with such a name fails by name, and is not indexed. Skipping it silently would let
a `protect` exit 0 without an ordinary file.

**Cost.** On SMB1, an ordinary file with such a name must be renamed to be saved. An entry that an earlier release indexed stays.

**Test.** `TestFileThatMayBeUnlinkedOnSMB1FailsByName`, which replaces the check of the mount's type. No SMB1 mount was run.
