# A prune times out after it has pruned

**Found by** an independent test (a model).

**Symptom.** With 400 files of 256 versions, `snapshot prune` exited 4 without its report.

**Cause.** `listRanges` decoded all entries of a path for each copy, and a page, after which progress is reported, ended only
after 65,536 paths.

**Fix.** The ranges of a path are read once and sorted by hash, which also serves `ls --versions` and `audit`. Every page of a
tree also ends after 32 MiB of work.

**Cost and limits.** None measured.

**Tests.** `TestPruneForecastReadsEachVersionOnce`, `prune_times_out_after_pruning.py`.
