# Concurrent `unprotect` commands for one path restart each other

**Open.**

**Found by** an independent test of [an earlier fix](refused_unprotect_releases_copy_later.md) (a model).

**How it shows.** 100 concurrent `unprotect` commands for one path, with round trips of 80 ms, take 62 s, and 8 or 9 exit 4. They took 2.7 s
in an earlier build, and take 2.0 s for distinct paths. No data is affected.

**Cause** (from reading the code). That fix orders the attempts by path alone, so each completion makes the other commands stale.

**No fix was built.** The marks could also name the client's command. The earlier fix stays, since without it a refused command can
release a copy.

**Test.** `test/reproductions/hang/parallel_unprotects_restart_each_other.py`, which is expected to fail.
