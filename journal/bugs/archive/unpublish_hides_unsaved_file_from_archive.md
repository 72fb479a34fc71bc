# An `unpublish` hid an unsaved file from the last step of `archive`

**Found by.** An independent test, with the script `unpublish_hides_unsaved_file_from_archive.py`.

**Symptom.** `archive` exited 0 without naming a file that had appeared.

**Cause.** The step read its pages from an index that the `unpublish` had emptied.

**Fix.** Each page checks the incarnation. After the last, the client requires the incarnation, root and exclusions of its last scan.

**Test.** `TestArchiveFailsIfItsCollectionChangesDuringTheLastStep`.
