# Leads on jobs, outages and a data manager's work

## Jobs

| Lead | Result |
|---|---|
| A job uploads its stripes again every 45 s while commits wait for voters | [Fixed](../bugs/jobs/job_wait_ignores_timeout_during_outage.md) |
| `job wait` never ends while a narrowing awaits the deletions of a wiped disk | Repeated attempts no longer count as progress, by the same fix. That case was not run |
| A complete job is listed as "494 KiB of 551 MiB", or "105 MiB of 257 MiB" | [Fixed](../bugs/jobs/succeeded_job_is_listed_as_incomplete.md) |
| A reader's `--update-project` creates a schedule that can only fail | [Fixed earlier](../bugs/projects-and-snapshots/job_reports_success_for_what_protect_fails.md) |
| A killed agent's reservations fail a job through nearly full pledges | [Fixed](../bugs/jobs/agent_restart_fails_job_within_pledges.md) |
| A refusal during an outage drops a job's pending region | [Fixed earlier](../bugs/regions/outage_drops_region_of_running_schedule.md), and an outage is no longer a refusal |
| `job wait` reports a later run, which hides the awaited run's failure | No wrong answer, by reading: the later run covers the same path, so exit code 0 means that it is saved |
| `job cancel` restarts the attempts of other jobs; a mapped write between the hash and a reuse; 2 s of lease wait for each open writer; a mount that appears after a job's attempt | Not examined |
| An agent without root, NFS, an owner with several agents, admission on slow links | Not tested |

## Earlier known bugs

| Case | Result |
|---|---|
| A protect waits without a bound for others' stripes | [Fixed earlier](../bugs/overload/protect_waits_behind_long_stripes.md) for up to six owners |
| A small protect takes 12 s when the leaders' site fails; `archive` and `compact` wait for a read of the base backup | Not examined again |
| An agent of 6960906 fails a confirmed collection's `protect` while another is suspended, and its client reads a salted file only with its whole stripe | Open. Both are in the released program's code, and end with its upgrade. No change of the core was tried |
| `project add` can miss a second agent process's write | By reading: the core reads linearizably after the request arrives, and compares the epoch after the scan. So it can miss only a write that commits during the command, which might as well have followed it |
| A repeated `protect --every off` exits 3; refusals do not name lagging nodes | Fixed earlier: [the first](../bugs/jobs/repeated_end_of_schedule_fails.md), [the second](../bugs/upgrades/refusal_names_no_lagging_node.md) |

## A data manager's work

These were compared with the journal, and not run again.

| Lead | Result |
|---|---|
| `publish --move` fences a schedule without a message | [The failure command and the metrics report it](../bugs/jobs/fenced_schedule_stops_without_notification.md) |
| A scan during a restore onto a replaced server or a new disk shrinks the index, a snapshot, a running fetch or a project | Fixed earlier: [a partial restore](../bugs/scanning/resumed_restore_on_replaced_server_omits_files.md), [one without a complete file](../bugs/scanning/restore_before_first_complete_file_deletes_index.md) |
| A fetch's partial files are indexed, shared, or fail a repeated fetch | [Fixed earlier](../bugs/scanning/partial_file_of_restore_is_indexed.md) |
| `fetch --overwrite` lowers the ACL mask of a correct file | [Fixed earlier](../bugs/fetch/overwrite_revokes_acl_access_to_correct_file.md) |
| `publish --dry-run` counts no skipped credential | Not examined |
