# A restart of the agent fails a job that fits its quota (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** A job needs 60% of its user's quota. After its agent is killed and started during the upload, the job fails with exit code 6 and does not resume.

**Cause, inferred.** The quota counts the dead process's reservations for the 60 s that its session lasts. `runJob` repeats only an attempt that ends with `errcode.Unavailable`, and this refusal is `errcode.Placement`.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/agent_restart_fails_job_within_quota.py`, which is expected to fail.
