# One cut link blocks a site's `protect`, because its core never answers unavailable

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. Cut the one link between a site and the `durability` (or `access`) leader, and commit
any entry there.

**Expected.** commands fail over to another core, as `cat` does after 10 s.

**Got.** `protect`, `snapshot list` and `unprotect` wait for the whole `--timeout`, and exit 4 with "no core
answered". So did `disk list` and `stripe list`. With the default 60 s, one `protect` still ran after 150 s. With
the site's core killed too, the three succeed.

**Runs.** 3 of 3; 1 of 1 controls passed.

**Cause.** The core obtained a read index from the voters that it reached, and then waited without a bound for
entries that only the leader sends. It passed health checks, so no client left it.

**Fix.** The bound is in `WaitApplied`, and so covers every handler: the wait fails as unavailable once the group
has had neither an entry nor a confirmation for 6 s. A proposal fails at once if the group is known to commit under
a leader that this core does not hear.

**Not built.** A timeout of 10 s per wait would be paid by each of a protect's calls, and would also end the wait
for a replica that is catching up.

**Cost.** Each call still spends 0.5 s at the stalled core.

**Test.** `TestStalledAccessGroupAuthorizesNoWriteAndFailsOver`, and
`test/reproductions/hang/one_broken_link_blocks_protect.py`.
