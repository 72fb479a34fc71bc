# One owner's long paths stop the deletion of released data for the whole federation

**Found by** an independent test of size and load (a model).

**Trigger.** plain use, extreme but valid paths. At least 2,048 copies with paths over about 8,150 bytes become due
together.

**Expected.** they, and other owners' released copies, are deleted after the retention period.

**Got.** the leader logs "a metadata command has 16863242 bytes; it must have 1 to 16777216" at every pass. That
batch stays first in the global queue, so another owner's released file is not deleted. `status` has no warning.
`unprotect deep:` of 2,300 such files exits 2 with the same message.

**Runs.** 2 of 2; 1 control (512 bytes) passed. With 4,096 bytes, deletion took over 80 s under load, without this
error.

**Probable cause.** internal/state/durability/release.go:14 assumes "at most 8 MiB", but 2,048 × 8,192 is 16 MiB.
internal/server/core/durabilityservice/expiry.go:68 and retention.go:176 bound only the count. Confirmed by the
messages.

**Same mistake elsewhere.** comments assume 4,096-byte paths at internal/server/agent/protect_listed.go:13,
protect/lookup.go:17 and internal/network/keyclient/client.go:28; those batches still fit.

**Status: open.** No fix has been tried yet. Suggested: also bound both batches by path bytes, as sweep.go does.
Skip a failing collection.

**Test.** `test/reproductions/hang/long_paths_stop_all_deletions.py`, an expected failure.
