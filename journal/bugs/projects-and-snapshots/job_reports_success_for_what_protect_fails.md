# Jobs and dry runs report success for what a protect fails

**Found by** a review of the code (a model).

**How it showed.** A schedule with `--update-project` pinned a new file that it had left out. `job wait` returned the old result of an
overdue schedule. `--dry-run` and `--detach` accepted an unknown region, and `--detach` an absent path or a project that the user only
reads.

**Cause.** Each skipped a check that the protect or the run makes.

**Fix.** The update keeps the items in excluded paths as they are. The wait awaits the overdue run. The agent checks the region and the
path when it is woken, and the core the user's role.

**Cost.** One listing when a job for a path starts.

**Tests.** `TestScheduleAddsNoExcludedFileToItsProject`, `TestWaitForAnOverdueScheduleAwaitsItsNextRun`,
`TestJobThatCanOnlyFailIsRefused`. Scripts: `schedule_shares_new_file_of_unprotected_directory.py`, `dry_run_accepts_what_protect_refuses.py`.
