# A protect hangs after archived files are excluded

**Found by** an independent test (a model).

**Symptom.** With 30,000 excluded archived files, each `protect` exited 4 and kept a CPU busy.

**Cause.** The comparison sought each path of the last snapshot without an end, and each seek resolved all later hidden records.

**Fix.** The seek ends at the next path of the snapshot, so a page does only its own work. The cursor remembers its last range of
hidden records, which serves its other callers, and skips an excluded directory whole.

**Cost and limits.** A seek without an end still reads, once and without reporting progress, a run of records that a pattern such
as `*.tif` hides one by one.

**Tests.** `TestSeeksResolveEachExcludedRecordOnce`, `protect_hangs_after_excluding_archived_files.py`.
