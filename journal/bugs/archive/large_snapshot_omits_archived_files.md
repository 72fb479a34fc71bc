# A large snapshot omits archived files, or has them beneath a link

**Found by** an independent test (a model).

**How it showed.** With over 20,000 files, a link was created at the path of an archived directory and removed again. Both snapshots
were complete and wrong.

**Cause.** Only the paths that the scan had changed were compared, but such a change hides or reveals the archived versions beneath it.

**Fix.** The core compares the whole tree if a candidate has changed between directory and file or link.

**Cost.** One more lookup for each candidate.

**Tests.** `TestIncompleteScans/hidden`. Script: `large_snapshot_omits_archived_files.py`.
