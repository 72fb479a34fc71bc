# An overwritten original takes its archived version out of the listing

**Found by.** An independent test (a model), with the script `overwritten_original_removes_archived_file.py`.

**Symptom.** After `shred` or `truncate`, and then `rm`, listings and mirrors lacked the file, with exit code 0.

**Cause.** The overwritten content counts as a replacement, [since it may be a redaction](deleted_file_reveals_archived_version.md).

**Fix.** The owner and the readers of snapshots list and read the version. The owner's restore names it and fails. Another reader's mirror keeps it.
See [the decision](../../decisions/archive.md), which first took a fix for impossible.

**Cost.** Two optional fields. For a mirror whose user reads no snapshots, the core looks up each archived path without an original once more, which was
not timed. Such a mirror keeps an unredacted file that it fetched before a redaction, unless it is refreshed before the redacted file's deletion.
The owner's plain `fetch` of the directory fails until the version is brought back, excluded or released.

**Remaining.** Other readers, projects and later snapshots lack the version until the owner brings it back. A mirror that is refreshed between the
overwrite and the deletion takes the overwritten content. Two later bugs followed from this fix: [restores by other clients](restore_by_s3_or_earlier_client_undoes_redaction.md)
and [mirrors that still deleted the file](mirror_deletes_replaced_archived_file.md).

**Tests.** `TestShreddedArchivedFileStaysForSnapshotReadersAndInMirrors`, `TestMirrorDeletesTheDeletedReplacementOfAnArchivedFile`.
`TestRepublishDoesNotShowAReplacedArchivedVersion` and `TestOnlyUnprotectArchivedEndsTheHold` asserted the absence in the owner's listing, and now do
so in a reader's.
