# A project's job succeeds although its protect fails

**Found by** an independent test (a model).

**How it showed.** `job list` showed `succeeded` with another owner's unsaved file, so neither metrics nor `job_failure_command` saw it.

**Cause.** Only `job wait` checked the files of other owners and withheld items.

**Fix.** The agent runs the client's check before the job ends. `protect --dry-run` runs it too.

**Cost.** Each part of a job lists the other owners' items.

**Tests.** `TestJobAndDryRunFailForAnotherOwnersUnsavedFile`. Script: `project_job_succeeds_with_unsaved_file.py`.
