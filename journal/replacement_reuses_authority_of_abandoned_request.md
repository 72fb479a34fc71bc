# `site replace-authority` installs a key that the stolen disks already hold

**Found by** an independent test of the list of promises (a model).

**Trigger.** rare fault. An administrator once runs `site replace-authority`, as in a drill, and nobody approves it.
Later the gateway's disks are copied, and the site follows the runbook for a theft.

**Expected.** disks from before the replacement give no valid credential.

**Got.** the command prints the old request, with no notice. After the approvals, `--install` on the copied disks
creates an administrator's profile, which issues a user's token.

**Runs.** 2 of 2; 2 controls passed.

**Probable cause.** `requestAuthority` (internal/cli/setup/authority.go:66) reuses any stored `next-authority`. It
never expires, and no command discards it. Confirmed by the control and by reading.

**Same mistake elsewhere.** none found.

**Status: open.** No fix has been tried yet. Suggested: generate a new authority in each run, and keep earlier
candidates only until `--install` sees which was approved. Or refuse, name the old request's date, and require
`--resume` or `--new`.

**Test.** `test/reproductions/access/replacement_reuses_authority_of_abandoned_request.py`, an expected failure.
