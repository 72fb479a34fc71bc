# The undoing of a release reveals an archived version that was redacted

**Found by** a tester (a model), with the script `undone_release_shares_redacted_archived_version.py`. 359f116d has it too.

**Symptom.** After `unprotect --archived`, a redaction, a deletion and `unprotect --undo`, plain readers got the earlier content as current.

**Cause.** The shard stores a path's [last hash](deleted_file_reveals_archived_version.md) from its first change with an archive, and a released path had no archive record.

**Fix.** The core also names the changes of paths with a copy whose archive an undo can restore. `Apply` is unchanged.

**Cost.** In a collection that has ever had an archive, each change of a path without one reads the copies of that path. It was not timed.

**Test.** `TestUndoOfAReleaseRevealsNoVersionThatWasReplacedMeanwhile` fails without the fix. The script holds.
