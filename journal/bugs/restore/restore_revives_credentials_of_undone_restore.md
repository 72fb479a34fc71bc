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

**What remained.** If no node that followed the undone restore answered, the chance of 1 in 1,000 stayed. Two restores
that know nothing of each other can only draw indexes at random, from a range that exact JSON numbers bound.

**Final fix.** From version 4 on, each restore draws a 128-bit ID, which credentials carry beside their generation. The
directory lists the ancestors with their restored indexes, so validity no longer depends on the distance of two indexes.
Credentials of an undone restore are now refused outright, instead of counting as generation 0. The index rule remains for
credentials without an ID: those of restores before version 4, and readers as an agent of 6960906 names them.

**Tests.** `TestCredentialsAreValidOnlyInTheRestoredPartOfTheirHistory`, `TestCredentialsEndWithTheirPartOfTheHistory` and
`TestLaterRestoreKeepsUndoneGenerationsCleared`.
