# A replaced authority's approval still releases preserved fragments

**Found by** an independent test of the runbooks (a model).

**Trigger.** plain use after a restore. site02 runs `stripe approve-release`. Its authority is replaced, as after a
theft. Two other sites approve.

**Expected.** two of three approvals. The runbook says that the site's "pending approvals are void".

**Got.** `released` is true, and all 15 preserved fragments are deleted, which cannot be undone.

**Runs.** 3 of 3; 2 controls passed.

**Probable cause.** `ListApprovals` (internal/state/durability/restore_release.go:20) checks only an approval's age
and its site's eligibility. `replaceAuthority` (internal/state/access/membership/approval.go:172) cannot reach the
durability group. Confirmed by reading.

**Same mistake elsewhere.** `transfer_approval_survives_authority_replacement`, which names this case as not run.

**Status: open.** No fix has been tried yet. Suggested: store a hash of the site's authority with each approval, and
pass the current hashes in `ApprovalRule`.

**Test.** `test/reproductions/access/release_approval_survives_authority_replacement.py`, an expected failure.
