# Reads fill both metadata disks with audit records, and the core exits without a warning

**Found by** an independent test of size and load (a model).

**Trigger.** plain use. Fetch the same files repeatedly. The script uses tmpfs metadata disks of 96 MiB and 2,000
paths of 3 KB.

**Expected.** the log is bounded, or `status` warns before the disks fill.

**Got.** the log fills both disks together, at 93 MB. The core exits with "no space left on device", and `status`
has no warning. Fetches continue through the other sites. Each origin read costs its path plus 2 bytes, on each
disk.

**Runs.** 2 of 3; in the other, `status` warned only once the disks were full, which the script now ignores. 2
controls passed.

**Probable cause.** internal/server/core/audit/audit.go:118 (`Append`) has no quota, compression or expiry, and
shares the disks with the Raft log. internal/server/core/catalog/authorize.go records each origin read's full path.
Confirmed by the sizes and the core's log.

**Same mistake elsewhere.** the runbook "The metadata disks are full" does not mention `audit/`.

**Status: open.** No fix has been tried yet. Suggested: warn about free space on metadata disks, reserve room for
Raft, and compress or archive closed segments.

**Test.** `test/reproductions/hang/audit_log_fills_metadata_disks.py`, an expected failure.
