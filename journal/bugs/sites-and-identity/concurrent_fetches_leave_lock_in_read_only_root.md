# Concurrent fetches of a read-only collection leave a lock file in the result

**Found by** an independent test of the clients (a model).

**Trigger.** plain use without root. Several jobs fetch a collection whose root has mode 0555 into one directory.
Depends on timing.

**Expected.** exactly the collection's files.

**Got.** every fetch exits 0, and `.fedstore-*.lock` stays in the read-only directory. The content is correct.

**Runs.** 2 of 2, within 7 rounds; 1 control (mode 0755, 60 rounds) passed. A random load met it 9 times.

**Cause.** inferred. internal/fetch/destination/lock.go, the unlock function of `LockFiles`, ignores EACCES
after another fetch has restored the mode, and so does `removeStaleFile` in the final sweep.

**Same mistake elsewhere.** `removePartial` in read-only subdirectories; later fetches should not remove the file
either (not run).

**Fix.** Lock files and stale partial files are removed through `withOpen`, which makes the directory writable
again. The same fetch restores the mode afterwards.

**Test.** `TestLockFileIsRemovedAfterAnotherFetchHasFinishedTheDirectory`, which fails without the fix, and
`test/reproductions/other/concurrent_fetches_leave_lock_in_read_only_root.py`.
