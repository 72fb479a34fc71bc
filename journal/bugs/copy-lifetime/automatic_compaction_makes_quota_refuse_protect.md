# An automatic compaction makes the quota refuse a protect (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** A user is at 65% of the quota when the agent compacts 16 stripes. A protect of another 6% exits 6, and is accepted once the replaced stripes are deleted.

**Cause, inferred.** `usagestate.FindExcess` compares the quota with `StoredBytes`, which has both the sources and the targets of the compaction.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/automatic_compaction_makes_quota_refuse_protect.py`, which is expected to fail.
