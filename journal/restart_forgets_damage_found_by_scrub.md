# A restart forgets damage that the scrub found, and `status` shows full margin

**Found by** an independent test of stores and repair (a model).

**Trigger.** rare fault. The scrub finds a flipped bit while the store cannot write (EFBIG, handled like a full
disk), and `status` warns `correction_failed`. The store restarts and can write again. Then two sites and one disk
are lost.

**Expected.** the correction is retried, or the warning stays.

**Got.** the warning disappears, the fragment stays corrupt, and `status` shows full margin. After the promised
failure `fetch` exits 4. The next scrub is by default 14 days later.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/server/store/scrub.go:203 ignores the failure, and :163 advances the persistent
position; the retries in correction.go are only in memory. Reconciliation reads no cells. Inferred from the code.

**Same mistake elsewhere.** damage that a read or `fsck` queued, and corrections that failed for lack of a core
(inferred).

**Status: open.** No fix has been tried yet. Suggested: persist the retries with the scrub state, or never save a
position beyond a pending one.

**Test.** `test/reproductions/loss/restart_forgets_damage_found_by_scrub.py`, an expected failure.
