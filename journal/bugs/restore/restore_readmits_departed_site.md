# A restore at a site that has left readmits it

**Found by** reading, as a sibling of
[restore_reverts_pledge_and_disk_removal](restore_reverts_pledge_and_disk_removal.md) (a model).

**How it showed.** With `--without-site` for the members, which do not answer such a site, the restore exited with
code 0 and printed "site site06 has left". 45 s later, the core of a member still had no metadata.

**Cause.** The restore made its own site a member whatever its state, without the approvals that a return needs.

**Fix.** It exits with code 3 at a site that has left.

**Tests.** `TestRestoreDoesNotReadmitASiteThatHasLeft`, `test/reproductions/access/restore_readmits_departed_site.py`.
