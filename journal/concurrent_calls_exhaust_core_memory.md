# One user's concurrent `AddItems` calls crash a core that has 6 GB

**Found by** an independent test of size and load (a model).

**Trigger.** plain but heavy use. One Go client adds 8,192 files of 127-byte paths to 1,000 projects at once, with
`SkipScan`. The core has `RLIMIT_DATA` 6 GB.

**Expected.** calls wait or fail as unavailable.

**Got.** "fatal error: runtime: out of memory" at 5.9 GB resident. Each request has only 1 MiB. Without `SkipScan`
the core reached 5.6 GB and survived (one run).

**Runs.** 2 of 2; 1 control passed at 649 MB.

**Probable cause.** internal/network/transport/limits.go:44 admits 1,024 calls per principal and bounds no bytes.
Each call then holds its selectors, staged commands and their copies (internal/server/core/catalog/selector.go:63,
stager.go; internal/consensus/proposal.go:66). The crash is confirmed; the split of the memory is inferred.

**Same mistake elsewhere.** `RemoveFiles` and `Fetch` with `Paths` carry 1 MiB too (not run). The limit is per
principal, so users add up. The operator's guide gives no memory size for a core.

**Status: open.** No fix has been tried yet. Suggested: admit catalog calls through a node-wide semaphore that is
weighted by request size.

**Test.** `test/reproductions/hang/concurrent_calls_exhaust_core_memory.py`, an expected failure.
