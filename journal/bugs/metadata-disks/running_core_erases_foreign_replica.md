# A running core erased the replica on another federation's metadata disk

**Found by** a developer (a model), while fixing `foreign_metadata_disk_overwrites_site`.

**How it showed.** Such a disk was mounted at the path of an absent metadata disk. Within 12 s, its replica was overwritten.

**Cause.** The mirror took any disk at one of its paths for a replacement.

**Fix.** Before it rebuilds a directory or removes its label, the core checks the federation and the site that the directory names. It
reports a foreign one as not in use. Its own backups omit that disk too.

**Limit.** The audit log and the gateway's version log do not make this check. That was read in the code, and not reproduced.

**Tests.** `TestCheckLeavesADiskOfAnotherOwnerUnchanged`, `test/reproductions/other/running_core_erases_foreign_replica.py`.

**Regression test.** `TestDiskOfAnotherFederationIsIgnored` in `test/regressions`.
