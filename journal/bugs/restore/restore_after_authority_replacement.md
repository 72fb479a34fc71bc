# `core restore` exits 0 at a site whose authority changed after the backup, and no site serves

**Found by** an independent test of backup, restore and upgrade (a model).

**Trigger.** rare fault. `core backup`; `site replace-authority` at site02, with approvals and `--install`; all
cores stop and are reset; `core restore` at site02; start the cores.

**Expected.** the federation serves again, or the restore is refused.

**Got.** exit 0. The other cores copy the restored directory, which has site02's old authority, and then refuse
their only voter. Fetch still exits 4 after 70 s. `status` reports only a missing majority. Repeating the
replacement fails, because `site approve` needs a majority. A second restore at another site was not tried.

**Cause.** The restored directory had the site's old authority.

**Fix.** Authorities and addresses come from the newest [cached directory](../../decisions/restore-witnesses.md).

**Tests.** `TestRestoreTakesRestrictionsFromCachedRegistries`,
`test/reproductions/hang/restore_after_authority_replacement.py`.
