# A leftover partial file blocks deletions among originals

**Found by** an independent test of [the fix for starting restores](restore_before_first_complete_file_deletes_index.md), which had caused it:
`partial_file_blocks_deletions_among_originals`. `protect` exited 1 after the deletion of a collection's first 4,096 files.

**Cause.** The search for an original ended after that many records, and a partial file then counted as the start of a restore.

**Fix.** If a restore seems to be starting, the search covers all records. **Test.** `TestPartialFileAmongOriginalsWithholdsNoDeletion`.
