# A mistaken restore deletes stripes of the earlier history

**Found by** an independent test (a model).

**How it showed.** The restored sites compacted a collection, and deleted the sources. After the return to the earlier history, its
archived files were unreadable.

**Cause.** Only fragments that the backup lacked were preserved. The earlier history references those that the backup has too.

**Fix.** From version 5, `CheckNotPreserved` keeps every stripe that precedes an unreleased restore as a replaced one. See [the
decision](../../decisions/unreleased-restore.md).

**Cost.** Compactions and narrowings of such stripes exit 4, and free no space, until `stripe approve-release`.

**Test.** `TestStripesOfAnEarlierHistoryStayUntilTheRelease`. The script is `mistaken_restore_deletes_archived_files.py`.
