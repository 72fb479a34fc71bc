# `core restore` exits 0 at a site whose authority changed after the backup, and no site serves

**Found by** an independent test of backup, restore and upgrade (a model).

**Trigger.** rare fault. `core backup`; `site replace-authority` at site02, with approvals and `--install`; all
cores stop and are reset; `core restore` at site02; start the cores.

**Expected.** the federation serves again, or the restore is refused.

**Got.** exit 0. The other cores copy the restored directory, which has site02's old authority, and then refuse
their only voter. Fetch still exits 4 after 70 s. `status` reports only a missing majority. Repeating the
replacement fails, because `site approve` needs a majority. A second restore at another site was not tried.

**Runs.** 3 of 3; 2 of 2 controls (backup after the replacement) passed.

**Probable cause.** internal/cli/recovery/restore.go:198 and internal/state/access/membership/restore.go:27 never
compare the backup's authority with the restoring core's. Inferred; site02's administrator gets "was not issued by
the certificate authority of site02".

**Same mistake elsewhere.** the revoked authority is the directory's again (like K15); neither the runbook nor the
restore's output names `replace-authority`.

**Status: open.** No fix has been tried yet. Suggested: refuse the restore, or carry newer authorities over from the
cached directory.

**Test.** `test/reproductions/hang/restore_after_authority_replacement.py`, an expected failure.
