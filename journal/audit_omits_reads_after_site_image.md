# `audit` exits 0 without a site's records after it returns from an old image

**Found by** an independent test of recorded histories (a model).

**Trigger.** ordinary fault. Image all disks of the owner's site. A member and the owner read files, and the owner
runs `unprotect`. Five seconds later the site is killed and starts from the image.

**Expected.** exit code 5. docs/runbooks.md:110 says that `audit` reports the loss, also for a disk restored from a
backup.

**Got.** exit code 0 without 16 of 26 records, among them the member's origin reads and the `unprotect`, which
remains in effect.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/server/core/audit/inventory.go:27. The only evidence of a loss is on the site's own
disks, and is reverted with the log. Inferred.

**Same mistake elsewhere.** the gateway's `s3-versions/` record is also only local (not run).

**Status: open.** No fix has been tried yet. Suggested: record segment sizes in `access` periodically, off the read
path; or have a core that learns that its log was rolled back record a gap.

**Test.** `test/reproductions/wrong/audit_omits_reads_after_site_image.py`, an expected failure.
