# A missing mount makes archived files missing

**Found by** an independent test (a model).

**How it showed.** `fetch --snapshot` exited 5 for archived files beneath an unmounted directory.

**Cause.** Every path beneath a failed one was recorded as missing.

**Fix.** An entry that only the archive has is missing only if it has failed itself.

**Tests.** `TestArchivedFilesBeneathAMissingMountStayInTheSnapshot`. Script: `missing_mount_drops_archived_files_from_snapshot.py`.
