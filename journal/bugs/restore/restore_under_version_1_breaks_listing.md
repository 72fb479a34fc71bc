# A restore during an upgrade from 35c7da3 writes tombstones that its cores cannot read

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Version 1 was active, and a project's link had changed after the backup. After the restore, `ls` and
`fetch` at sites of 35c7da3 exited 1: "index value has 0 bytes".

**Cause.** The restore hid dropped items with tombstones, which need version 2.

**Fix.** Under version 1 it deletes those items. That version has no tags, and a restore changes no frozen project.

**Tests.** `TestRestoreUnderVersion1DropsAnItemWithoutATombstone`, and
`test/reproductions/other/restore_under_version_1_breaks_listing.py`.

**Since [a restore selects whole groups](../../decisions/restore-selection.md)**, that fix and its test are gone. A restore no longer drops items, so nothing is left to test.
