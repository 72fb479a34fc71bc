# A short outage fails a detached job permanently (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** Two of five sites stop during a job's upload, and return within 45 s. The job has failed with exit code 6 by then, although jobs are promised to outlast outages.

**Cause, inferred.** `ReserveStripes` and `ReassignGroups` return `errcode.Placement` also for sites that are only down, and `runJob` takes that code as final.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/detached_job_fails_permanently_during_site_outage.py`, which is expected to fail.
