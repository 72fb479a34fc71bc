# A running core never mirrors its metadata to disks that replaced its spares

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A single site replaced each fragment disk at a new path. Its two metadata disks then failed, 20 s apart,
and the replica was gone.

**Cause.** The mirror took its spares only when it opened, while it did drop those that were removed.

**Fix.** Each check of the mirror adds the usable spares that the configuration has gained. The record of admitted sites
had the same stale list, and reads the configuration too; that has no test.

**Tests.** `TestSparesThatAreAddedAfterOpenReplaceFailedRoots`,
`test/reproductions/loss/running_core_never_mirrors_to_replaced_disks.py`.
