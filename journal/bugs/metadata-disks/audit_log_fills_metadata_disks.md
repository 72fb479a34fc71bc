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

**Cause.** internal/server/core/audit/audit.go:118 (`Append`) has no quota, compression or expiry, and
shares the disks with the Raft log. internal/server/core/catalog/authorize.go records each origin read's full path.
Confirmed by the sizes and the core's log.

**Same mistake elsewhere.** the runbook "The metadata disks are full" does not mention `audit/`.

**Fix.** Package `mirrorlog`, which stores the audit log and the gateway's version log, appends nothing to a disk
with less than a quarter of its size, or 1 GiB if that is less, free. A core without another disk refuses the read
as unavailable, and the client turns to another core; a gateway answers 503. The warning `metadata_space` appears
when the log can grow by less than that reserve or half its own size. No record is deleted. The cost: a site with
nearly full disks stops serving S3 earlier than before.

**Test.** `TestReadsLeaveTheReserveOfMetadataDisks`, which fails without the fix, and
`test/reproductions/hang/audit_log_fills_metadata_disks.py`.
