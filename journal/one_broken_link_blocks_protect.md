# One cut link blocks a site's `protect`, because its core never answers unavailable

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. Cut the one link between a site and the `durability` (or `access`) leader, and commit
any entry there.

**Expected.** commands fail over to another core, as `cat` does after 10 s.

**Got.** `protect`, `snapshot list` and `unprotect` wait for the whole `--timeout`, and exit 4 with "no core
answered". So did `disk list` and `stripe list`. With the default 60 s, one `protect` still ran after 150 s. With
the site's core killed too, the three succeed.

**Runs.** 3 of 3; 1 of 1 controls passed.

**Probable cause.** `WaitLinearizable` and `WaitApplied` have no deadline in internal/server/core/durabilityservice
(service.go:130,152,173,242, snapshot.go:71,94,193, retention.go:43). The core passes health checks, so the client
stays. Inferred; the control supports it.

**Same mistake elsewhere.** the stores' calls use the same functions (not run).

**Status: open.** No fix has been tried yet. Suggested: bound each wait and return `Unavailable`, as catalog's
`maxConsensusWait` does.

**Test.** `test/reproductions/hang/one_broken_link_blocks_protect.py`, an expected failure.
