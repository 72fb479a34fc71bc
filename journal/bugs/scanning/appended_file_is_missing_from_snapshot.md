# A file that is only appended to fails `protect` as "being rewritten" (regression of 1e8dbba)

**Found by** an independent test of scans, fetches and stores (a model).

**Trigger.** plain use. A job appends to a log without a pause during `protect` or `publish`.

**Expected.** the file is saved up to its scanned length, with a warning.

**Got.** `protect` exits 5, "it was being rewritten during the scan", and does not save the file. `publish` exits 0
and skips it.

**Runs.** with two logs, 7 of 20 protects (buffered writes) and 4 of 20 (O_DIRECT); 10 of 48 publishes. cbb6760: 0
of 20 and 0 of 48. The control passed.

**Cause.** inferred. internal/server/agent/scan/stable.go: `adoptLength` advances `f.stat` to the present
size and stats again microseconds later. A write sets mtime and ctime before it extends the size, so
`getCheckedStat` sees a new ctime with an equal size, and returns `errUnstable` in the last attempt. Earlier,
`f.stat` was a tick old, so the size was always greater.

**Same mistake elsewhere.** every later `checkStat` of that attempt; `project add` and `project update` use the same
scan (not run).

**Fix.** In the last attempt, a file with new times and the same size is examined again for up to 200 ms. If it has
grown by then, the double hash and the comparison of its tail decide as for any growth.

**Test.** `TestAppendThatHasSetItsTimesButNotItsSizeIsGrowth`, which fails without the fix, and
`test/reproductions/other/appended_file_is_missing_from_snapshot.py`.
