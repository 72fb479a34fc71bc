# The grants of an unpublished collection cover the next directory with its name

**Found by** an independent test of grants on collections.

**Trigger.** `grant data bob@site02`, `unpublish data`, and later `publish OTHER_DIRECTORY --name data`, as the refusal of
another root advises.

**Expected.** Bob reads nothing of that directory unless its owner decides so.

**Got.** Exit code 0 without a message, and Bob read every file. `unpublish` and `publish --exclude` also named the
projects that still serve files, but not the grants that still cover the snapshots.

**Cause.** A name keeps its collection's ID, and so its grants, after `unpublish`.

**Fix.** While the collection has a grant, another root needs `--move`. Both commands name the readers of snapshots.

**Test.** `TestGrantsOfAnUnpublishedCollectionCoverNoOtherDirectory`.
