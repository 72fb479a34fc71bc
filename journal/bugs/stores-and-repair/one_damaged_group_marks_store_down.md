# One damaged group makes the probes mark a whole store as down

**Found by** an independent test of stores and repair (a model).

**Trigger.** rare fault. A site gets its first groups after 100 other stripes. Its first group, of a small stripe,
has a flipped bit in both fragments.

**Expected.** only that group is affected ("a single damaged group is not reported by a probe").

**Got.** all four of the store's groups lose their margin. `status` says "counts as down; check its firewall", and
no repair is pending.

**Runs.** 2 of 2; 1 of 1 control (the last group is damaged) passed.

**Cause.** internal/server/core/durabilityservice/prober.go:122 samples the first stripe after a random ID,
so nearly all probes read the group after the largest gap in IDs. internal/server/store/probe.go queues no
correction for the damage that it finds. Inferred from the code and the control.

**Same mistake elsewhere.** pruning, `core restore` and a full pledge leave such gaps too. After the grace period
the whole store would be rebuilt (inferred).

**Fix.** A probe queues a correction for the damage that it finds. The store then reports the group, and the cores'
samples skip it before the 15 s of failures that mark a store as down. The bias of the sample remains, and is
harmless then.
A first version still failed the script: the correction made the disks unconfirmed, although the core had recorded
the damage. Only damage that the core does not know does that now.

**Test.** `TestProbeQueuesTheDamageThatItFinds`, which fails without the fix, and
`test/reproductions/wrong/one_damaged_group_marks_store_down.py`.

**Regression test.** `testDamagedGroupDoesNotMarkStoreDown` in `test/regressions`.
