# A republish served a replaced archived version

**Found by.** An independent test, with the script `republish_serves_replaced_archived_version.py`.

**Symptom.** Until the scan had reached the path, a reader got the version before a redaction.

**Cause.** The empty index hid no archive record.

**Fix.** The [last hash](deleted_file_reveals_archived_version.md) outlives an `unpublish`. For a file that is replaced while unpublished, a reader
without `--with-snapshots` is refused every archived version until the first scan has ended.

**Test.** `TestRepublishDoesNotShowAReplacedArchivedVersion`, `TestCollectionReaderGetsNoArchivedVersionUntilARepublishHasScanned`.
