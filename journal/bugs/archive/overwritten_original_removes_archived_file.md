# An overwritten original takes its archived version out of the listing

**Found by.** An independent test, with the script `overwritten_original_removes_archived_file.py`.

**Symptom.** After `shred` or `truncate`, and then `rm`, listings and mirrors lacked the file.

**Cause.** The overwritten content counts as a replacement.

**Fix.** None is possible without revealing redacted files: see [the decision](../../decisions/archive.md). The script still fails. `archive` and the
guide name the case, `ls --versions` marks the version `R`, and `fetch --snapshot 0` makes it current again.

**Test.** `TestOwnerSeesAndRestoresAnArchivedFileThatWasTruncatedBeforeItsDeletion`.
