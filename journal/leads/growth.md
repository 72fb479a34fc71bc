# Leads on work that grows with the federation

[The figures](../../docs/performance/growth.md) have their method.

| Lead | Result |
|---|---|
| Listings of jobs and scrapes decode every job | [Fixed](../bugs/jobs/job_list_decodes_every_job_of_the_federation.md) |
| Running jobs log unchanged findings | [Fixed](../bugs/jobs/running_job_logs_its_findings_every_five_seconds.md) |
| `audit` neither reports progress nor stops while it skips records | [Fixed](../bugs/audit/scan_of_other_records_reports_no_progress.md) |
| `ls -l PROJECT:` is quadratic in collections | [Fixed](../bugs/listings/long_listing_of_project_is_quadratic_in_collections.md) |
| 10,000 tagged projects | A release took 1.2 s in one entry: [fixed](../bugs/copy-lifetime/release_passes_the_holds_of_all_projects_in_one_entry.md) |
| 100,000 grants with one expiry | Refuted: the longest entry takes 39 ms |
| Abandoned listings keep running | Fixed for jobs, audits and totals. By reading, other listings stop after their page, which is bounded also if it omits every path. Open for a run of archived files that a pattern excludes: 2.4 s for a million |
| `protect PROJECT:` saves one collection at a time | Open, and not attempted. 60 collections of one file took 16 s under a load average of 300, and 600 took 292 s under one of 500. An agent's reporter, a job's rate limit and its stripe size all assume one upload at a time, and concurrent reservations could exceed a quota that the protect fits |
| A compaction of one source has no bound on its ranges | Open, and not run. By reading it holds: one entry rewrites the ranges of every blob that uses the source, and the switch of a stripe must be atomic, so a proposer cannot split it |

## The key of each ended upload stays

Open, and not attempted (`TestKeysOfEndedSessionsExpire`). A key has 17 bytes, and nothing scans them. That is 300 MB in a year if 2,000 schedules each upload every hour.

Deleting old keys is not safe yet. The key keeps a writer whose session has expired from opening it again, after which it would report as saved a file whose first
extents were dropped. Session IDs are random, and no command says whether it is a session's first. Parts and unreferenced copies also read the time of the end there,
and take a missing key for a running upload, so they would never be swept. A fix needs the session's start in its commands, a refusal of old ones, and an index by time.
