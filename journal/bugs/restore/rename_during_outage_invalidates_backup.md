# A rename while one store was down made the last `core backup` lose the file

**Found by.** An independent test of the changes to copies and projects (a model).

**Symptom.** The renamed file was uploaded again, and its first stripe was deleted within 15 s. After a restore of the
backup, the copy was lost. The fix of `file_linked_to_degraded_blob_is_lost` introduced this.

**Cause.** The replacement of a blob marks its old stripes as holding garbage, and such stripes did not wait for the
last exported backup, because deleted data must leave within 7 days.

**Fix.** The mark records whether every lost reference was only saved again in the same region. Such a stripe waits for
an export that precedes its mark, also if a compaction replaces it later. That export expires before the deadline of any
later deletion. A re-save no longer counts as an erasure for the collection's merged stripes either.

**Cost.** The old stripe takes space for up to 7 days, or until the next `core backup`.

**Test.** `TestResavedStripeStaysForTheLastExportedBackup`.
