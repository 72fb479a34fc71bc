# A schedule resumes under a later role, project or authority

**Found by** an independent test.

**How it showed.** A schedule shared new files after its creator was revoked and appointed again, through another user's project
of the same name, and after `site replace-authority`.

**Cause.** A job stored only the project's name, and a replaced authority adds no revocation.

**Fix.** Every job stores the `access` index of its creation. From version 5 on, a project's grants and owner have start indexes,
and a site the index of its authority. A later one ends the job or its updates. Unlike an ID or a hash in the job, that also binds
the jobs of earlier releases, whose index is 0. The loss of a project ends only the updates, because a fence would stop the
backups too.

**Tests.** `TestScheduleNeverResumesTheUpdatesOfAProject`, `TestInterruptedRoleOfAProjectIsNotContinuous`,
`TestReplacedAuthorityFencesASchedule`, and the scripts `revoked_managers_schedule_resumes_project_updates.py`,
`schedule_updates_later_project_of_same_name.py` and `schedule_outlives_replaced_authority.py`.
