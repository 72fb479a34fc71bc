# `audit` exits 0 without a read that a rollback lost

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. Image both metadata disks of a site; `cat` a file; kill the site at once; start it from the
images.

**Expected.** exit code 5, as when the kill follows after 3 s.

**Got.** exit code 0, without any record of that read.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** internal/server/core/audit/audit.go:159-161 saves the inventory only with a segment's first
record, and then every second. Inferred; the control agrees.

**Same mistake elsewhere.** an image of all disks loses records without bound (audit_omits_reads_after_site_image).

**Fix.** Other cores learn the segment's size before the read is served; see
[read_is_served_before_its_report](read_is_served_before_its_report.md) for the cost and the remaining window. Syncing the inventory with each batch would not have covered an image of all
disks.

**Test.** `TestSiteOnAnOldImageKnowsThatItsLogsLackRecords`, which fails without the fix, and
`test/reproductions/wrong/audit_omits_last_second_after_rollback.py`.

**Regression test.** `testAuditReportsRollbackAfterRead` in `test/regressions`.
