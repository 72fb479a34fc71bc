# A later restore revives revoked profiles of an undone restore

**Found by** an independent test of the fixes to `core restore` (a model).

**Symptom.** Profiles of a mistaken restore were revoked after it was undone. They worked again after the restore of a
backup that had the revocation.

**Cause.** Servers recognized their generation by its distance above the directory's version, which the next restore
raises to a random index of the same range.

**Fix.** Under version 3, the directory lists the indexes that each restore has skipped. A generation among them counts
as 0, as does one more than 2^30 above the directory's version.

**Second fix.** Two restores drew first indexes that close about once in 1,000 times (calculated), and a backup of
version 1 or 2 recorded no skipped indexes. Cores and gateways now report the undone history that they had followed, and
a restore begins above it. It records the skipped indexes under every version; `Apply` only copies them. A restored
federation of three cores of cbb6760 and two of this release reported no mismatch (one run).

**A wrong guess.** The site's gateway is no sure witness: in one run it had never cached the undone directory.

**Still open.** If no node that followed the undone restore answers, the chance of 1 in 1,000 remains. Two restores
that know nothing of each other can only draw at random, from a range that exact JSON numbers bound.

**Tests.** `TestLaterRestoreKeepsUndoneGenerationsCleared`, `TestSiteReturnsFromAMistakenRestore`,
`TestRestoreOfAnyVersionSkipsTheGenerationsOfAnUndoneRestore`,
`test/reproductions/access/restore_revives_credentials_of_undone_restore.py`, and
`TestRestoreThatIsUnawareOfAnUndoneOneMayReuseItsIndexes`, an expected failure.
