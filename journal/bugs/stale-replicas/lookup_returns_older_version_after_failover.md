# A lookup returns an older version after a failover (open)

**Found by** an independent test, with the script `lookup_returns_older_version_after_failover.py`.

**Symptom.** A profile's `stat` shows a new version. Its core stops, and the next `stat` shows the previous one, from a partitioned replica.

**Cause.** `min_positions` has only the profile's own writes.

**Considered, not built.** Replies could carry the positions that they have read, which the profile then stores and sends. A reply that a leader has served would then keep
the client's lookups away from a lagging local replica, and raise the position again each time. That must be measured on full links first. A limit on the reply's staleness
needs no new field, but would end the lookups at a partitioned site, which are promised for an hour.

**Test.** The script, in `test/knownissues/wrong`.
