# One link that is cut during the scan hangs `protect` until it heals, whatever its `--timeout`

**Found by:** an independent test of the order of commands and of membership changes (a model).

**Promise.** A command fails over, or ends at its timeout. The fix of one_broken_link_blocks_protect (e29776c) is incomplete.

**Trigger.** Ordinary fault. The link between the owner's site and the `durability` leader is cut after `protect` has
opened its stage, which is at any time during its scan.

**Expected.** It fails over. In the control, where the cut precedes the command, it exits 0 after 15 s.

**Got.** `protect --timeout 20s` neither ends nor prints anything for the 70 s of the cut, and exits 0 two seconds
after the heal. It holds the collection's lock: under load, `publish`, `project add` and other protects of that
collection waited 76 s, past their timeout of 60 s.

**Runs.** 2 of 2 at 3cb4691, and once each under load and in a diagnostic run; 1 of 1 control passed.

**Cause.** Each attempt of `StageScan` made a new connection, which had no record of the last failure and so chose
the same core. That core sent its comparison before its proposal failed, and each repeated message counted as
progress.

**Fix.** The attempts share a connection. After three attempts that get no further, their messages no longer count,
so `--timeout` applies if every core fails that way.

**Test.** `TestStagingFailsOverFromACoreThatRepliesBeforeItFails`, `TestStagingThatKeepsFailingStopsCountingAsWork`
and `test/reproductions/hang/link_cut_during_scan_hangs_protect.py`.
