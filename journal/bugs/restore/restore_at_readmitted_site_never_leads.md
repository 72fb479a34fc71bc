# A restore at a site that was admitted again exits 0, and elects no leader

**Found by** the whole-system test.

**How it showed.** A mistaken restore lost site08's admission, which was repeated. A later backup of the first history was then
restored at site08. Every command failed with exit code 4.

**Cause.** By reading: the only voter had the site ID of the second admission, and the restored registry that of the first.

**Fix.** `core restore` refuses, and asks for another site.

**Test.** `TestSiteThatWasAdmittedAgainCannotRestoreItsEarlierAdmission`.
