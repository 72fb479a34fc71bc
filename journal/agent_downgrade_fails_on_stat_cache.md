# An agent of 35c7da3 cannot publish with this release's stat cache

**Found by** an independent test of the documented limits (a model).

**Trigger.** plain use. Under federation version 2, this release's agent publishes a directory; the agent then goes
back to 35c7da3.

**Expected.** it works, or names the newer format.

**Got.** every `publish` exits 2: `path "" has 0 bytes, expected 1 to 8192`. The new file is not indexed. Under
version 1 the same downgrade works (1 run), so P152 holds.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/server/agent/update.go:122 adds directory records, the root's included, while
statcache/cache.go:29 keeps format version 1. Inferred.

**Same mistake elsewhere.** none found.

**Status: open.** No fix has been tried yet. Suggested: possible. Rename the cache to `cache-v2-*` before its first
directory record. The old agent then refuses it and says to delete it. A different prefix would let it simply hash
again.

**Test.** `test/reproductions/other/agent_downgrade_fails_on_stat_cache.py`, an expected failure.
