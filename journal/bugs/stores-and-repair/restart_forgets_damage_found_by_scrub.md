# A restart forgets damage that the scrub found, and `status` shows full margin

**Found by** an independent test of stores and repair (a model).

**Trigger.** rare fault. The scrub finds a flipped bit while the store cannot write (EFBIG, handled like a full
disk), and `status` warns `correction_failed`. The store restarts and can write again. Then two sites and one disk
are lost.

**Expected.** the correction is retried, or the warning stays.

**Got.** the warning disappears, the fragment stays corrupt, and `status` shows full margin. After the promised
failure `fetch` exits 4. The next scrub is by default 14 days later.

**Runs.** 2 of 2; 1 of 1 control passed.

**Cause.** internal/server/store/scrub.go:203 ignores the failure, and :163 advances the persistent
position; the retries in correction.go are only in memory. Reconciliation reads no cells. Inferred from the code.

**Same mistake elsewhere.** damage that a read or `fsck` queued, and corrections that failed for lack of a core
(inferred).

**Fix.** The store writes its queued corrections and retries to the state file `pending-corrections` within a
second, and always before a scrub position. That covers damage found by reads and `fsck` too. A failed correction
also gives its disk a new attachment ID, so the core counts the disk as unconfirmed, and no reconciliation confirms
it until the retry succeeds. A correction that ends in a conflict is now retried instead of dropped. Reporting the
group as damaged was rejected: that starts a repair across sites for a lack of space. The cost is that all groups on
that disk give no margin meanwhile.

**Test.** `TestUncorrectedDamageGivesNoMarginAndSurvivesARestart`, which fails without the fix, and
`test/reproductions/loss/restart_forgets_damage_found_by_scrub.py`.
