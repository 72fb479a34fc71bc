# A site that is admitted again after a restore loses its revocations

**Found by** an independent test of the operator's tools (a model).

**Trigger.** rare fault, on main at d403819. A site joins after the backup and runs `site create-admin
--revoke-others`. Restore with a current replica, and repeat the admission, which keeps the site's authority.

**Expected.** the stolen profile stays refused.

**Got.** it downloads all metadata with `core backup`.

**Runs.** 6 of 6 that finished their set-up; 2 of 2 controls passed.

**Probable cause.** membership.CarryOver visits only the backup's sites, and addSite starts without revocations.

**Same mistake elsewhere.** that site's revoked users, agents and nodes (not run).

**Status: open.** No fix has been tried yet. Suggested: carry later sites over whole (they were approved; this also
spares the readmission), or have `site join` submit the revocations of its cached directory, or use a new authority.

**Test.** `test/reproductions/access/readmission_revives_revoked_administrator.py`, an expected failure.
