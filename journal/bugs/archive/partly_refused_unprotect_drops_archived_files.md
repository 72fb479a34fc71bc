# A partly refused `unprotect` dropped archived files from scheduled snapshots

**Found by.** A review of archives.

**Symptom.** `unprotect` of a directory refused its archived files and released the others. Later snapshots lacked both.

**Cause.** The exclusion from jobs covers a subtree.

**Fix.** Within an exclusion, the entry of an archived version or of its ancestor carries over. It claims no copy, so it cannot undo
`unprotect --archived`.

**Test.** `TestPartlyRefusedUnprotectLeavesArchivedFilesInScheduledSnapshots`.
