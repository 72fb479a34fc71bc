# After a second restore, the agent serves a file that was excluded after the backup

**Found by** an independent test of the last fixes (a model). It is a regression of 5d543cc.

**Trigger.** The federation was restored once. After the next backup the owner runs
`publish --exclude secret --remove-exclude raw`. That backup is restored without a surviving replica.

**Got.** `secret` is listed again, and a project's member reads it from the origin.

**Cause.** If the log indexes could not prove the removal of `raw`, the agent registered nothing: neither the added
exclusions nor a narrower region.

**Fix.** The agent registers the union of the exclusions and scans with it. `protect` still fails until the owner
publishes again. That alone would have ended the refusal at the agent's next restart, since the union then looks like
the owner's latest choice. So the agent leaves its record unchanged, and a registration from a later history than the
record does not prove that an exclusion is intended.

**Cost.** An agent whose record predates a restore asks for one `publish` if an exclusion was added without it since.

**Tests.** `TestAmbiguousRemovalKeepsAddedExclusions`,
`test/reproductions/access/second_restore_serves_excluded_file.py`.
