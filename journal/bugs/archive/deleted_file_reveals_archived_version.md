# The deletion of a replacement revealed the archived version

**Found by.** An independent test, with the script `deleted_file_reveals_archived_version.py`.

**Symptom.** A reader without `--with-snapshots` got a version that had been anonymized before the grant.

**Cause.** Nothing recorded that the version was replaced.

**Fix.** From version 5 on, the shard stores the last hash of each path with an archive, and the resolver shows only that version. See [the decision](../../decisions/archive.md).

**Cost.** One key in the shard for each archived path that changes or is deleted.

**Test.** `TestReaderGetsNoArchivedVersionThatWasReplaced`.
