# A metadata disk of another site of the same federation is overwritten

**Found by** an independent test of recent fixes (a model).

**How it showed.** A site started once with another site's disk at its second metadata path, and rebuilt its mirror on it. With that disk
back, the other site's core could exit and ask for `core reset`.

**Cause.** The fix of `foreign_metadata_disk_overwrites_site` compares only federations. One disk does not reveal its site: credentials are
sealed, and the mirror's label names none.

**Fix.** A running node records its site in the file `state/.site` of each state directory, which has a checksum and which no release
mirrors. With a directory of another site, a node uses none of its state and does not start.

**Limit.** A disk on which no node of this release has run names no site.

**Tests.** `TestStateDirectoryOfAnotherSiteIsRefused`, `test/reproductions/other/other_site_metadata_disk_is_overwritten.py`.

**Regression test.** `testDiskOfOtherSiteIsUntouched` in `test/regressions`.
