# A mistyped `unprotect` fences a project's job

**Found by** an independent test, with the script `mistyped_unprotect_fences_project_job.py`.

**Symptom.** `unprotect` of a path that has never existed exits 3, and ends the job.

**Cause.** The core logged the path's exclusion before it looked for copies, and every exclusion fences the jobs of projects.

**Fix.** While such a job is active, the core logs no exclusion for a path that has no copy, no entry in the index and no item of a project.

**Test.** `TestUnprotectOfAnAbsentPathFencesNoJob`.
