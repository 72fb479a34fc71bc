# A republish served a replaced archived version

**Found by.** An independent test, with the script `republish_serves_replaced_archived_version.py`.

**Symptom.** Until the scan had reached the path, a reader got the version before a redaction.

**Cause.** The empty index hid no archive record.

**Fix.** The [last hash](deleted_file_reveals_archived_version.md) outlives an `unpublish`.

**Test.** `TestRepublishDoesNotShowAReplacedArchivedVersion`.
