# `audit` exits 0 without a site's records after it returns from an old image

**Found by** an independent test of recorded histories (a model).

**Trigger.** ordinary fault. Image all disks of the owner's site. A member and the owner read files, and the owner
runs `unprotect`. Five seconds later the site is killed and starts from the image.

**Expected.** exit code 5. docs/runbooks.md:110 says that `audit` reports the loss, also for a disk restored from a
backup.

**Got.** exit code 0 without 16 of 26 records, among them the member's origin reads and the `unprotect`, which
remains in effect.

**Runs.** 2 of 2; 1 of 1 control passed.

**Cause.** internal/server/core/audit/inventory.go:27. The only evidence of a loss is on the site's own
disks, and is reverted with the log. Inferred.

**Same mistake elsewhere.** the gateway's `s3-versions/` record is also only local (not run).

**Fix.** A core reports the size of its current segment to all other cores, at most five times a second, and they
store it. It asks for those sizes when it starts and adds them to its inventory, so `audit` exits 5. Until another
site has answered, `audit` exits 4. Sizes in the Raft log would have made reads write to it, and needed an
activation. A rolled-back Raft log is no evidence, because reads do not advance it. A read waits for the first
acknowledgement unless one is less than a second old. The cost is one round trip to the nearest site for the first
read after an idle second; it was not measured. Waiting in every read would add that to all of them. What remains: a
loss is not noticed if all lost reads came within a second of the image and the site failed before their report
left, or if no other site acknowledges for a second, after which reads go on so that a sole voter still serves. The
records are reported as lost, not recovered. [A later fix](read_is_served_before_its_report.md) makes every read wait.

**Test.** `TestSiteOnAnOldImageKnowsThatItsLogsLackRecords`, which fails without the fix, and
`test/reproductions/wrong/audit_omits_reads_after_site_image.py`.
