# Concurrent `unprotect` commands for one path restart each other

**Found by** an independent test of [an earlier fix](refused_unprotect_releases_copy_later.md) (a model).

**How it shows.** 100 concurrent `unprotect` commands for one path, with round trips of 80 ms, take 62 s, and 8 or 9 exit 4. They took 2.7 s
in an earlier build, and take 2.0 s for distinct paths. No data is affected.

**Cause** (from reading the code). That fix orders the attempts by path alone, so each completion makes the other commands stale.

`TestCommandOrder` also failed in a full test run, where one release made the next of the same path stale.

**Fix.** The mark of a completion also names the client's command, as one of 4,096 buckets, since marks are never deleted. A client of an
earlier release has no command ID, so only the retry's fence stops its earlier attempts.

**Tests.** `TestCompletedReleaseDoesNotMakeAnotherCommandStale`, and the script `parallel_unprotects_restart_each_other`.
