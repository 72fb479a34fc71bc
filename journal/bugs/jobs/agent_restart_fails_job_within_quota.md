# A restart of the agent fails a job that fits its quota

**Found by** a tester (a model), on 359f116d.

**Symptom.** A job needs 60% of its user's quota. After its agent is killed and started during the upload, the job fails with exit code 6 and does not resume.

**Cause.** The quota counts the dead process's reservations for the 60 s that its session lasts. `runJob` repeats only an attempt that ends with `errcode.Unavailable`, and this refusal is `errcode.Placement`.

**Fix.** A reservation that exceeds a quota only together with the uncommitted stripes of the agent's other sessions is unavailable (`applyQuota`).
Those commit, and the refusal becomes final, or they expire.

**Cost.** A restarted job waits up to 60 s. A `protect` beside another that takes the rest of the quota exits 6 only when that one's stripes have committed.
The same reservations still count against nearly full pledges, and those of another agent against the quota.

**Test.** `TestJobOutlastsTheReservationsOfItsKilledAgent`.
