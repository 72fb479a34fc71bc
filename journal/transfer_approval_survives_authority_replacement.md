# A transfer approval of a replaced authority still counts

**Found by** an independent test of the list of promises (a model).

**Trigger.** plain use. An administrator of site02 approves `transfer` of a disabled owner's collection. Other sites
approve `site replace-authority` for site02, as after a theft. One further site approves the transfer.

**Expected.** exit 3, with one of two approvals. The runbook says that from the last approval all the site's
"pending approvals are void".

**Got.** exit 0. The owner changes, and the new owner reads the data. `site requests` does not list the surviving
approval.

**Runs.** 4 of 4 (5 and 7 sites); 2 controls passed.

**Probable cause.** `replaceAuthority` (internal/state/access/membership/approval.go:172) deletes only the
membership approvals. internal/state/access/sharing/transfer.go:105 still counts those in `tableApproval`. Confirmed
by reading; an expulsion approval and an invitation were voided in the same run.

**Same mistake elsewhere.** `stripe approve-release` keeps its approvals in the durability group
(internal/state/durability/restore_release.go); not run. `create-admin --revoke-others` leaves all approvals, and no
command withdraws one.

**Status: open.** No fix has been tried yet. Suggested: record the log index of a site's last authority replacement,
and ignore earlier approvals.

**Test.** `test/reproductions/access/transfer_approval_survives_authority_replacement.py`, an expected failure.
