# `job wait` ignores its timeout during an outage (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** With two of seven cores down, no stripe commits. A foreground protect exits 4, but `job wait` with a timeout of 60 s is still waiting after 200 s.

**Cause, inferred.** The job starts its upload again about every 45 s. `WaitForJob` resets its timer whenever the counters differ from their last values, even if they have decreased.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/job_wait_ignores_timeout_during_outage.py`, which is expected to fail.
