# `audit` exits 0 without a read that a rollback lost

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. Image both metadata disks of a site; `cat` a file; kill the site at once; start it from the
images.

**Expected.** exit code 5, as when the kill follows after 3 s.

**Got.** exit code 0, without any record of that read.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/server/core/audit/audit.go:159-161 saves the inventory only with a segment's first
record, and then every second. Inferred; the control agrees.

**Same mistake elsewhere.** an image of all disks loses records without bound (audit_omits_reads_after_site_image).

**Status: open.** No fix has been tried yet. Suggested: possible. Save an upper bound before serving, or sync the
inventory with each batch. Cheaper: a core that finds its Raft log rolled back records a gap. A lost site's log
needs replication to another site.

**Test.** `test/reproductions/wrong/audit_omits_last_second_after_rollback.py`, an expected failure.
