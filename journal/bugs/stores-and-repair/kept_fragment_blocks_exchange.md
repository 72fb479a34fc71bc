# A kept fragment blocks the exchange that would rebuild its group

**Found by** an independent test of the fixes (a model). It is a regression of [b6002158](../regions/kept_fragment_escapes_narrowing.md).

**How it showed.** A group's site was lost, and its rebuild needed an exchange. A disk with an old fragment of that group was mounted
again at its former site. No exchange was planned in 100 s, and the stripe stayed degraded.

**Cause.** The store leaves that fragment's deletion queued until the group is available. `IsDeletionImminent` still expected every
online store to confirm its deletions soon, and no exchange is planned until then. Each waited for the other.

**Fix.** A deletion is not imminent while the current group is at another store and is unavailable or unconfirmed, which is the
store's own condition. The deferral for a removed disk uses the same predicate.

**Cost.** The planner cannot see whether the old file exists. If it does not, an exchange can start that a short wait would have saved.

**Tests.** `TestKeptFragmentDoesNotBlockAnExchange`, and `test/reproductions/hang/kept_fragment_blocks_exchange.py`.
